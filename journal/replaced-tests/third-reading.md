# A third reading of the changed tests

This is `b68dc9ea` against `ddf46f35`, read by someone who wrote none of it. Nothing was run. New tests and changes of name are left out. "Listed" says whether the authors' pages name the change.

The first three rows could hide a wrong answer, and the fourth lets a known loss stand. No check that logs agree, that nothing is taken back, or that an accepted command is kept was itself changed.

| test or check | judged | listed | what would restore it |
| --- | --- | --- | --- |
| `test_a_take_that_is_not_proved_may_be_true...` | **Weaker.** It went with its script, but the rule lives on in `KindReader`: a signed step that cannot be proved yet leaves the holder in doubt. No test of sectors was found to play that. If it broke, two consoles could each be told that they hold a sector. | as deleted | A console that cannot prove another's "take" must neither list the sector as free nor grant it. |
| The search's remedy, `bring_all_back` | **Weaker.** It emptied only units that the kept history had halted. Now it empties any unit of another history that has told more or is later, halted or not. So one that fails to halt is emptied, and passes. `check_that_one_accepts` sees it only if its side accepts commands. | not this part | Empty only halted units, as the manual says. Name any other case that needs it. |
| `test_two_consoles_never_both_take_a_sector`; a take that is retried at another console | **Weaker.** The old race was forced by a cut, and the loser's answer was checked after the heal. Now the cut never heals, and the races are left to chance. The retry checks the holder, and not the answer. | as held | Queue a take in a cut, let another win, heal, and expect "held". Expect it of the retry too. |
| `AMeshThatHasGoneOnListsNoEventOfTheDrill` | **Weaker.** It waits two more minutes for the halt. An event that is raised sooner is lost, which is now an open bug. | yes | Fix the bug, and drop the wait. |
| `BookingStory...` (25 s), `PartitionStory.AFire...` (10 s), `CollectionStory.AMinute...` (5 s) | **Weaker.** With a miss's margin, a seed may take 55 s, 26 s and 8.4 s. Only 1, 4 and 0 seeds must keep the limit. The first two are fault tests. Fresh seeds point to luck, but no slow run was traced. | yes | Trace the three runs, mend them, and remove the misses. |
| The soak's `lower_bound_too_large` | **Weaker.** An age may be too large by a whole freeze, also for a request in the second after it. `expired_too_soon` and `age_too_large` are unchanged. | yes | Send some requests with tokens, and hold those to the old bound. |
| The soak's `caught_up_stays` | **Weaker,** on the safe side: a node with a failing disk may say that it is behind. | yes | Excuse it only while the disk is full, and shortly after. |
| The search's budget of wiped voters | **Weaker.** A start at the present counts as a wipe, so fewer are played. The guarantee was narrowed to match. Logs are still compared past the budget. | yes | A story of seed 4102002684: the order pauses, and nothing forks. |
| The search's "skipped unasked" | **Weaker.** The gate's own word excuses a skip, also after later restarts. | yes | Note how far it may skip, and blame any more. |
| The search's orders to abandon a history | **Weaker.** None is given at a working unit any more. The program refuses those. | only for the remedy | Keep a few, as an order that comes late. |
| `SurveyRound.AllGiveUpOnACallerThatIsGone` | **Weaker.** Silence after two minutes became 9 frames in the next three, at one relay. | yes | A row that falls silent once the call has ended. |
| The size of a census's rider, in two tests and the fuzzer | **Weaker.** It is 184 for 100, and is read from the product's own constant. | the size only | Check it against the frame's size. |
| `Swarm.AFixedBatch...` | **Weaker.** The two new bands may stand in for the batch at any rare branch. | no | Let them count only for `field_swept`. |
| `SpanCheck`; an IP greeting's cost; `InboxPlace`; `WidthGauge`; kept folders; `SeatHandover`; the open bugs that must now pass | As strict, or stricter. | all but kept folders | |
| The other tests of sectors, `sign-off`, `new-incident` and the API's description | As strict. `--pass-to` has a new promise. | all but the API's | |
| Scenes that await a pause or the mesh's time; the read behind nginx; the audit's `place_in` | As strict. | yes | |
| The moving buttons, with the browser's scroll anchoring off | As strict. It only sets the scene. | no | |
| `ReceiptWaves`, `CollectionUseStory`, `NewMeshStory`, `Lifeline`, `Hush`, the census's other tests; the forecast's large camps | As strict, with new figures or a new site. | yes | |
| `FormerRecord.*`; the entries of the three files of removed rules | As strict. No entry went, and one came. | no | |
| `Width.UntilItIsKnown...` | Deleted with its code. The stories of a far console's evidence hold the promise, and there is one more. | yes | |
| The tree of consoles, young messages, owed rows, `VoteRelay`, receipts by hops, a growing hush, the slow start, a cut's suppliers, the hand-off's script and advice | Deleted with their code. | yes | |
| The fuzzer's three kinds of former record | Deleted with their code. The upgrade drops those records. | no | |

## Restored since

The race through a cut is `test_a_take_that_waited_in_a_cut_while_another_won_is_answered_with_the_holder`, and the retry's test checks both consoles' answers again.

The take that is not proved has two halves. `Sectors.ASignedTake...` shows which entries leave doubt, and `test_a_console_that_cannot_judge_a_take...` that a console in doubt neither lists nor grants. That console lacks the take altogether, so no test plays the one line of `KindReader` that joins the two.

The rows of the fault search, the survey and the rider are [restored too](../strict-search.md). That page also names the two places where the search itself was corrected.
