# A second reading of the replaced tests

**Problem.** Ending the known wrong answers of 2.0.0 deleted whole mechanisms, and their tests with them. A replaced test must be as strict, and its author is a poor judge of that.

**Method.** Every test name of `5216e1dd` was looked for in `657159a4`: 226 of 1,949 were gone. Every changed or deleted test was then read beside its old form, as were the simulator's checkers and the later move of the [limits](limits-over-seeds.md). [Later changes](#later-changes) were read up to `b449e08d`, and not run. Of `tests/audit` and `tests/soak`, only those changes and the soak's three looser rules were read. The list of names found little. The easings were in tests that kept their names, and one was in a fixture's default.

## The 31 expected failures that had a cure

*As strict* means the same scene and at least the old demand. *Restated* means that the cure gives another answer than the test asked for.

| old test | what stands now | verdict |
| --- | --- | --- |
| `CommandStory.OpenBugARetryAtAnotherConsole…` | the same, passing | restated: the key must be a UUID |
| `Retry.OpenBugAnExpiredCommandStaysSo…` | `ATicketAnswersForItsOwnTry…` | restated: the ticket stays `expired`, but **the retry on another disk is still sent** |
| `Retry.OpenBugTheKeyOfALongFirstTry…` | `AnythingElseUnderAKeyIsAnotherCommand` | restated: other content is sent, and not refused |
| `RetryAfterBacklog.OpenBugANewKeyIsSent…` | `ListsTellAFullQueuesKeysFromNewOnes`, `TheListsOutlastARestart` | as strict |
| `TwinStory.OpenBugATwinThatIsCutOff…` | the same, passing | demands `disputed`, but only of two installations. A copied card is one only on a board with another serial |
| `TwinStory.OpenBugSoDoesOneThatIsFarBehind` | the same, passing | likewise |
| `TwinStory.OpenBugSoDoesOneWhoseReceiptIsLost` | the same, passing | likewise |
| `ZoneStory.OpenBugAConsoleRefusesAName…` | `StaleConsoleStory.ACommandByANameThatHasMoved…` | restated: `overridden`, and not refused |
| `ZoneLeapStory.OpenBugANewUnitKnows…` | the same, passing | as strict |
| `AgeStory.OpenBugACommandOfAFoldersFirstSeconds…` | unchanged | **still fails** |
| `test_an_unused_spare…` | in `test_roster_changes.py` | as strict: that console must still command |
| `test_an_old_folder_with_its_old_roster…` | `test_an_old_register_with_its_old_roster…` | as strict, on running nodes |
| `test_a_restored_disk_image…` | its second case | likewise |
| `test_a_stolen_relay_cannot…` | in `test_receipts.py` | as strict, once its wait was put back from 60 to 180 s |
| `TrustedTime.OpenBugALeapAddsNothing…` | `OwnClock.AStepChangesTheName…`, `AgeStory.EveryNodeKnowsTheLengthOfAStep…` | as strict |
| `TimeOffers.OpenBugARecordedOffer…` | `Handshake.ARecordedEcho…` | as strict |
| `RestartStory.OpenBugNorIfItsOwnOrder…` | the same, passing | as strict |
| `RestartStory.OpenBugNorIfThatLeap…` | the same, passing | as strict |
| `test_a_close_that_has_an_hour…gives_up…` | `Gate.OnUnknownExpiryOrAgeItClosesAtOnce`, `test_after_a_power_cut_an_expiry_is_unknown…` | as strict, and with a real node |
| `ForkAndALaterView.OpenBug…` | the same, passing | as strict |
| `LogWithAStolenRelay.OpenBug…` | the same, which now shows little, and `ForkWatchTest.NoClaimHaltsANodeWhoseOrderWorks` | restated: a claim still halts a node whose order is paused |
| `Proofs.OpenBugALongBroadcast…` | `…DoesNotApply` | restated: `unproven`, and not `forged` |
| `test_a_reader_that_gives_only_mesh_and_index…` | the same, passing | as strict |
| `test_a_condition_that_gives_only_an_index…` | the same, passing | as strict |
| `test_a_command_that_waited_before…` | in `test_bridge_clock.py` | as strict |
| `test_an_entry_that_waited…` | there too | as strict: no entry with an expiry reads live on the topic |
| `test_an_entrys_age_counts…` | the one above | restated: the topic gives no age |
| `test_a_command_that_an_emptied_console…` | the same, passing | as strict |
| `test_a_client_can_keep_its_token…` | in `test_tls.py` | as strict |
| `Retry.OpenBugAKeyOfTheFirstRelease…` | unchanged | **still fails** |
| `Proofs.OpenBugNobodyCanPass…` | the same, passing | restated: `unproven` until the mesh's first proof, and then `forged` |

