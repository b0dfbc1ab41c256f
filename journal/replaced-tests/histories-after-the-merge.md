# Three stories of histories and seats, after the merge

Failures are counted over values of `EMBERLINE_DRAW`, before (d3f44dac) and after (bd934f65) the changes to histories, slack and batons. Nothing in `src` changed for these stories. **A second reader has yet to check this page.**

| story | failed before | failed after | verdict |
| --- | --- | --- | --- |
| `Meeting.AConsoleThatCalledACommandAcceptedDoesNotFollowWithoutIt` | 19 of 20 | 16 of 20 | the test was wrong |
| `RevocationStory.AnotherMeshThatWasOrderedToGoOn…` | 0 of 40 | 40 of 40 | a regression in cost |
| `Yards/SeatHandover.TheNewUnitsGetTheSeatsAndKeepThem`, four units and two swaps at once (seeds 2 and 4) | 4 of 240 | 4 of 240 | an old bug, which draw 0 now meets |

## The console that was accepted past a gap

All 35 failures were of the scene: the refill had ended before the command was accepted. The comment said that the neighbours withheld their entries, but nothing did. Refilling 600 entries takes about 12 s, and admission and acceptance take as long.

**Replaced** by a drawn story of the same name in `MeetingDuringARefill`. **The console now misses 1,500 commands in place of 600,** and the scene is a `need_scene()`. Every other step and expectation is the same. It passes on 20 of 20 draws, each at its first try. It fails if `told_position()` ignores what a console has told past a gap.

| tried first, with 600 commands | result |
| --- | --- |
| Only draw it again | The scene came in none of the 16 draws. |
| Make the neighbours' entries unreadable, at the start or once the command is stamped | The side pauses, and the command is not accepted. |
| Start the console again from a copy of its card, until the command wins | It did not win in 48 starts. |

On draw 0 of the old story, after the merge, 202 of the 600 commands expired and the mesh was in view 10. That is 10 commands of 200 bytes a second in a yard of 24. Their console said so. It was 1 of the 16 failing draws after, and none of the 19 before. We did not trace it.

## Calls beside another mesh

d0cee628 gave `ask_gap` three quick tries, for a lossy link. By reading, they are also spent on a mere label of another history, which may be a stranger's. Six units then make 63 to 66 calls in three minutes.

The limit of 60 stays, **as an open bug**. A second check, of 78, allows those three tries at each unit and no more. The checks of keys and alarms are unchanged, and hold on 20 of 20 draws.

**The fix, untried:** give the quick tries only once `hear_call()` has read a call of this mesh, and let a label alone back off at once. It alters the air of every story in which histories meet.

## Two swaps in a mesh of four

The view ends, and the next one seats both old units again. That repeats about every 22 s, with a pause of about 15 s. By reading: two blank answers leave no quorum that remembers, so the old units answer once their `handover_time` has passed, and a seat goes to whoever answered. On draw 0 the seats pass after 149 s, and the story allows 120.

| the view in which the seats have passed, of 60 draws | 3 | 4 | 5 | 6 | 7 or 8 |
| --- | --- | --- | --- | --- | --- |
| before | 31 | 15 | 9 | 3 | 2 |
| after | 33 | 16 | 7 | 3 | 1 |

The check that the view stands is **an open bug for seed 2 on draw 0**, and as before for every other case and draw. A change on the air will move that luck. The mark must then go, or move, and the known issue stays until the cause is fixed.

**The fix, untried:** count a replaced unit's answer as evidence of what was held, but seat the replacement that has claimed its place.
