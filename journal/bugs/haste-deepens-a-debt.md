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

## What the last redraws showed

The rule was then narrowed to meshes too small for collections, at 2 to 4.5 a second. Two more changes were cut back, each after a story failed. All three were judged on the stories' own seeds, so they show how thin these margins are, and are no evidence that the tails are gone. None of the tails was traced.

| story | failed with | cut back | now |
| --- | --- | --- | --- |
| `AGateDoesNotWaitForNewRelaysToFetchTheHistory` | a median of 25.35 s, against 25 | the rule above | 23.3 s |
| `AMinuteOfThreeCommandsASecond…` | **7.3 s** on seed 6, against 5 | the same | 4.85 s |
| the same | a cost of **0.602** on seed 1 | a console [repeats its last fragment](late-console-hides-a-message.md) only if a message lies past the cut | 0.562, and 0.598 at worst |
| `AnUrgentCommandDoesNotWaitForCompany` | 3.01 s on seed 1, against 3 | an urgent command waits 0.78 s again, not 0.56 | a median of 1.85 s, from 1.65, and 2.85 at worst |

With 0.78 s, the story of three a second failed again, at 5.38 s on seed 6: a message that is stamped outside collections may look urgent by chance, which redraws the run. Waits of 0.71 and 0.64 s passed both stories, and 0.64 s was taken for its urgent p99 (a median of 1.66 s, and 1.75 at worst).
That is no cure for seed 6, which took 4.5 to 7.3 s over these variants. Its tail is still to be traced.
