# `revoke` after swaps stopped a small mesh

**Found by** the tester of the operator's tools. Replaced units that were left on kept their seats until the new key silenced them. Until then the status often said "too few voters". A new unit that restarted often never voted, though the old one was long off.

**Cause.** Both units gave way, as twins do, and whichever answered last got the seat. A restart renewed the notice that the id was shared.

**Fix.** The id's holder gives way only to a true twin. A replaced unit votes until its seat has passed, holds its answer back for 10 s once the new one has claimed that, and never takes a seat again. Silencing it at once would stop a mesh of four with two swaps.

**Test.** `SeatHandover.*`, `SeatAfterHandover.*`.
