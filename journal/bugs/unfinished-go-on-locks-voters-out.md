# An unfinished go-on locked the voters out

**Found by** the tester of the core. `go-on` named all nine voters at a node that could not finish. The nine returned with their disks, and the order never resumed.

**Cause.** Under an order with a stand-in only its answers count, and nothing could withdraw the order.

**Fix.** A voter that has heard nothing of the stand-in for 50 s objects, and a majority of objections voids the order. A stand-in that returns waits for testimony before it proposes, and so hears them first. The tool refuses a stand-in that started at the present or has halted.

**Rejected.** Letting the voters answer beside the stand-in: two quorums that do not meet could then decide at once.

**Cost.** The voters resume about a minute later than they would without the order.

**Test.** `OrderSeats.VotersThatReturnVoidAnOrderWhoseStandInIsSilent`.
