# A first name is lost in the upgrade from 2.0.0

**Found by** the tester of the operator's tools. The console's bundle had not been installed again. `--rename` ended with 0, and a command to that name got 400.

**Cause.** The revision stayed 0, so the name passes for a founding one, and nothing is restated.

**Fix.** `--rename` restates the roster if its console lacks a founding name. It sees only that console, so run it at one whose bundle is old.

**Test.** `FirstNames.AreRestatedOnlyIfTheConsoleLacksOne`.
