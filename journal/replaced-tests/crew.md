# Tests replaced with `emberline sector`

A `take` or `release` with a subject is now a plain command, and `examples/handoff` is gone. "There" is `tests/e2e/test_sectors.py`, which was `test_one_holder.py`.

| test | what holds its promise |
| --- | --- |
| `test_new_incident.py`: the open bug of a `take` that waited at an absent console; every subject is free afterwards | The same scenes with sectors, and no mark. |
| `test_handoff.py`: a successor names a lost holder's sector. `test_inherited_subjects.py` | One test there, with both a held and a released sector. |
| `test_handoff.py`: a console that is behind gives no second holder. `test_examples.py`: two consoles never both take a sector | There: of consoles that all see it free, one gets it; a cut-off console is not told that it holds it. `test_crew_race.py`, and `tests/daemon/sectors_test.cpp`. |
| `test_handoff.py`: the condition that a refusal advises; a blank subject | Deleted with the advice. A blank name is among the refusals there. |
| `test_example_rules.py` | Deleted with the script. A repeated step counts in the model of `sectors_test.cpp`, and one with no signature counts for nothing. |
| `test_console_page_faults.py`: a take or release on the page; a hand-off needs a condition | There: a phone takes, offers and seizes; the holder changes at the accept. |
| `test_one_holder.py`: a take that is retried at another console; a plain release | There: a step that is retried at another console counts only for the first. Its tests of `sign-off` are as they were, with a sector's step for the "take". |
| `test_shift_change.py`: `--pass-to` hands subjects over | **The promise is changed:** `--pass-to` no longer moves a sector, and the test shows that it refuses to leave with one. |
