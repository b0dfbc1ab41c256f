# The key of a given-up revocation spread without its order

**Found by** the tester of the fixes to histories. After `go-on`, one lost relay returned, and the survivors changed to its key with no order in their log. Revoked voters were shut out while they still had their seats.

**Cause.** An order names its history, and a key answer did not.

**The first fix, undone.** A node borrowed such a key to fetch its order and pages, and the consoles logged them again. A view with no source took it at once. The tester of the fixes to `go-on` broke that three ways, each with the register lost too and restored from a backup:

- The pages had no wrap for relays that were added since. Six were shut out with no alarm, and where they held most seats the mesh stopped.
- With the consoles signed off, the mesh took a given-up key 2, which readmitted a unit that the survivors had revoked. `revoke --new-key` then ended with 0 and changed nothing, since it compared numbers.
- Emptied units took a lost relay's key 1, and never heard the mesh, whose key 1 was another.

No node can tell whom old pages miss or admit. Only the register and a census can.

**Fix.** A key belongs to a history. An answer names its sender's view, and a node takes no key from an earlier history. Borrowing and the handing on of pages are deleted.
An emptied node has no history until it delivers, so it goes back to its bundle's key when it keeps hearing labels of a later history that it cannot open. A lost unit raises an alarm instead.
`revoke` compares the key's name, and signs orders until its key's number passes the mesh's.

**Cost.** A returning unit no longer restores a lost revocation: the operator runs `revoke`, as when none returns. An emptied unit beside a lost one joins 30 s later or more. A key answer is 1 to 8 bytes longer.

**What stays.** If a needless `go-on` splits the mesh and the earlier side then changes its key, the sides cannot talk. [Calls](split-with-another-key-raises-no-alarm.md) tell both of the split, and have taken the place of labels.

**Tests.** `GivenUpKey.*`, `TwoGivenUpKeys.*`, and `test_revoke_ends_well_only_on_its_own_key_and_not_on_another_with_as_great_a_number`.
