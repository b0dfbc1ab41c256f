# A replacement was in its zone only in the register

The tester of the tools added a gate with a blank label, and replaced it when its row had a zone. `provision` asked for nothing more, and the zone's "close" read `confirmed` without that gate.

**Cause.** An id with a blank label passed for one that had never been labelled, so its enrolment got the row's label. But the mesh takes a label only from an id's first enrolment.

**Fix.** That special case is gone. Every registered id keeps its label until `--rename`, which the tool asks for.

**Tests.** `test_a_replacement_gets_no_zone_that_the_mesh_would_not_learn_of`.
