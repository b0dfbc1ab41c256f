# After an upgrade, a console took no receipt from a replaced id

**Found by** the tester of the operator's tools. Release 2.0.0 had replaced a console, and no `revoke` had followed.

**Cause.** The register still had that order as open, so renewed bundles left the unit's key out.

**Fix.** `provision` at a console finishes such an order, as `revoke` does, and then lists the consoles to install again.

**Test.** `test_a_console_finishes_the_replacement_that_the_register_has_as_open`.
