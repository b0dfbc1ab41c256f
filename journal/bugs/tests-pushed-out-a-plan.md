# Silent tests pushed a waiting plan out of reach

The tester of the limits ran 256 tests after a plan. Its call-off said "no such run", and its gate opened.

**Cause.** A console kept its newest 256 runs of either kind, and read only 8,192 entries.

**Fix.** It reads them all. Tests push out only tests, and a plan's run that must go makes the reading not whole.

**Tests.** `Runs.NoNumberOfTestsPushesOutAPlanAndAForgottenPlanIsTold`.
