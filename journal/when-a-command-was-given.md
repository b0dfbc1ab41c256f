# When a command was given

The rule for which command holds was sound, but testers made its inputs wrong in about 25 ways. Each ended with an older "open" after a newer "close", or a "close" that was never carried out. One principle replaced the cases: what an entry says of its giving is true, or is left out. The judge and the air are unchanged, so no stored log changes its answers.

## One reading of the clock

| option | outcome |
| --- | --- |
| Have the radio port give each reading with the machine's time | Not built. On a real radio the two are one number. |
| Date by the event's own reading, and estimate lags only on the simulated medium | Chosen. No freeze can fall between two readings. |

## Which commands outstay their expiry

An urgent command must reach the log if an older one for its target does. The hard part is to remember that the older one *was* accepted.

| option | outcome |
| --- | --- |
| Keep it while the older one is open (4.0.0) | The older one is accepted a moment before the urgent one's turn. |
| Save the sequence of the oldest open command with each urgent one, and compare it with the book | Tried. It compares each due command with the whole book, which is 100 million steps for a full queue after a restart. It also fails once the book has forgotten the accepted one. |
| Mark the urgent one on disk as the older one is accepted, and index the open ones by topic and target | Chosen. It is one pass over the book, and one more write for a command that crosses another. |

A command's record has an optional tail for the mark and for its span. Records of 4.0.0 lack it and read as before, and 4.0.0 passes over it, so the disk format keeps its number.
