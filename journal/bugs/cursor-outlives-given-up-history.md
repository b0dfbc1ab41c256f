# An emptied unit's applications skipped the new history

**Found by** the testers of the tools, of the core and of the record. A gate's unit followed the side that a `go-on` gave up, and was emptied as the manual says. An accepted, urgent "close" was `delivered` there, and the gate stayed open. `log --follow` skipped the same entries.

**Cause.** A cursor was a mesh id and an index, and both outlast a `go-on`. The siren, the bridge and the page's log had the same fault, and so had the manual's rules for readers and subscribers. A report owed for an old index would have been paid on the new entry.

**Fix.** A cursor carries its entry's hash: `after_hash` in a read, `hash` in a report. The node checks it in one place, `cursor_check.cpp`. It answers `other_history`, or `behind_cursor` if it has caught up and its log is shorter. It cannot tell that case from a cursor of a node that is ahead; the reader knows where it got it.

| reader | then |
| --- | --- |
| gate | goes back through its last 64 cursors. Of commands from before the emptying it obeys only a last "close", and reports no failure, which might dispute an earlier "done" |
| siren | reads from the start |
| bridge | publishes the whole log again. The broker's cursor has the hash too, since a crashed broker may go back to the other history |
| `log --follow` | ends with code 1 |
| page | shows the log afresh |

A saved cursor with no hash counts as given up if it is past the end (for the bridge, even of a node that is refilling), and otherwise takes the hash of the entry at its index.

**A wrong guess.** The first check took a node that had just started at the present for one that was behind: its host counts nothing as delivered until the next entry.

**Cost.** One entry read for each request, unless the cursor is at the tip; an open page makes one more request in each poll. A reader waits while the entry of its cursor is damaged. A gate that finds no earlier cursor may repeat an old "close". The released gate cannot read the new state file.

**A bare index** was first thought past fixing: a program that gives only `mesh` and `from` sends the very bytes that a reader of the surviving history sends. The node now refuses it to both, as `ambiguous_index`, if the two histories may differ there.

**Tests.** `tests/e2e/test_cursors.py`.
