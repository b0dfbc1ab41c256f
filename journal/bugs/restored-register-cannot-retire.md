# A restored register could not retire a unit that was not on yet

**Found by** the developer of the roster. The unit's zone awaited it, and `--retire` said that the mesh had no such node.

**Cause.** The register learned ids only from enrolments.

**Fix.** It retires any id that the mesh lists, and learns every retired id, so that a later run does not bring one back.

**Test.** `test_a_restored_register_retires_a_unit_that_was_added_and_is_not_on`.
