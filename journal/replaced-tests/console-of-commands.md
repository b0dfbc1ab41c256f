# Tests of overtaking, and what holds their promises now

The console no longer takes targets from a command, so no test can ask for the state `cancelled`, for marks or for held commands. An older command is logged, and is superseded there.

## Deleted files

| file | its promise | now held by |
| --- | --- | --- |
| `console/precedence_test`, `doubtful_order_test`, `yielding_test`, `countermand_model_test` | No older command follows an urgent one at a unit, whatever is retried, passed on or held up, and each reaches its other targets. A newer one is not cancelled. | `standing_test` for the rule; `Giving.*`, `StandingStory.*`, `CountermandStory.*`, `CommandQueueProperty` and the fault search's givers for the console |
| the same, on "sound" and "close" in one zone | One kind's command leaves the other's alone. | Topics, in `standing_test`, and `AnOlderCommandOfAnotherTopicKeepsNoneFromExpiring` |
| the same, on waiting for the log | A "close" is not held up or expired for the sake of its order. | Nothing waits any more. |
| `console/doubtful_wait_test` | An entry's wait covers its doubt. | Age counts from the span's start: `AnEntrySpansBothWaitsHoweverLongItWasQueued`, and the simulator's check of ages |
| `console/endings_test` | The retry of a forgotten ending, or of a key of 2.0.0, gets its first answer. | **Given up**, as the changelog says. With a token all tries have one deadline and one span. |
| `sim/yielding_check_test` | It tested the fault search's excuse for a void urgent command. | The excuse is gone: no try may be void. |

## Deleted tests

| test | now held by |
| --- | --- |
| `CommandQueue.AnUrgentCommandGoesFirstAndCancels...`, `...TakesOnlyItsOwnTargets...` | `Giving.AnUrgentCommandGoesFirstAndSupersedesAnOlderOneAtItsOwnTargets` |
| `...ThatExpiredOnItsWayCancels...` | `Giving.AnUrgentCommandThatExpiredOnItsWayStaysForAnOlderOneToo` |
| `...CancelsAConditionalOneWhole` | Changed by design: it is superseded by target. `StandingStory.AConsoleKnowsThatItHoldsASubject...` |
| `...CancelsMoreThanItNames`, `RetryAfterBacklog.*`, `Retry.TheLongestUrgentCommandNames...`, `ZoneStory.SoIsOneWhoseMarksNeedAList` | `ZoneStory.TheLongestUrgentCommandSupersedesABacklogAlsoAtAUnitThatRefills` |
| `...AVoidCommandNeverFollows...` | `Giving.ACommandWhoseStampWasVoidIsSuperseded...` |
| `...AnOldDiskDoesNotSendACommandThatWasCancelledSince`, `DiskStory.ARolledBackConsoleDoesNotSend...` | `DiskStory.NoCommandOfARolledBackConsoleFollowsTheUrgentOneThatCameAfterIt`. **Weaker** in one case: if the urgent command was only ever on the disk that was lost, the older one is sent. Nobody was told that it was cancelled. |
| `Zone.*`, the twelve on exceptions and zones that passed | `Zone.AnOlderCommandIsSupersededOnlyAtTheMembers...`, `PassedCommandStory.*`, `StaleConsoleStory.NothingOlderFollows...` and `Giving.AnUrgentCommandStaysForAnOlderOneWhoseStampMayProveVoid`. An urgent command with no topic that expires now supersedes nothing. |
| `Retry.AnUrgentRetryOvertakesOnlyIfItProvesNew`, `...FirstTryOvertakesThough...`, `ACancelledCommandStaysSo...`, `...StopsTheRetryOfOneThatExpired...`, `WhatIsLeftOf...` | `CountermandStory.*` and `StandingStory.ARetryAtAnotherConsoleDoesNotUndo...`, for retries with a token. One with none counts from its arrival. |
| `Retry.NoTargetOfAnOvertakenRetryIsCalledSpared...`, `AFirstTrysCancelledTarget...` | A receipt is `cancelled` only with an index: `Giving.NoIndexIsToldBeforeTheJudgement...`, `...GoesFirstAndSupersedes...` across a boot |
| `RetryOfFirstRelease.*`, `RetryAfterUpgrade.*`, `RetrySpelling.*`, `Retry.TheKeysThatFormat2...`, `...Format3...` | **Given up**: retries from 2.0.0 and before look new, unless the console still has their tickets. |
| `Retry.ACommandOfFormat1MayBeInTheLogWithNoTag` | The same name in `FormerRecord`, on a record written field by field |

## Changed tests

| test | change |
| --- | --- |
| `CountermandStory.*`, `PassedCommandStory.*` | Their commands have tokens and a topic, and ask for `superseded_at` in place of `overridden`. Two that let the retry open the gate now forbid it. A bystander may say `unknown` of a founding zone. |
| `CommandStory`, `ZoneStory` and `StaleConsoleStory`, one each | The older command is in the log, with a `cancelled` receipt at the shared unit. |
| `RosterCheck` | It asks that the older routine command is superseded, where it asked that it is absent or overridden. It passes over repeats. |
| `CommandQueueProperty` | An older command may be logged after an urgent one if it may not follow that. |
| `RetryProperty` | Stricter: the first try always counts. |
| `Retry.AConsoleThatSlept...`, `AConditionsHashIsJudged...`, `AKeyOutlastsItsTicket...`, `TagsNeverChange`, `CommandQueue.ACommandThatWaitsForItsConditionsIndex...` | They lose their lines on cancelling and on former tags. The first ends its try by expiry. |
| `Proofs.EachCommandGetsTheStrongest...`, `APackHasOneSignature...` | **Eased** by the span's bytes: one frame holds 214 bytes with a MAC, where it held 216, and a pack may be 8 longer. |
| `Compression.RandomBytesTravel...`, `Receipts.AConsoleNeverTakesOneBack` | Set-up only: both consoles get one giver, and the entry is in the judged log. |
| `test_a_log_in_which_an_urgent_command_passed_others_can_be_imported` | It asks the console for `superseded_at`, where it asked a relay for the marks. |
| `test_a_unit_whose_card_is_full_does_not_call_its_old_log_fresh` | It passes now, and has moved to `test_node_disk.py`. |
