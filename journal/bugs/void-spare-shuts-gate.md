# A displaced spare shut an open gate

**Found by** the second tester of the operator's tools. It ran a "close" that had been undone long before.

**Cause.** It got the commands from before the other spare's enrolment, and none after.

**Fix.** A unit that has never held its id, and now cannot, gets none.

**Test.** `test_a_spare_that_has_never_held_its_id_has_an_empty_inbox`.
