# Tests of `act` and of the wanted command, and what holds their promises now

| replaced or deleted | now held by |
| --- | --- |
| `TwoTopics.*` (13), `Gate.SharesTheUnitsState...`, `StateFolder.TellsWhetherAnotherTopicRuns...`, the open bug of a topic that starts later | A command has one topic. `Gate.LeavesAnotherTopicsCommandsAlone`, `StateFolder.HasOneProcessForATopic...`, `FileWithPartners.*`, `UnitCondition.EachTopicHasItsOwnPartOfTheState`, `test_one_topic_does_not_confirm_for_another` |
| `Gate.AnOpenThatIsNotObeyedStillSupersedes`, `LostHistory.ButARefusedOne...` | **Reversed:** a refused "open" bars no "close". `Gate.AnOpenThatIsNotObeyedBarsAnEarlierOpenAndNoClose`, `Gate.ThatWasOffCloses...`, `LostHistory.ARefusedOpen...` |
| `Gate.AStaleOpenDoesNotSupersede...`, `NorIfItsConsole...`, `NorAtAGate...`, `TheWaitThatCasts...` | The first of those, whatever the ages |
| `Gate.ASwappedGateTakesItsLastPosition...`, `ButNoOpenThatMayHaveExpired...`, `test_an_emptied_gate_takes_...` | **Changed:** a new unit takes no "open". `ASwappedGateTakesALastClose...`, `ASwappedGateFailsALastOpen...`. The test of a swap after 200 bytes now uses "close". |
| Four `OwnCommandsStory` tests of `failed_before`, one an open bug | `SwappedGate.AnOpenThatWasRefusedStaysSoAfterASwap` |
| `Siren.ThatIsSwappedRunsAndAnswersAStop...`, `Event.ThatIsSafeHappensOnceThoughItsUnitIsSwapped`, the open bug of a safe "sound" | `Event.FromBeforeASwapIsNotRunAndTheLastIsAnswered`. **Changed:** not even `stop` runs. |
| "stopped" as a failure, in three tests | **Changed** to "done" |
| `Successor.*` (2), and the open bug of a zone's inherited "close" | **Given up,** since a successor begins an incident. `Successor.RunsNothingThatItInherits` |
| `Gate.DoesNotTakeTheOthersTime...`, `OpensAtOnceForAPair...`, `ATimedCloseWaitsHowever...`, the open bug of a word for a time, `Topic.*`, sentences and mistyped times in `test_act.py` | Such words are refused. `DoesNotOpenAtOnceForAMistypedTimeOfAnother`, `ATimedCloseWaitsOnlyIf...`, the new `Topic.*`, the parser's tests. The case `valve ...5` is dropped: it now gives `...5`. |
| The open bug of a skipped "open" | `OwnCommandsStory.AnotherConsoleTellsALateStarter...` with `LostHistory.ATimedCloseOutlives...` |
| `FileOf300`'s valve | Its entries are no longer from before the installation. |
| `ActModel` | Its model has the two changed rules. Its seeds are the same. |
| Four tests of guessed topics in `test_true_displays.py` | `test_a_failure_stays_until_the_next_command_of_its_own_topic`. **Given up:** `boom close` as a gate's command. |
| `test_a_command_that_the_mesh_held_up_past_its_expiry...` | **Timing changed:** it sends once the medium runs again. The medium's wait now counts towards the age, so the command expired before it was queued. |
| `test_act.py`, `test_the_program_of_act_gets_its_arguments_as_typed`, and two tests of a late signature | The same checks. Their unit's `kind` now has the topics that they send. |
