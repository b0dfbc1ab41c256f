# What the inbox owes

**Problem.** A node sometimes cannot judge a command yet: it awaits a late signature after a swap, or an earlier entry of its topic is damaged. The inbox had four rules for that, and each lost something.

| rule | what went wrong |
| --- | --- |
| Stop before an unsigned command | A later command of another topic had to end the wait, and the reader then never got the "close". |
| With `serves`, only that topic ends the wait | It helped only readers that gave `serves`. |
| Stop before a command with a damaged rival, for 20 s of stamps | An idle log has no new stamps, so the reader waited for good. In a busy one it passed the command for good. |
| With `serves`, do not stop there | `act` looks back in the log. Any other such reader lost the command at once. |

One position in the log cannot say "all up to here but that one". Every rule had to choose between holding and losing.

| option | verdict |
| --- | --- |
| Hold until a command of the same topic comes | A gate's unsigned "close" would hold up its siren while the console is off. |
| Give the command at its signature's index | It needs no state, but a repair has no index. One signature also covers several commands, whose reports need a cursor each. |
| Give again whatever has no report | A reader that never reports gets it at every read. |
| The node remembers each reader | Readers have no names, and a cursor must work on an emptied disk. |
| **The cursor lists what is owed** | Chosen. Cursors were always opaque. |

The reader never waits. Each reading first tries the owed entries again, and a command that is given ends the debts of its topic, so a topic's commands never come out of order. An owed entry that cannot even be read has no known topic, and any later command ends it. With nothing owed, a cursor is what it was.

The cost is about 120 lines more than the four rules took, and one more read of each owed entry whenever the log changes. A unit that started at the present may be owed an `unknown` entry until that topic's next command. Nothing goes on the air.

**A wrong guess.** The first version cut the addition off in the two routes that seemed to take cursors. A report then got 404, since the router parses cursors too. Now `parse_cursor` does it.

The audit judges the late entries that come, but not whether one that is owed ever comes. `InboxPlace`'s model and `test_swapped_gate.py` do. A command with no topic is still ended by any later one, which is a known issue.
