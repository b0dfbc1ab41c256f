# The timeline said that the wrong gate was swapped

**Found by** the tester of the operator's tools.

**Cause.** Changes of the roster were shown under the newest names.

**Fix.** They go by the names of their own index, as commands do.

**Test.** `test_a_change_of_the_roster_keeps_the_names_of_its_time`.
