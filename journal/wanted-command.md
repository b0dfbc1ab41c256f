# Which command a unit is judged by

**Problem.** The table had each unit's last command. The page looked further back by itself, with today's kinds and a copy of the console's rule, and TAK did not look back. So "light on" or a zone's "sound" [hid a failed "close"](bugs/later-command-hides-failed-close.md), and a rezoning raised a false alarm.

| option | verdict |
| --- | --- |
| Look back in TAK and `emberline nodes` too | Three copies of a rule, and a request for each unit. |
| Change what `last_command` means | It breaks programs that follow the released manual. |
| A last command for each topic | A console knows no topics: only the unit's `act` does. |
| One more field, `wanted`, found by the console | Chosen. The page's search is gone. |

None but the last was built.

**The rule** is in `wanted_commands.h`. A text of several words that begins with no usual action or kind counts as another topic's. That errs towards showing a failure for too long: until the next "open", "close", or word that the gate's state gives as its position.

**Cost.** The console reads up to 64 entries for a unit once, and then only new ones. A gate with no position among those 64 reads "wanted unknown".

**What is left.** A later "close" still hides a failed "light on", unless the state says "light unknown". A console learns the outcome of another's command only if the unit floods it, or while it is that unit's last. Otherwise the page compares the unit's state with it.
