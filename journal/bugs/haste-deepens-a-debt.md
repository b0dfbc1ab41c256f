# Hastier sources deepened a debt

**Found by** `OpenBug.TheCostHoldsOnAHundredNodesAtFourCommandsASecond`: its median cost rose from 1.157 to 1.226 when a console's or voter's own watermarks went from 5 to 15 times their worth. The price has a ceiling, so no debt held them back.

| in debt | median cost |
| --- | --- |
| mend for 600 ms again, past 15 frames | 1.226 |
| 5 times, past 60 frames | 1.204 |
| **5 times, past 15 frames** | 1.154 |

A mesh that is so deep in debt gives up what the haste had gained. That was not measured.
