# Tests replaced with the one census and the width from floods

| test | what became of it |
| --- | --- |
| `SurveyRound.*` | That tree is gone. `CensusRound.AlongALongRow...` has a row three times as long, and under a third of the frames a node. `NoAnswerIsLostWhileLinksWorkOnlyOneWay` takes the place of the caller that drives on, beside the story of one. A census does not give up on a caller that is gone, and `CensusRelay.WhatItHasAcknowledgedOutlastsALongJam` bounds what it sends then. |
| `Census.WhateverItHearsItsRidersFitAHello`, `CensusCodec.AnyReportOfLinks...` and the fuzzer | The bound is a frame's 184 bytes, in place of a hello's 100. |
| `CensusCodec.EveryFieldComesBack` | It no longer puts states into a census of identities, which has no room for them. |
| `CensusRelay.*` | The test's neighbours count detours, as real ones do. |
| `LinkMap.AWeakLink...` | The same ring and expectations, from a survey's answers. |
| `Width.UntilItIsKnownOnlyTheNumberOfNodesBoundsIt` | There is no such state. `WidthStory.AFarConsolesEvidenceComesInTime...` hold the promise, now also just after founding. |
| `WidthGauge.ADistanceThatCountsUp...` | It has one figure in place of two, which must be exact. |
| `test_a_console_checks_the_links_of_801_units` | The open bug is fixed, and the test is in `test_board.py`. |
| `ScheduleRating.AChainCarries...` | It no longer asks for a cut's suppliers, which nothing else read. |
| `NewMeshStory.VotersThatRestartInTheWait...` | That wait now takes 25 s for 134. So the second cut comes after 15 s, and the limit is again one wait and 16 s. |
| `SeatHandover.TheNewUnitsGetTheSeatsAndKeepThem` | One of its seeds was expected to show an open bug, and with other luck no longer does. It must now settle like the others. `OpenBug.TwoSeatsOfFourAlwaysPass...` plays that scene on one seed after another, until the bug shows. |