## The eight on real processes

The original file of these eight scenes was also run against `657159a4`, with a UUID for its key. Seven passed. The one on subjects cannot set its scene, since "take" without a condition is now refused.

| scene | what stands now | verdict |
| --- | --- | --- |
| a retry at another console | `test_repeats.py` | as strict, given a UUID; it reads the gate's log and runs no gate |
| a "close" outlasts a power cut | `test_a_close_that_it_missed_outlasts…` | restored: in the replacement the gate already had the entry |
| a replaced unit confirms | `test_receipts.py` | as strict |
| what applies is proven | `test_an_inbox_has_only…` | as strict |
| two subjects with one code | `test_repeats.py`, with "claim" | as strict |
| a unit left from a drill | `test_strays.py` | as strict, in three forms |
| `install` with a damaged `node.json` | `test_a_successor_is_not_installed_unasked…` | as strict |
| a unit switched on early | `test_old_time.py` | as strict |

## What was restored

| test | what it had lost | result |
| --- | --- | --- |
| `TwinStory.DistantTwinsThatStartWithTheField…` | A spare now gets a nonce of its own, so the twin was no longer a copy. | **fails** with no serials: `OpenBugNorDoCopiesOfOneUsedCard`. Passes with them: `ACopyOfAUsedCardOnABoardWithASerialConfirmsNoCommand` |
| `TwinStory.TwinsThatStandFarApart…` | the same | passes: `NorCanCopiesOfOneCard` |
| `RetryAfterBacklog.ListsTell…` | that the urgent command goes first | **fails**: `OpenBugTheUrgentCommandDoesNotWaitForItsLists` |
| `RetryProperty` | first tries, and that no try is denied once an earlier one is in the log | passes 50,000 stories |
| `Retry.ASearchCallsNothingUnsent…` | its keys | passes: `NorAKeyedCommand` |
| `ZoneStory.TheLongestCommand…` | 36 of its 100 keys | passes: `SoIsOneWhoseMarksNeedAList` |
| `test_an_upgrade_under_load…` | the installs and restarts under load | passes |
| `Gate.NorAtAGateThatKnowsNoAges` | one row's figures | passes |
| four rows of `limits.toml` | A recorded miss excused seed 1, which 2.0.0 held to the limit. | pass, with `kept_seeds` |

Three changes of timing or seed were let stand. `GivenUpRevocation` waits up to 1 s for its checker's sake. `LoneConsole.ItOffersItsTime…` begins after the first census.
`StrangerStory.AConsoleThatHearsOfItsAdmissionLate…` checks 16 seeds where it checked one, and still must reach its scene once.

Each of the four rules on strays was removed, and a test failed. So it did for three rules whose stories moved to the table, on seed 1 alone.

## Later changes

*Rightly corrected* means that the old check demanded what the manual does not promise.

