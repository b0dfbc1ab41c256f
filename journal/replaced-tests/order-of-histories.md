# Tests that changed when histories became declared

In every story, an order to go on without a majority is now followed by a signed history, 20 s later. Where a story had checked `views_conflict`, a split's alarm, or "another history and another key" after such an order, it now checks that the unit has halted, and says so. Those are not listed one by one.

| test | what became of it | what holds its promise |
| --- | --- | --- |
| `Histories.*` (6), `DeadEnd.*` (1) | deleted with resumptions, leaps and dead ends | `HistoryRules.*`; `FrameCipher.AFullLabelShowsItsHistoryAndOpensInNoOther` |
| `OrderHistories`: the seven with an order to go on | deleted: a checkpoint never passes between histories | `HistoryRules.*`; `GivenUpHistory.*`; `GoOnStory.AConsoleWhoseCommandOnlyTheGoneKnewHaltsOnItsReturn` |
| `InterruptedGoOn.TakesEffectWholeOrNotAtAll` | `LeavesNoTraceIfNoHistoryBegins`. It cut the order short every 3 s until the survivors moved. They no longer move by themselves, so it uses six times from 1 to 70 s | itself; `LapsedGoOnStory.ASecondOrderResumesTheMeshWheneverTheFirstNodeDies` |
| `OrderSeats.VotersThatReturnVoidAnOrderWhoseStandInIsSilent` | renamed `VotersThatReturnResumeIfNoHistoryHasBegun` | itself |
| `LogSync.PassesOverItsOwnHistorysCheckpointWhileAPeerShowsAChosenOne`; `HistoryChange.ANodeThatHearsBothTakesTheHistoryThatWentOn` | deleted with chosen views | **Weaker.** A unit that hears a working later history follows within seconds, and takes no checkpoint from a halted unit (`SplitAtALink.ALostGatewayThatHearsTheMeshGivesAnEmptiedUnitNoCheckpoint`). One that hears a lost unit first can still take its entries, and then halts (`GivenUpHistoryAndASleeper`) |
| `HistoryChange.ANodeThatCannotFollowThatHistoryCatchesUpInItsOwn`; `CatchUp.ANodeServesAgainOnceTheViewThatLeftItBehindIsGone` | deleted: no node now holds back for another history that is merely near | `LapsedGoOnStory.NodesCatchUpBesideARelayThatHasGoneOnAlone` |
| `CatchUp.ANodeThatHearsItWasLeftBehindGivesNobodyItsCheckpoint` | deleted | the `SplitAtALink` test above |
| `HistoryChange.ARefillMixesInNoSymbolOfTheHistoryThatItLeft` | its view goes back, as at a start over, and it is renamed | itself; a move builds a new transport |
| `GoOnStory.WithAStandInThatRestartsOnTheWay` | `ANodeThatRestartsOnTheWayRefusesItsRecordAndTakesTheNext` | itself |
| `GoOnStory.OnlyOnceEveryOtherVoterAnswersAndASecondOrderMayNameMore` | four voters and a power cut in place of six voters, since only a waiver waits for every survivor | itself |
| `GoOnStory.OrdersAtBothSidesOfACutLeadToViewsFarApart` | `OfOrdersAtBothSidesOfACutTheLargerSidesStandsWhicheverIsLater` | itself |
| `TwoStandIns.OrdersThatAreSecondsApartMakeOneHistory` | both records are signed first, and handed over that far apart | itself |
| `GivenUpHistory.AlsoIfItHearsTheMeshInTheMiddleOfItsRefill` | `GivenUpRefill.*`, a drawn story. On its one draw the refill now ends in a single step, and four other draws passed | itself |
| `GivenUpRevocation.ARevocationIsInForceOnlyOnceItIsInTheLogAgain` | the register hands the record over, since a lost unit's notices no longer reach the mesh | itself |
| `GivenUpRoster.AnOrderToGoOnGivesUpRecordsAndTheUnitEnrolsAgain`; `GivenUpHistory` | they go on with a backup of the register, since the original's records would be kept | themselves |
| `LapsedGoOnStory.VotersThatReturnResumeWheneverTheStandInFailedBeforeItMoved` | six lives from 4 to 64 s, in place of every 4 s until it moved | itself |
| `AfterADrill.LostVotersThatHaveResumed…`, `SoTheyDoIf…`; `SplitAtALink.*`; `LostSide.*` | their few survivors sign the whole roster as the count. With their true count they would now halt | `Meeting.ATruckThatWentOn…` for that case |
| `RecordedCalls.*` (2), one an open bug | deleted with split calls | `TwoHistories.ARecordedCallMovesNeitherALaterBootNorTheSameOneLater`; `Meeting.ADrillsHistoryMovesNobodyByAForgottenCardOrByItsRecordedCalls` |
| `BesideAStrayConsole.TheEventOfAUnitThatAnOrderToGoOnLeftBehindIsListed` | `AUnitThatAnOrderToGoOnLeftBehindHaltsAndShowsItsEventItself` | **Weaker.** The event reaches the mesh only if the unit follows again (`LostVotersResume.AnOrderAtOneThatHasHalted…`) |
| `RevocationStory.AnotherMeshThatWasOrderedToGoOn…` | the other mesh shows a history in place of a high view. Its limit of 60 calls stays | itself |
| open bugs: a stand-in dies; needless relays rejoin; an emptied console beside the survivor; a drill's event; an unused mesh follows a stray | they lost their marks. The first two now take a second `go-on`, and do not mend by themselves | `ASecondOrderResumes…`; `AnOrderInTheMeshThatAbandonsTheirHistoryBringsTheRelaysBack`; themselves |
| `test_roster_tools.py`: `test_a_retired_id_that_was_replaced_with_no_console_is_pending`, `test_a_retired_ids_spare_is_not_enrolled_in_its_place` | their units became sensors when `--unawaited` went, and a "close" to a sensor is now refused. They send "measure", of the same length where a MAC is wanted | the same assertions |
