# A replacement before the first start left too few founders

Found by the tester of earlier leads. With half of the founders replaced, the mesh never began.

**Cause.** A replacement has no founder's entry.

**Fix.** `provision` refuses that while the folder holds every entry. Carrying the entry over would be wrong: a laptop's folder keeps entries that were used from a stick.

**Cost.** An operator who installed from a copy must delete those files first.

**Test.** `test_founders_are_not_replaced_before_their_mesh_may_have_begun`.