| change | verdict |
| --- | --- |
| `RosterCheck`: an urgent retry that made no entry has its first try's place, at the console that made the entry (seeds 41000180, 41001493, 41001580) | rightly corrected: a retry leaves older commands alone |
| `RosterCheck`: the sender of a `repeat` with no `repeat_of` is told `overridden` (42100076, 42100127) | rightly corrected: it still demands one verdict, the manual's |
| `RosterCheck`: a command that was given up before the urgent one, and sent anew, is not older (42500130) | right in aim, but **weaker**: it asks that a retry exists, and not that the retry made the entry. An `in_doubt` try that itself went out late would pass once it had been retried |
| `Retry.OpenBugAKeyOfTheSecondRelease…`, now in `RetryAfterUpgrade` | as strict, and it also checks the index and the acts. The rig sets `former_through` by hand, and `test_former_keys.py` covers the wiring. A start at the present has an expected failure |
| `FolderAge.OpenBugSoIsOne…`, and two new stories on ages | as strict: the same figures, and they must now pass |
| copied cards (`c6f39bba`, `c3098875`) | as strict: tests were only added, and the expected failure is unchanged |
| `RevocationStory.AConsoleAndAVoterLeave…`: the revoked console may reach what node 1 had delivered as it changed key | rightly corrected, though it allows more. On seed 5 it went from 107 to 108, of 109, when only the other revoked unit had the old key. Any later entry still fails the story. It does not check who sent the entry, so a sound node that served an old one would now pass |
| `CatchUpStory.OneNodeRefills…` has a recorded miss | **weaker**: 37.38 entries a second pass, for a promise of 40. Seed 1, which 2.0.0 played, and the median must still keep it |
| `Zone.ACommandThatCannotLeaveOutAll…` goes out, and is not cancelled | rightly corrected: it had demanded the bug. It checks the mark, and not that a new member then overrides the command |
| `VerdictStory.ARevokedConsolesForgedTry…` is two stories | restated: the emptied console says `in_doubt` and then `forged`, and not `expired`. The retry elsewhere no longer follows an emptied disk |
| soak: a live command may read `unknown` | **weaker**, as the promise is. It needs a cause and no age, and `expired` still fails. The excuse of a power cut never ends for a command from before it |
| soak: `before_installation` may be true of a new command | **weaker**: for each cut, by the time off and by 2 s or an eighth of the folder's age, whichever is more. An old command still may not pass for new |
| soak: a relay may refuse `target=` another unit | **weaker**: it accepts the loss of a read that 2.0.0 answered. Only a span with a zone's command is excused, but any 400 passes there |
| soak: a unit must refuse a report on a `repeat` | rightly corrected. A test in `test_repeats.py` took the place of seed 930008 after this reading |
| soak: a `cancelled` receipt with no index is matched with no entry | rightly corrected: the entry may be a later try's |
| audit: a first try's own index, told with `repeat: null`, may give way | as the manual says, and mostly narrower than at `657159a4`. **Weaker** than in 2.0.0, where an index was final. The excuse does not ask that the console is fetching, or that it ever corrects the index |
| audit and soak: two unknown ages no longer tie a battery to its state | rightly corrected |

## What is weaker than in 2.0.0

- **Copies of one used card can confirm a command** before it turns `disputed`, on machines with no distinct serials. The 3 s hold prevented that.
- **An urgent command waits for the keys that it cancels.** On 25 nodes and one seed it was accepted after 2.0 s behind none or 100, 2.7 s behind 900, and 9.1 s behind 8,000.
- **A key of 2.0.0 can double a command** that is retried after the upgrade, on a new disk that started at the present, which that release refused to do. Any other disk now waits for its log.
- A gate that knows no ages has lost `last_leap`. `Gate.NorIfItsConsoleMadeMeshTimeLeap` now gives it ages, so nothing shows that a stale "open" spares a newer "close" across a step without them.
- A key that is used again for other content is no longer refused.
- A replaced console reads along until `revoke` changes the key, and a second `--replace` no longer ends a spare that the register has forgotten.
- A relay refuses more reads that filter by another unit.
- A mesh of 1.0.0 needs all its new bundles before it starts, and cannot get them under load.
- A receipt's notice may take 18 bytes, and not 6.
- A live command can read `unknown`, and a new one `before_installation`, where the soak's earlier rules allowed neither.
- The limits' values are unchanged, but one seed of the long line takes 12 s where 2.0.0 took 4 s at most. A miss may also grow by its margin unnoticed, and one of `inf` without bound.

## Eased at the end

- Three commands a second had to take under 5 s on one seed. That is now a [recorded miss](limits-over-seeds.md), whose margin passes a median of 5.7 s.
- The catch-up after a cut at the peak was recorded again after it failed, which raised its ceiling from 17 to 43 s. Release 2.0.0 set it none.
- The two soak seeds in the suite are judged only by the rule that each is kept for, since open bugs can break others by chance.

## After `f9a8c1f7`

Every change under `tests`, to the simulator's checkers and to the guarantees was read as a diff, by someone who wrote none of them.

