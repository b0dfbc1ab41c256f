# Tests changed with the weights of histories

| changed | why, and what it still holds |
| --- | --- |
| `History.OutweighsAnEarlierOne…` | A tie now goes to the earlier history. It still checks both sides of the boundary. |
| `TwoHistories.ANoticeOfAHistoryThatFewAnsweredHaltsNobody` | The notice has a new body. It now also checks that the notice was read. |
| `HistoryCall.TheLongestFitsAFrame…` | It has the new fields. `history_bytes_max` fell from 192 to 180, which the longest record still fits, as `admin_record_test.cpp` checks. |
| `StrangerStory.OnlyTheMeshsOwnKey…` | Its hello of the next format has format 7's label. |
| The search's check that one history accepts | Stricter. It excused two sides that only other units joined, and a side in pieces. |
| Two of `CommandQueue`, and one each of `command_stories_test.cpp` and `standing_stories_test.cpp` | A stamped command that lapses is `unsent`. They demand that at the same moment. |
| The simulator's checks of `expired` | They hold for such an `unsent` too: it is never delivered within one history, and no older command passes it. A stamped one must no longer be `expired`. |
| The audit's causes for a dropped command | `unsent` has one more: its time had run out, and it had been stamped. That it is never delivered is checked as before. |
| `AnEmptiedUnitBringsTheMeshNoEventOfTheDrill` | The drill's event is raised during the drill. It was raised afterwards, which is the input of the test of `stray-event`, and the two demanded opposite answers. |
| A test of `revoke --json` | For a console the answer has `left_in_force`, which it now checks too. |
| The search's operator | As the tools do, it hands a console every order that its log lacks, confirmed or not. Seed 8120000065 failed with every unit in one history and delivering, since a confirmed order had been logged only in the history that halted. It passes with this change alone. Seed 7700000681 of 4.0.0 ends in the same way, and was not replayed with it. Every order must still take effect. |
| The search's last act | Stricter: it also sends commands that expire, and checks every ticket at the end. |
