# Someone with no key could make entries look younger

**Found by** the developers, on paper. There were three ways to have a restarted node trust a time that lags.

1. A hello named a boot by 16 bits, so a recording fitted one later boot in 65,536.
2. A node named neighbours that it had heard while its own time still lagged. That offer could be relayed late.
3. A view that names a boot can be relayed late too.

**Fix.** A name has 32 bits, and a leap of the clock makes a node forget whom it had heard. Frames from the past are never believed, so a boot that is named already has the right time.
Three names in a hello would have kept its size, but a field of 100 then took 22 to 27 s to catch up after a power cut in five of seven seeds, against 17 s with six.
Six slowed a settled field of 400: at three commands a second its p99 averaged 5.8 s over ten seeds, against 5.1 s before and 5.0 s with four.

**Cost.** A hello names four boots in 16 bytes, where it named six in 12.

**Still open.** The third, at a console or voter, if another restarted unit takes its request from their isolation to the mesh. The plan was to distrust a view while trusted hellos are heard, but the story fails just as well with no hello relayed.
A view must go on giving trust, since after a power cut nothing else can.

**Tests.** `TimeOffers.ARecordedOfferCountsForNoneOfAMillionOtherBoots`, `TimeOffers.ANeighbourThatWasHeardBeforeALeapIsNotNamed` and `RestartStory.AHelloHasRoomForOffersOfTimeBesideACensusAndTheWaysToThirtyTwoConsoles`.
`StrangerStory.OpenBugAConsoleThatHearsOfItsAdmissionLateGivesNoAgeThatIsTooSmall` is expected to fail.