| change | verdict |
| --- | --- |
| `Retry.OpenBugAKeyOfTheFirstRelease…`, now `RetryOfFirstRelease` | rightly corrected: it asked for two answers to the same bytes. It now demands `in_doubt` for both, and that four other kinds are sent |
| `RetryAfterUpgrade.ADiskThatStartedAtThePresent…` | as strict: nothing is stamped, and it checks the state and the acts too |
| `ZoneStory.OfTwoLongTries…` | stricter: it must also reach a repeat, and find one first try for each key |
| `RosterCheck::check_senders`, and seed 53008176, now `CountermandStory` | rightly corrected. No surviving byte tells that retry from one whose first try never arrived. The new excuse needs a loss that the simulator saw, and the old one no longer passes a try that itself went out late |
| `GoOnOperator` empties a relay that raises `split` (seed 53018154) | rightly corrected: only with the alarm, and in a higher history. The seed's test does not check that it still reaches that scene |
| `LiveMesh.start` waits until each founder is seated | no assertion changed, but **the promise is narrower**: a founder that missed the founding counts as restarted for some seconds. `LateFounder` holds both sides of that |
| `test_suspend.py` waits for the medium's own count of time | rightly corrected: the medium had run 21 of the 25 s that it demanded. The count is the product's, and `test_slower_medium.py` bounds it by the wall clock |
| the small audit has no expected failure | stricter |
| the timed "open", now in `test_timed_moves.py` | as strict. The 5 s that are left are a choice, since waiting until the order has passed the start would end them, and make every timed move late |
| a zone and a unit that was added with no console | restated: no console can know of that unit, so `provision` now ends with 4 and calls it pending. Until then **its zone is still confirmed without it**. Seven files expect that code, and changed in nothing else |
| a change of the roster across `go-on` | stricter: an alarm no longer passes |
| `TwinStory.CopiesOfOneUsedCardConfirmNoCommand` | as strict. The simulator marks both units as the daemon would. Boards with one and the same serial are left out by choice, and not because nothing could tell |
| a start at the present between two tries was put among the guarantees' limits | **wrong**, since a design can tell. It went back to the known issues, with an expected failure |
| `Repeat.ANodeThatStartedLate…`, once that had its cure | stricter: it restarts the node, and demands `unknown` where the console had read too little. The expected failure beside it passes unchanged |
| soak: `vs_installation` | stricter on a wrong answer, since a false `before` has no excuse. **Weaker** on `unknown`: all of a unit's time off between a cut and its catching up is excused, though it may have shared a clock by then |
| the page's tests, for the map and the board | as strict on what the page still shows. Green is now awaited, and the count of low batteries went with its check |
| `CensusCodec.EveryFieldComesBack` leaves out one call | rightly corrected: no node made it, and its bits have a new meaning and test |
| `IpLinkStory.NoAgeReadsTooSmall…` | stricter |
| `CollectionWait`'s tests, and `BudgetTest.WhatAFaultCost…` | they follow a new rule for the wait and a higher income. **Weaker** in their figures: a heavier load and savings must each cut the wait to two thirds, not to half, and a debt is repaid in 150 commands, not 185. None is a promise |
| `Unicast.ABalancePast…`, `HubStory.ItOpensOneVote…`, `Routes.TheHub…`, `CollectionStory`'s fixture | rightly corrected: each lost only a check of a field or rule that is gone, and the new rules have tests |
| `limits.toml`: three a second loses its recorded miss | stricter |
| `ReceiptForwarderStory` | rewritten with its mechanism. It keeps the bounds on tries, lifetime and memory, but **weaker** on the ration: 200 frames, not 40 |

The reader changed five more, and a second reader, who wrote none of them, read those diffs. No test was run for this.

| change | why | verdict |
| --- | --- | --- |
| soak: an entry with the verdict `order` passes as an urgent command's list of keys (seed 983011) | the manual promises those. It must have the mark, no target and no client's bytes, and its console over 64 cancelled commands | rightly corrected. The excuse is **wider** than the promise: it counts the cancellations of the whole run, not of one urgent command, and checks neither the keys nor the number of lists |
| audit: a `failed` receipt may gain its reason | a reason needs a flood, and the receipt goes ahead while there is no room for one. The code meant that, and the manual now says so | rightly corrected, and looser in that alone. A reason that changes or goes still fails, and another rule compares each with the application's |
| audit: sizes count as compressed, and a node with an IP link is never cut off | only on seeds that have those | as strict on sizes, and more commands must be signed. **Weaker** on every third seed: three nodes are never judged as cut off, even where a run on several machines gives them no link |
| `VerdictAtPresent.AConsoleThatMissedItsRevocation…` | it needed a notice to outrun the console's admission, and a quicker transport ended that. A command may now go out, if sender and gate both call it `forged` | **looser**, and rightly: the manual promises `forged`, not that nothing goes out. A console that says `accepted` before it knows still fails. Either side of the race passes, so nothing shows that both are played |
| two tests of a late start hear an answer, or look once | they had waited out a minute that is gone. No assertion changed | as strict: `look` no longer takes a time, and `LateStartStory` waits 80 s for a guess |

