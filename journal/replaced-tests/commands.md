# Tests changed when the rule for commands was put on trial

| test | change | why |
| --- | --- | --- |
| `Giving.AKeyedTryThatAnUrgentCommandUndoesIsLogged...` | The try that shares only one of two targets was `unsent`. It is now logged with no time left, and superseded at that one. | The old answer let its retry undo the urgent command. |
| `test_shift_change.py` | The words for a command that is held back. | A routine command now holds one back too. |
| `tests/e2e/tokens.py` | The checksum leaves out the targets. | As in the clients. |
| `RosterCheck` | A zone that was shown gains no member. | The model follows the rule, and the search draws such commands. |
