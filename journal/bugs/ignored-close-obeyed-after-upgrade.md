# A command that the gate had ignored was obeyed later

**Found by** the tester of suspected faults. A "close" that was not authenticated during an upgrade moved the gate at the controller's next restart.

**Cause.** The cursor was not saved past ignored commands, and the unit's new bundle made this one authenticated.

**Fix.** It is reported as failed, and the cursor is saved past every command that names the node.

**Test.** `test_a_gate_never_obeys_later_what_it_has_passed_over`.
