# A roster with no column of zones erased a relay's kind

**Found by** the tester of the operator's tools. The relay then owed reports, so its zone never confirmed.

**Cause.** The kind "relay" is kept only in a zone, and the reader went by the file's zones.

**Fix.** It goes by the zones that the unit will have.

**Test.** `test_a_roster_without_zones_keeps_a_relays_kind`.
