# A retired id came back with its old name and zones

**Found by** the tester of the operator's tools. The new gate opened for its old zone, and its new zone's "close" was confirmed without it.

**Cause.** Only `--rename` changed a label, and the tool had advised `--replace` alone.

**Fix.** At a console, the row of a retired id is always taken. With none, a changed one is refused. `--json` lists `not_renamed`.

**Test.** `test_a_retired_id_comes_back_as_its_row_has_it`.
