# The tests that the bugs' pages name

At 4.0.0, 159 of the 768 pages in `journal/bugs` named no test that still exists, and 69 more had lost some. 58 name none in a form that a search finds. The pages tell of the code as it was, and are left so.

For 82 of the 159, another page of this folder names the test or its suite. The other 77 are below. The successors are model-labelled, from the tests' names and the commits that deleted the old ones. **No fix was taken out to see its successor fail,** and the 69 were not traced.

## With a successor

| page | successor |
| --- | --- |
| `blank-subject-ends-console` | the refusals of `test_sectors.py`, [as recorded](crew.md) |
| `bridge-broker-crash-repeats-command` | `test_what_a_crashed_broker_brings_back_keeps_its_age` |
| `close-waits-behind-old-expiry`, `gate-takes-doubt-for-outage`, `gate-fails-a-close-after-a-minute-of-doubt`, `other-reader-fails-timely-close` | `Gate.OnUnknownExpiryOrAgeItClosesAtOnce`, `Siren.WaitsOnlyForTheExpiryOfItsNewestCommandToBeJudged` |
| `close-waits-behind-old-reports` | `Gate.ACloseDoesNotWaitForOldReportsOnASlowCard` |
| `damaged-card-drops-zone-commands` | none of that name, since zones are now in the log. The nearest is `RosterAtNode.AUnitThatMayHaveBeenCarried…` |
| `gate-drops-close-for-expired-close` | `Gate.ThatWasOffClosesThoughAForgedUnprovenExpiredOrMistypedOpenFollows` |
| `gate-exits-beside-start-at-present` | `test_a_gate_goes_on_where_its_node_was_started_at_the_present` |
| `gate-holds-close-while-mesh-is-paused` | `Gate.APauseHoldsACloseOnlyForAWhile` |
| `gate-move-outlives-done` | `Program.AMoveInTheBackgroundIsAwaited` |
| `gate-rereads-whole-log` | `Gate.DoesNotReadTheLogAgain` |
| `grown-mesh-costs-too-much` | `TransportStory.AMeshThatGrowsLargeBeginsToCollectWithNoRestart` |
| `handoff-cut-short-read` | `Gate.AnAnswerWithoutItsLastLineIsNotTakenForTheWhole` |
| `handoff-take-after-release` | It had none. **Ported** as `test_a_holder_whose_release_is_on_its_way_is_not_told_that_it_holds`, and the bug has not come back. |
| `ignored-close-obeyed-after-upgrade` | `Gate.NeverObeysLaterWhatItHasPassedOver` |
| `interrupted-replace-leaves-unsaved-order` | `test_a_replacement_whose_bundle_was_never_written_is_finished_by_the_next_run` |
| `long-folded-subject-has-two-holders` | `test_a_name_that_grows_as_it_is_folded_has_one_holder` |
| `named-topic-hides-failed-close` | `test_a_failure_stays_until_the_next_command_of_its_own_topic` |
| `page-reload-doubles-command` | `test_a_command_with_no_answer_goes_out_once_however_often_its_row_tries` |
| `pass-to-sends-older-urgent` | `test_a_passed_urgent_close_outlasts_the_older_open_that_is_passed_after_it` |
| `passed-close-passes-failed-open` | `test_a_later_command_is_passed_on_though_the_heir_has_given_an_older_one_up`, which **reverses** it |
| `pipelined-command-outlives-expiry` | `test_a_command_between_others_that_expired_in_the_stall_is_not_sent` |
| `pipelined-close-expires` | `test_a_token_that_came_late_in_the_stall_has_its_own_age`. **Weaker:** a request with no token is as old as the stall. |
| `relay-filter-omits-zone-commands` | `test_a_node_filters_by_the_units_whose_zones_it_knows` |
| `replace-after-restore-spares-lost-spare` | `test_a_revocation_shuts_out_a_spare_that_a_restored_register_knows_nothing_of` |
| `restored-register-hides-stale-zone` | `test_an_old_register_with_its_old_roster_gives_nobody_a_stale_zone` |
| `siren-late-on-slow-card`, `siren-sounds-after-stop`, `siren-takes-anothers-time`, `siren-too-late-before-its-time` | `Siren.ThatASlowCardMakesLate…`, `IsSilentWhileItsNodeLacks…`, `TakesOnlyItsOwnTime…`, `WaitsForItsTurnAcrossAKill…` |
| `slow-proxy-makes-open-fresh` | `test_a_delay_that_every_request_has_counts_as_a_wait` |
| `spare-consoles-order-comes-early` | `test_an_unused_spare_shuts_no_console_out_and_outlasts_a_change_of_key` |
| `stray-beside-late-starter-does-not-halt` | `Outpost.AStrayHaltsThoughItsOnlyPeerHasStartedAtThePresent` |
| `unknown-position-of-another-kind` | `UnitCondition.IsWellOnlyIfTheUnitIsHeardReadyAndAsWanted` |

## Deleted with their mechanism

| pages | what went |
| --- | --- |
| those that name `Precedence`, `Yielding`, `Endings`, `EndingsOfFormat3` or `DoubtfulWait`, and `sign-off-drops-countermand` | The console's own cancelling. [Its page](console-of-commands.md) gives successors by file, and not by case. The promise of `Endings` was given up there. |
| `rename-revokes-working-console`, `rename-skips-replaced-gate`, `rewritten-console-loses-its-macs`, `update-register-says-still-in`, and the three other `restored-register-` pages | Bundles that were written anew for running units (`324b601d`). |
| `added-console-shut-out-by-add-authority`, `revoke-takes-old-census` | Nodes with no authority (`0b7efc76`). |
| `bridge-copied-cursor` | Dating by the cursor's file (`0264511a`). |
| `done-without-unstarted-topic` | Commands of two topics. |

## With none

| page | state |
| --- | --- |
| `retired-unit-reads-on` | The fix was undone, and an alarm took its place. |
| `crash-repeats-last-step` | Its page calls it open, and its test that had to fail is gone. |
| `handoff-on-slowed-radio` | No test plays `sector` on a slowed radio. |
