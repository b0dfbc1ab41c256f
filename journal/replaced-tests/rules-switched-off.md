# Tests that changed as rules were switched off

No limit changed. One story did, in the last row.

| test | change | why |
| --- | --- | --- |
| `VoteRelayTest.*`, `LifelineTest.AHushThatDoesNotHelpGrows` | deleted | [Their rules](../rules-switched-off.md) are gone. |
| `AnypathForwarderStory.AReceiptIsNotLeftToNoise…`, `.AChangeOfViewHandsBackOnlyReceipts` | deleted | Receipts no longer take hops. |
| `LifelineTest.APairThatHangsOnFaintLinksSharesOneLifeline` | is `…NamesAWayOut`, and keeps its first half | Each of a pair now names its own lifeline. |
| the other tests of `Lifeline`, `Hush` and a hello's hush | expect the same hops of one hush | There were two. |
| `Receipts.AnOutcomeBringsTheStateWhateverItSharesWithTheCommand` | goes through `write_statement` | The hop's codec of a receipt is gone. |
| `ReceiptWaves.MembersThatTakeAboutAsLongToActAnswerTogetherAndOnlyOnce`, `.AMemberThatNeverReportsSaysThatItHasTheEntry` | later waves are 0.2 s later, and an outcome saved at 4.05 s must make the wave of 4.2 | [The waves moved](../zone-waves.md#paired-runs). |
| `BesideAStrayConsole.AMeshThatHasGoneOnListsNoEventOfTheDrill` | after its minute, it also waits up to two more for the stray to halt | It took for granted that the stray halts within a minute, which fails on some draws of `b68dc9ea` too. An event that is raised sooner goes into a bulletin of the ended history. That miss is now `…OpenBugAnEventThatItRaisesBeforeItHaltsReachesTheMesh`, and a known issue. |
