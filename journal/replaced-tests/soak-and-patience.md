# The soak's rules, and patience in mesh time

No seed, load or fault changed. These changes await a reader who did not write them.

| check | before | now | why |
| --- | --- | --- | --- |
| `tests/soak/test_seeds.py` | 11 rules failed it. | All do, but for the three names below. | A lost command or a dead node passed. |
| A soak that does not settle | It passed. | It breaks `settles`. The rules on the run's end apply to every run, and not only after 60 s of calm. | |
| The soak's time to settle | Whatever was left of 222 s on the wall, 80 to 90 s. The test ignored the result. | 120 s of mesh time to be whole, and 120 s more to settle. **Longer,** for a run by hand. | A limit that fails the test must not depend on the host. Seed 910010 empties consoles and then cuts the power, which is the known issue `emptied-waits`, and took up to 92 s. That has its own test. |
| The soak's last reads | 2 or 3 s each, and one that timed out was not judged. | 50 s. | Stricter: more runs have them. |
| `unknown_without_cause` | It excused commands that were given after a power cut, until the clocks had joined. | That excuse is gone from the checker. Such a case breaks `unknown_after_power_cut`. | Stricter by hand. The test passes over that name, since it is `expiry-unknown`, and shows by luck: in none of about 40 runs here. **That issue has no test that always shows it.** |
| Its other two late excuses | A span with no answer from the node or no time from the medium, and a follower's lag. | Kept. | Both are read from the record, and in both `unknown` is the true answer. A patient medium does not end the first: the node cannot tell why it was held up. |
| `installation_unknown_without_cause` | The test ignored it. | It fails the test. If the command waited through a power cut, the name is `installation_unknown_after_power_cut`, which the test passes over. | That is `new-unit-unknown`, and shows by luck. `test_young_units.py` always shows it. |
| `eventually()`, and the patience of the audit and the drill | Seconds on the wall. | The same seconds, on the wall and in the mesh. | [They only end a hang](../steady-tests.md). |
| `test_requests_that_reach_a_frozen_console…` | One of two scenes, by luck. | Both, with the same assertions. | |
| `test_a_command_that_the_mesh_held_up…` | It passes though no gate had to refuse. | Unchanged. A new test beside it has the command logged in time, and demands the gate's own refusal. | |
| `keyless_in_doubt` | The test ignored it. | The checker judges it on every run, and the test passes over it. | It found [an open bug](../bugs/keyless-doubt-outlasts-a-restart.md), in one run of about 45. |
| `test_a_waiting_request_keeps_its_command…` | It took the first of nine threads' commands for the oldest, and failed when that thread was held up. | That command goes first, alone. The count and the assertions are the same. | |
