# Tests changed with the weights of histories

| changed | why, and what it still holds |
| --- | --- |
| `History.OutweighsAnEarlierOne…` | A tie now goes to the earlier history. It still checks both sides of the boundary. |
| `TwoHistories.ANoticeOfAHistoryThatFewAnsweredHaltsNobody` | The notice has a new body. It now also checks that the notice was read. |
| `HistoryCall.TheLongestFitsAFrame…` | It has the new fields. `history_bytes_max` fell from 192 to 180, which the longest record still fits, as `admin_record_test.cpp` checks. |
| `StrangerStory.OnlyTheMeshsOwnKey…` | Its hello of the next format has format 7's label. |
| The search's check that one history accepts | Stricter. It excused two sides that only other units joined, and a side in pieces. |
