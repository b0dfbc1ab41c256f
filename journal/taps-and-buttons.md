# What a tap on the page may do

**Problem.** In a real browser, a double click on one gate's row chose another gate, since the first click opened a card above the list. A double tap on Dismiss removed two warnings. And "Open 3 gates?" opened five if the zone grew while the question stood. Only the command buttons and the retry buttons had a guard, each its own.

## Nothing slides under a finger

| option | verdict |
| --- | --- |
| Ignore a click whose `detail` is 2 | It covers a mouse's double click, but not a redraw between the look and the tap. |
| A layout in which nothing ever moves | The list is sorted by trouble, and must change. The chosen card did move to the top, so that no event pushes its buttons. |
| The old guard for every control: it must not have moved at all for 600 ms | It polled every frame, took a scroll for a move, and would drop a tap after a shift of one pixel. |
| **Remember what lay at the tap's point during the last 600 ms** | Chosen. One listener serves every control, and any that is added later. |

The page notes the controls' places whenever it changes, so an idle page does no work. A tap is judged by its own time, since a busy phone handles it late. If something else lay at that point, the tap does nothing and a note says so. A command's button asks instead, because a "close" must not vanish unseen. A scroll by the user moves the remembered places with it.

## A button commands what it shows

| option | verdict |
| --- | --- |
| Send the ids that were shown | A zone of hundreds would need several frames, and swapped names would go unnoticed. |
| Send the roster's number | Any rename anywhere would refuse a "close". |
| **Send the name or zone, and the ids that were shown as `expect_targets`** | Chosen. The console refuses only if those differ from the units that would act. The ids go as a checksum, since a list of over about 1,100 would not fit a request. |

## The page reads no words

The page knows four buttons, and nothing else of a command's text. Asking the console to read a typed text before the question was considered, and not built: at a frozen console it would hold a "close" for 8 s before it even became a row. So any typed text that is no button's word asks first, if it goes to a zone or to a unit with buttons. The console gives each command's `outcome` and each unit's `condition`.

The page keeps a press's readings of the console's clock, so a retry does not depend on the browser's clock while that console runs. After its restart they are worked out again from the browser's.

**A wrong guess.** An exception while drawing was at first taken for a console that had died, since the page shows both as "This node does not answer".

## A list of zones that is too long

`log --to zone:X` missed a command whose list had no room for X's name. Refusing such a list would stop an evacuation for the sake of a filter. Searching by members always would read every entry to any of them. So a list that was cut begins with a mark, which the search follows as one more zone. A console then goes by the zone's members, and a relay, which does not know them, refuses. An entry that an earlier release cut has no mark, and is found only by its units.
