# Hastier sources deepened a debt

**Found by** `OpenBug.TheCostHoldsOnAHundredNodesAtFourCommandsASecond`: its median cost rose from 1.157 to 1.226 when a console's or voter's own watermarks went from 5 to 15 times their worth. The price has a ceiling, so no debt held them back.

| in debt | median cost |
| --- | --- |
| mend for 600 ms again, past 15 frames | 1.226 |
| 5 times, past 60 frames | 1.204 |
| **5 times, past 15 frames** | 1.154 |

A mesh that is so deep in debt gives up what the haste had gained. That was not measured.

That rule then failed two other stories, at ten commands a second. Beside a console with a slow card, the others waited 2.05 s against a limit of 2, as they had before the haste was raised. So it now holds only up to 4.5 a second, where the cost is the same 1.154, and they wait 1.90 s.

In the other story, `OpenBug.ARegionCatchesUpInFiveSecondsAfterALongCut`, seed 8 had not caught up when the run ended; the others took 35 to 37 s. That was not traced. It takes 40.2 s now, so the same may come with any redraw.
