# A "close" to two zones was confirmed without a gate that had joined one

The tester of the tools moved a gate into a zone while a truck was out of reach. The truck's "close" to two zones read "2 of 2 done", and that gate never moved.

**Cause.** A list has the members that its console knows, and only those had receipts.

**Fix.** The console adds a failed receipt for each member at the command's index that the list lacks. Overriding the command was the other choice, but that would leave all the other gates open too.

**Tests.** `Bystanders.AListOfZonesIsNotConfirmedWithoutAGateThatHadJoinedOneByItsIndex`.
