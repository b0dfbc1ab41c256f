# Tests replaced when commands got spans: the daemon, its clients and the outside check

`late` is `tests/e2e/test_late_commands.py`, and `holds` is `tests/e2e/test_later_holds.py`. Where a test expected the state `cancelled` or `unsent` of a countermanded command, its successor expects that the unit's inbox lacks it, and that its sender is told `overtaken`.

## On real processes

| test | what holds its promise now |
| --- | --- |
| `test_countermands.py`, both pipeline tests and the zone's "sound" | `late`, the first three tests. They now read the gate's inbox. |
| the same, "nothing is passed on after a command that the heir has given up" | **Changed by the new rules:** the later "close" is passed. `late` checks that the gate gets only that. |
| `test_doubtful_order.py`, "a wait is only an upper bound" | **Changed:** a command with an overstated wait loses in any words, and is told. It used to stand unless it was "open" or "stop". `late`. |
| the same, the two tests of retries that spare a command | `late`, under the same names. |
| the same, "gives way by the actions", "keeps its date", "logs its countermand first" | `late`: "gives way by its topic", "keeps its date", "no try of an open follows its close". |
| the same, "an older urgent open is not passed on" | It is passed, with its span: `holds`, "a passed command keeps its giver, count and span". |
| `test_overtaken_keys.py` | `late`, "no retry of hundreds". |
| `test_overtaking_and_names.py`, two tests | Kept. One sent to ids on no roster, which is now refused. The other's expiry of 5 s went, so that the command is logged and superseded. |
| `test_stalled_requests.py`, "came late in the stall" | **Changed:** a plain request spans the whole freeze. A token keeps its own age, in the next test. |
| the same, the urgent one and the "close" that were sent though they might have expired | **Changed:** both expire. |
| `test_shift_change.py`, four tests | Renamed. No command stays merely because an older one does. "Not called cancelled" became "not called expired". Where a passed command is overridden, `sign-off` may end with 1 and no longer with 0: it does so if the heir is quick. |
| `test_bridge_delays.py`, "a delay that every request has" | It lost its mark as an open bug. |
| the same, two tests of undated messages | They expect `superseded_at`. |
| `test_api.py`, "expired and cancelled" | Renamed. The superseded entry is in the log, with no targets. |
| the same, "a command submitted as a freeze ends" | **Changed:** it gives `given`, since a plain request can span the freeze. |
| `test_operating.py`, "a target that was never provisioned" | **Changed:** it is refused. |
| `test_true_answers.py`, two tests of a frozen console; `test_python_client.py`, the retry | They expect `superseded_at`. |
| `test_meaning.py`, the import of a log with an urgent command | It expects `superseded_at`. |
| `test_bridge.py`, "a long outage" | **Changed:** an undated message counts from when the broker was last empty. The test's outage lasted a second, so it now dates the mark 31 s back. |
| `test_http.py`, "a proxy's own answer" | With its node dead, `send` ends with 3 and not 4, since it fails at reading the clock and has sent nothing. The 504 of a command still gives 4. |
| `test_former_keys.py` | **Deleted, with no successor:** the retry of a command from 2.0.0 looks new, as the changelog says. |
| `test_openapi.py` | **Eased:** `overtaken` and `passed_by` need not be answered, since only old entries have them. `test_kept_mesh.py` reads such entries. |

Other tests only had a sentence such as "close gate 7" for a target, which is now "close" or has a colon, or sent an action to a unit of another kind.

## In C++

| test | what holds its promise now |
| --- | --- |
| `Bystanders.*` on words | `Instruction.*`, since a command has one topic, and two actions are refused. Those on kinds are in `owed_reports_test.cpp`. **Changed:** "stop" awaits no gate, and a kind that names a gate rules the siren out. |
| `PassingOn.*` on stamps, marks and stayers | `NoCommandGoesWithoutTheUrgentOneThatUndoesIt`, and `UrgentCommandsGoFirstAndNoneWaitsForAnother`. |
| `FarClock.ItNeverLags…` | `FarClock.ASpanHoldsTheTrueReading…`, which checks both ends against true time. |

## The outside check

| promise | now |
| --- | --- |
| only what was sent | Stricter: an entry has all its targets. |
| nothing is dropped without cause | Its half on cancelling became "only what may be later supersedes" and "whoever loses is told". The two tests of that half's excuses went with it. **Eased by the new rules,** with the two promises on ages: a plain request may count from when its console was last heard to run, and half a second before. |
| urgent is not followed by older | The older may follow in the log if it is superseded there. **Eased:** so may one that was retried at another console with no token, or that follows an urgent command which does not stand. |
| the soak's rules on cancelling | "superseded without cause" and "loser is told". No order and no missing target is excused any more. **Eased:** an older entry may follow an urgent one unless both stand at a shared target, and a request may expire by the start of a freeze. |
| proofs reach their targets | **Eased by the longer entry:** a command is surely signed up to 115 bytes, where it was 130. |
| only a caught up node answers | **Eased:** a status with `disk_failing` does not count once that boot has caught up, since a full card now takes `caught_up` back. |
| the drill's "an urgent close yields only to a newer command" | Stricter: it is always logged. |
| the drill's "no older command follows an urgent one" | Stricter: it covers routine commands and different consoles. The crew now dates its commands. A new promise checks that none loses without a rival. |
