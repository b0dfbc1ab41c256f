# What the page may say of a command

Trials in a browser found four wrong answers with two causes.

- The form kept the key of a command that got no answer, and gave it to the next with the same text. A new "close" then showed as confirmed and was never sent, or was "taken as a repeat" of one that had failed.
- The list was whatever the console listed. So rows vanished with its disk, and one refused look at an old ticket ended each refresh before a new row was drawn.

| option | verdict |
| --- | --- |
| More rules for when the kept key lapses | It had two already. Equal text never shows whether the operator means a repeat. |
| No retries from the page | A lost answer would leave only a second command, which may undo an "open" that came between. |
| **Each press is a new command and a row. Only that row's button repeats it** | Chosen. The operator says which is meant. |

The tab keeps its rows, through a reload too. A row whose ticket the console has lost keeps a final state, and otherwise reads `unknown`. Each part of the page refreshes by itself, and one that fails raises an alarm.
A tab that is closed loses what the console has lost too.

## Hand-offs

A `take` for a sector that another console held was accepted, and changed nothing. The console now reads the subject's entries first, and refuses it with the holder.

The first design also gave a bare `take` the condition that makes it count. That was wrong: a retry would get a newer condition, so be another command, and could take a sector again after its release.
So the client gives the condition. The page does so when the button is pressed, and its row keeps it. A command whose condition is out of date goes to the log, which alone can tell a repeat from one that is overridden.

None of this changes what goes on the air.