One more was read later. The audit now lets a row whose two ages differ have the battery of its unit's *next* state (seed 7601), which is **looser**. A receipt had vouched for the earlier text just after a census's call, and the later answer is dated at that call.
Both ages were true, but the table showed the earlier state until the next census. The promise is a true age for each, so the check was wrong, and a battery from any later state still fails.

`RosterCheck`'s own roster now lets no enrolment rename an id, as the product does (seed 1100001011). Its invariant is unchanged, but it shares that rule, so `RosterStory.AnEnrolmentTakesNoNameFromUnderACommand` is the guard.
`test_suspend.py` now waits while its witness knows no age, where it raised a `TypeError`. A second reader found it as strict: the wait still ends only at a known age of over 20 s, and no assertion changed. The scene had only ever made sure that the sleeper knew the age.

## After `6f80804c`

Every change to an existing test, checker or limit up to `57ab73f0` was read as a diff, by someone who wrote none of them.

| change | verdict |
| --- | --- |
| five stories say 32 consoles, where they took the most | as strict: the same workloads. They no longer play the limit, which one new story does |
| `Orders.AChangeTooLong…`, `WatermarkSharing`'s ample room | rightly corrected: both follow from 64 consoles |
| `ReservedSlots.InTheLargestMembership…` waits 8 cycles, not 4 | rightly corrected for 73 members. **Weaker** in that nothing still holds 41 to four cycles |
| `RosterCheck`: another console's try may follow an urgent command that shared no target with it (seed 1400001636) | rightly corrected, and the manual's promise is narrower for it. The excuse is **wider** than that sentence: it takes the routine command's targets from when that was given, and from the console's own receipts. A unit that joins the zone before the urgent command would pass too |
| `GoOnOperator`: returning voters may catch up with their own history (seed 1400011699) | rightly corrected: that is the stated limit of `go-on`. A little **wider**, since one such voter excuses all, even emptied ones, for one boot |
| `Ways.DistancesComeBackRounded…` | as strict: its too-far sample moved with the range |
| `RecoveryStory.TheRelaysLoseTheSeconds…` goes on past seed 8 until one meets its scene | as strict: the eight keep every check, and the scene must still be met |
| `AbsenceStory.ADeadConsole…` is new, and has two misses | it eases nothing. Its quiet row shows little, since that field stalls as long with no fault |
| `CatchUp.NorDoesTheOldStep…` must pass; the slow card's row loses its miss | stricter |
| `test_events.py` resumes by cursor | as strict: it follows the cure, and two tests were added |
| `Borrowing`'s fixture first sends eight commands a second | it follows a new rule, and a new test holds the other side. No assertion went, but one now skips a clock first |
| `FrameHead`, `SavedSchedule`, the layers, and the search's rival plans | stricter: each only gains the plan. Seeds of known bugs draw no rival plan |

`ReceiptStory.AfterABurstOfCommandsToAllRelaysTheAirFallsQuiet` now leaves out the six seconds around each ordered message (`527140fd`). A second reader counted unicasts by the second on its eight seeds.
The old test was wrong. Each seed orders one message in those 43 s, which takes 163 to 280 unicasts. On two seeds it fell in the window, which allows 132 and is meant to catch circling receipts. Without it, seven windows have no unicast, and one has 72.

The new test is **looser**. It holds lasting traffic to the same rate, but judges only 4 and 5 of the 10 s on those two seeds, and one second would do. It limits neither the number of such messages nor their cost.
Its row also keeps the old measure's miss, which lets a seed other than the first reach 386. To be as strict, it should run on until it has counted ten quiet seconds, and lose the miss.

The story of quiet air now counts ten quiet seconds, and has lost its miss, as that reading asked.

## After `99feeb18`

Every change to an existing test, checker or limit up to `603c76cf` was read as a diff, by someone who wrote none of them. None was run for this reading.

