# The page raised false alarms, and lost a text

**Found by** the tester of the page, in Chromium. The tests are in `test_true_displays.py` and `test_board.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| A zone's "stop" stayed at "1 of 3 units done". | Gates were counted. | Beside a siren, only gates that report count. The API's `confirmed` still awaits them. |
| After a rezoning, a siren was "wanted close". | An old command was judged by today's kinds. | The console finds the [wanted command](../wanted-command.md). |
| A second console called for attention after a normal "close". | It gets no receipt. | The unit is "not checked" until its next answer. |
| A retry at an emptied console had its own time. | That console knew no other. | The page gives that of its first try. |
| A refused text was erased. | The form was reset before the answer. | It is put back. |
| A double tap on Send complained of an empty field. | The browser checked it. | An empty text is ignored. |
| "Will not send it" had no reason. | None was written. | It has one, which no test checks. |

**What the tester of the fix found.** A zone's "stop" was done without a gate that has a horn. A gate that has sounded, or has given no word, counts.
