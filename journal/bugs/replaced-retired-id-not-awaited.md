# A retired id that is replaced is not awaited

**Found by** the tester of the operator's tools. `--replace` with `--rename` ended with 0, and its zone was confirmed without it.

**Cause,** as read. `listed_ids` counts retired ids, which are in no zone until they enrol.

**Fix.** At a console, `provision` logs the enrolment at once, since it displaces nobody. With no console it refuses, as for an added gate.

The first fix also enrolled a spare, if the id had two new bundles, and so ended the installed gate. The second left such an id out of its zones until one came on. The register now keeps the first bundle's enrolment, and logs that. The later one displaces it if it comes on (`test_a_retired_ids_spare_is_not_enrolled_in_its_place`).

**Test.** `test_a_retired_id_that_is_replaced_is_awaited_in_its_zone`.
