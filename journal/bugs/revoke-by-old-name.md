# With an old register, `revoke NAME` shut out the name's former holder

Found by the tester of the operator's tools. It ended with 0, and the stolen unit stayed in.

**Cause.** An old copy was known only by its orders, and a change of names makes none.

**Fix.** A name is refused if the console has heard of a later roster, or if the register is in doubt, since a later `provision` may have raised its revision. The cost: such a register needs ids.

The third tester found that a fresh copy was not yet in doubt, if the later names had not been installed. Any copy now is.

**Tests.** `test_an_old_register_revokes_nobody_by_name`, `test_nor_does_a_copy_though_the_mesh_has_heard_of_no_later_names`.
