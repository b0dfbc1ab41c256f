# One console that carried a siren stopped every warning

The tester of a crew's jobs gave a console the kind "siren". `warn` then ended with 2 at all others, and that truck was not told of a seizure.

**Cause.** Whether a unit takes messages went by its kind alone.

**Fix.** A console takes them whatever its kind.

**Tests.** `test_a_truck_that_carries_a_siren_is_warned_and_told_of_a_seizure`.
