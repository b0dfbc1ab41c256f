# Tests replaced with `new-incident` and the fixes to swaps

| test | what became of it | what holds its promise |
| --- | --- | --- |
| `test_inherited_close.py`: a successor's gate carries out the "close" that it had missed; the open bug that its inbox offers it | Deleted. **The promise is withdrawn:** a successor begins a new incident. | The new test there: the inbox offers nothing inherited, and `successor` lists that "close". |
| `test_handoff.py`: after a successor, a lost holder's sector is blocked until its replacement releases it | Replaced. **The promise is changed:** the sector is free. | The new test: `successor` names it, and only one console then gets it. |
| `test_inherited_subjects.py` | It lost its mark. | Itself. |
| `test_open_bugs_of_swaps.py`: a swap alone, or a retirement alone, changes the key | Deleted, as impossible for a swap. A retirement still does not change the key. | `test_displaced_units.py`: the alarm stands until `revoke`. |
| `test_former_spare.py`: a spare with the old unit's keys is not disputed | Replaced, as impossible. | The same story with the upgrade's step. |
| Seventeen calls of `provision --unawaited` | The option is gone. Where a unit had to join a zone offline, it is now a `sensor`. Elsewhere it is added without a zone, and gets that by `--rename`. | The same assertions, and a new test that a gate is refused. `test_random_operations.py` no longer leaves an added unit outside its zone until it is on. |

# Tests replaced when `go-on` began to declare a history

| test | what became of it | what holds its promise |
| --- | --- | --- |
| `test_roster_after_go_on.py`: at a relay it says that a change is lacking; it says that a revocation is lacking | Replaced, since neither is lacking any more. | Two stricter tests there, and `first_entries_stories_test.cpp`. |
| `test_voters.py`: a unit whose log went further raises an alarm with "wrong side" | It looks for the new words, which name the entries. | Itself. |
| `ReceiptHistory`: a board refuses the sheets of another history; `RosterAtNode`: an answer of another history proves nothing, and its rule in `roster_rules.toml` | Those halves are deleted, with the history in a notice's key. | No frame of another history opens: `history_stories_test.cpp`. The board still forgets its sheets at a move. |
| The search's return of destroyed voters | If the history that went on counted under half the roster, units are emptied in rounds as their alarms come. If a quorum then returns with its disks, the old history may rightly win, so that return opens the last act. | The same checks; or those of the last act, which allow two logs. |
| The search's check that no node goes back to an older key | **Eased** for the one documented case: an emptied unit that has delivered nothing may go back to its bundle's key. The last release fails the old check on seed 3510000084. | The same check for every other unit and key. |
| The simulator's check that a final command is saved by all survivors of a `go-on` | Entries up to a history's start are exempt from the majority, since its first node logs them alone. | The check that no accepted command is skipped, and the search's last act. |