| change | verdict |
| --- | --- |
| `RosterCheck::may_follow` loses its excuse for another console's try | stricter: it is whole again |
| `check_catch_up` excuses a returning voter only while its view is in a history that was given up | stricter, since that voter owes the mesh's entries once it leaves that history. **Wider** in one way: the excuse now outlasts a boot |
| `GoOnOperator` empties a whole wrong side once one of it shows the alarm (seed 1400011699) | rightly corrected: the alarm and the manual ask for that, and no other node is spared a check. **Looser** in that the rest of that side need no longer raise the alarm within 60 s |
| three scenes of `go-on` get a new medium between the lost and the survivors | rightly corrected: each needs a clean loss, and no assertion changed. The overlap that they met by chance is now played by `LostHolders`, which must meet it, though only in the simulator |
| the mutation `a-remainder-is-not-cancelled` | as strict: it is the same fault, in the moved code |
| `CountermandStory`'s "close" can be changed | as strict: the old stories leave it alone |
| `test_packages.py`, `test_openapi.py` | as strict: each only gains the new command or routes |
| the audit raises events, and judges three promises about them | stricter. Two are lenient: a change of any console's disk excuses a lost event, unless it was the run's last, and a reader whose last cursor has left the list is not judged |
| `EventStory.AStormHardlySlowsCommands` is new, and has a miss | it eases nothing |

## After `603c76cf`

Every change to an existing test, checker or limit up to `aecb3c09` was read as a diff, by someone who wrote none of them. No checker of the simulator changed, and no old limit.

| change | verdict |
| --- | --- |
| `Notices.LongOnes…` has 90 senders in place of 9, and its mutation is respelled | stricter, in the same 60 turns |
| `RevocationStory.AnotherConsoleFinishes…` has no group keys | as strict: it needs several pages, and plays the same bundles as before. The other stories now play group keys only |
| `BudgetTest` is written anew for the exact account | as strict: each old case is now in `EstimateTest` |
| `CollectionUseStory` has other loads | it follows the new rule. A busy load must still end collections, and they must still start again before they are trusted |
| `Borrowing.NoneAtALoadAtWhichOthersMayCollect` is turned round, and `TheEndOfCollections…` now tests a change of view | each follows a rule that was changed on purpose |
| two tests of `CollectionWait` and two of the planner's weak links are gone | so is their code. A new test holds that the planner declines weak links |
| `PassingOn` no longer keeps back a command whose name may have moved | it follows the cure, and a test on processes holds that the log overrides that command |
| tests of 8 targets use the constants that are still 8 | as strict, and new tests reach 256 |
| `test_names.py` refuses an unknown zone in a list, and no longer any zone | it follows the feature |
| `test_packages.py`, `test_openapi.py`, `test_shift_change.py`, `Pricing`, `Live`, `HubStory` and the roster's angles | as strict: each only gains cases, or follows a new name |
| the soak gains targets, which report done, and retry keys, which then became an option | stricter than before. With `--keys` it reports their index as growth, so it cannot tell a leak on that path. It plays no target that never reports |
| the audit's careless client names 257 targets in place of 9 | as strict: that is one past the new limit, and must still be refused |
| `OpenBug.ALongLine…` and `OpenBug.TheFirstMinute…` are new, and have misses | they ease nothing |

## After `aecb3c09`

Every change to an existing test, checker or limit up to `30655a92` was read as a diff, by someone who wrote none of them.

| change | verdict |
| --- | --- |
| the audit's 257 targets (`4959d2cd`), read a second time | as strict. On 16 real nodes, ids 1 to 256 are taken and 257 are refused, so only the count causes the refusal |
| the mutation `only-its-own-boot-expires-a-command` | as strict: it is the same fault under the new name, and it applies. It was not played |
| `Bystanders` and `test_target_sets.py` call their idle unit `relay`, where its kind was blank | stricter: a blank or unknown kind must now be awaited, and new cases hold that |
| `test_board.py`, two fuzzers, and the tests of retries, zones, the census and the roster | as strict: each only gains cases |
| the soak expects a default expiry of 30 s times the slow-down (seeds 1410008 and 1410012) | rightly corrected: the manual and the changelog now promise that, and the checker adds no slack to it. Chosen expiries and normal radios are judged as before. The seeds were not replayed for this reading |

## After `1efd0f66`

Each was read by someone who had not written it.

