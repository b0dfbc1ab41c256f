# A command was taken for an order

The tester of proofs and revocation sent a payload that began with an order's mark. It was accepted, and read `order` at its target.

**Cause.** Readers go by the mark alone, and consoles did not refuse it. **Fix.** They do, so stored entries read as before.

**Test.** `test_a_command_cannot_pass_for_an_order`.
