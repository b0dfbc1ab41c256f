# A warning left out a truck that had never been on

The tester of a crew's jobs added a console, and warned all crews before it was switched on. `warn` ended with 0, and that truck never had the warning.

**Cause.** Only a unit's enrolment tells its role, and that waited in its bundle.

**Fix.** `provision` logs an added console's enrolment, as it does that of a zone's new member. It displaces nobody.

**Tests.** `test_a_warning_awaits_a_truck_that_was_added_and_has_never_been_on`.