| change | verdict |
| --- | --- |
| eleven tests of `Gate`, for `act`'s one set of rules | most had asserted a bug. Two checks, of requests for evidence and of reads, had become weaker, and are strict again |
| `Log.HaltsWhenARefillDoesNotChain…` and four of `ForkWatchTest` | as strict on delivery: the old halts let garbage or a stray stop a sound node. The first no longer shows that a contradicted node comes to halt |
| the cipher's and the nonces' tests | as strict or stricter |
| `OrderHistories.AShorterLogIsNotAdoptedOnceTheMeshIsOnlyOneViewBehindIt` makes its view by a voter's restart | as strict |
| `test_board.py` awaits no relay for "close and sound"; `test_names.py` waits for catch-up; a roster's zones are not parted by commas | as strict, or had asserted a bug |
| `CountermandStory.ARetryIsNewIfItsFirstTryHadExpired…` | it had asserted an "open" after its urgent "close" |
| `RetryProperty` allows lone countermands | too loose: any urgent entry excused a void one. Now only a later one does. Any lone countermand still excuses a routine entry, as any marks did |
| two stories of a swapped unit, and `AgeGauge.AnUnknownWaitDoesNotEndAnExpiry` | they had asserted the bugs |
| `EventStory.AnEmptiedConsoleKeepsABulletin…` empties its console again until the bulletin wins its race with the refill | as strict: its assertions are the same, and it fails if the scene never occurs |
| the audit lets an urgent command lose a target to a newer one in the log | changed after failing runs, most of which the promise of urgent commands explains. The first form was too loose. It now also needs a restart, a later ticket and an urgent canceller, and that form had no second reader. It still fails the run that showed a true bug |
| offline `provision` in tests says `--unawaited`; the audit has lost the excuse `may_follow_urgent` | as strict or stricter, but two tests no longer start an id that was brought back offline |
| `CountermandModel` with plain keys sends only "open" | **weaker, and not restored.** With other words it fails at seed 63: an older command that only `waited_s` dates follows the urgent one, as in 3.0.0 |
| `test_stalled_requests.py` | **weaker:** a routine command from the middle of a pipeline no longer expires by doubt, unless it is "open" or "stop" |
| `RevocationStory.TheKeyWaitsUntil…` kills its node after the seat has gone | it had asserted the bug, and still catches its mutation. It no longer has a voter that missed commands |
| an event's way to a console that cannot be admitted | **looser** on real processes, where 5 s became the usual patience. A story demands 5 s, from 10 s after the console's boot |
| the fault search's drill always had a command, after nine seeds failed | wrong, and undone by its second reader. A stray that rejoins is now checked against the real log, and that check had no second reader |
| a removed logbook's test lost `not time_estimated` | **weaker, and not restored** |
| `CountermandModel` with plain keys, the pipeline's expiry, the boundary story's conditions, and an event's 5 s | restored. The model now assumes that consoles know mesh time, and the pipeline's test no longer sends a routine command that only may have expired |
| the audit's loss of an urgent command's target, read again | **too loose, and not mended:** it asks for no retry, and any earlier change of disk serves as the restart |
| the audit's provisional index | the excuse is gone, and so is the bug |
| `KeyDate.AnotherConsoles…` says that its command moves gates; `begin_to_pass` says `--keep` | a little weaker. The first's other case is an expected failure |
| the soak accepts lone countermands, more lists of keys, and an urgent command's `waited_s` | the manual allowed each, but **all three are wider than it, and not yet narrowed.** The suite judges its seeds by nine rules, and not by all |
| a late founder does not count as running | **the excuse is not sound:** the promise allowed that loss before. Its cure is a smaller quorum |
| the search's check of a stray that rejoins | it was weaker, and now checks the stray's past |
| `ActModel` lets a swapped siren skip an earlier "stop" | restored. `Event.ThatIsSafeHappensOnceThoughItsUnitIsSwapped` had asserted that bug, and now has a safe "sound" |
| `install` after a moved folder; a mended folder's export; `FormerHolderStory.NorDoTheTwo…`; four `SeatStory` tests; `Retry.AFalseFirstTry…` | they had asserted the bugs |
| the audit's loss of an urgent command's target needs a retry and a restart since; the soak's three excuses | stricter |
| the audit lets an urgent command with a condition be cancelled whole (seed 4110) | changed after a failing run. The manual allowed it only by inference, which **does not cover a condition on a subject** |
| the export after a `go-on` waits for its entry; four tests of urgent commands; `SeatDuringRefill…` | as strict, or stricter |
| the search's operator looks 30 s later at a unit that shuns its neighbours (seed 971000246) | **no second reader** |
