# Someone with no key could make entries look younger

**Found by** the developers, on paper. There were three ways to have a restarted node trust a time that lags.

1. A hello named a boot by 16 bits, so a recording fitted one later boot in 65,536.
2. A node named neighbours that it had heard while its own time still lagged. That offer could be relayed late.
3. A view that names a boot can be relayed late too.

**Fix,** of the second. A leap of the clock makes a node forget whom it had heard. Frames from the past are never believed, so a boot that is named already has the right time.

**The first is open.** Names of 32 bits were built, and fit every hello, but were taken out again:

| names in a hello | result |
| --- | --- |
| three | a field of 100 took 22 to 27 s to catch up after a power cut in five of seven seeds, against mostly 17 s |
| six | a field of 400 at three commands a second had a p99 of 5.8 s, averaged over ten seeds, against 5.1 s. Probably its hellos lacked room for links as it settled |
| four | 5.0 s, and the one to try again. Three stories failed. Two of them also fail on some seeds without it; that of a console's receipts was not understood |
| four, a second time | Every founding changes on the air. Five stories failed: one by [a real fault](refused-checkpoint-is-passed-on.md), and four that state a figure, of which the two that were read missed it by 1% and 5%. There was no time to mend those |

**The third** showed at a console, if another restarted unit takes its request from their isolation to the mesh. The plan was to distrust a view while trusted hellos are heard, but the story fails just as well with no hello relayed.
A view must go on giving trust, since after a power cut nothing else can.

**Fix,** of the third at a console. The order cannot pass a source's clock unheard, so it drops that console. One that no hello has named, and whose clock the order has not taken, gives no age, and gives up its trust when it is dropped.
It costs the ages of commands in a console's first 2.3 s in a view, until the order moves on.

**Fix,** of the third at a voter, which the order does not wait for. While a view has a source, a voter gets its time from a hello as any relay does. One that had only a view's word gives it up when the first source comes.
Voters then catch up no sooner than other relays. Views of the mesh's first minute are exempt: without that, every founding changes on the air, and three stories that are near their limits failed. A node that such a console or voter has named meanwhile keeps the late time.

**Tests.** `TimeOffers.ANeighbourThatWasHeardBeforeALeapIsNotNamed`. `StrangerStory.AConsoleThatHearsOfItsAdmissionLateGivesNoAgeThatIsTooSmall`. `StrangerStory.AVoterThatHearsOfItsSeatLateGivesNoAgeThatIsTooSmall` and the one after it. `TimeOffers.OpenBugARecordedOfferCountsForNoneOfAMillionOtherBoots` is expected to fail.

**Since clocks have names,** `Handshake.ARecordedEchoCountsForNoneOfAMillionOtherBoots` has replaced that test, and passes. The third way was tried again in 504 runs: 42 fresh seeds, a console or a voter, three spells with no console, and with or without relayed hellos. No age was too small, so no test can be expected to fail. That is no proof, and the manual keeps its warning.
