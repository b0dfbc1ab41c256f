# A console that started at the present heard no outcome of its earlier commands

**Found by** the tester of the fixes to receipts. The receipt stayed `delivered` though the target had reported.

**Cause.** A receipt carries a mark of its entry's hash, so that none crosses a fork, and such a console had given that entry up.

**Fix.** The entry is still on its disk, and the console checks the mark there if its book has a command at that index and stamp. So no record changes, and commands of an earlier release are covered.
That alone was too little: a flooded sheet has one mark, of its last entry, which may be one that the console never had. So a request says which entries are skipped, and the target answers with a sheet that ends there.

**Cost.** 6 bytes on such a request, and a second flood that puts the target's newest sheet back.

**Left.** A command whose entry the console never saw has no index, and its receipts stay `unknown`, as in both releases.

**Tests.** `ReceiptsAtThePresent.*`, `ReceiptHistory.AfterAStartAtThePresent…`.
