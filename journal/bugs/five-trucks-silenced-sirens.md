# When five linked consoles signed off, every timed command in the mesh failed

**Found by** the second tester of the clients' record. The base had sent them, and stayed on.

**Cause.** The ledger keeps four clocks that are out of use. Once it forgot one, no earlier stamp had a known maker.

**Fix.** Each boot remembers the clocks that it has seen in the ledger, and knows up to which stamp it may have missed one. The ledger's format is unchanged.

**Tests.** `TimedStart.OutlastsMoreLinkedConsolesThanTheLedgerKeeps`.
