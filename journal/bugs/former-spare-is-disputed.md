# A relay's spare from 2.0.0 is disputed

**Found by** the tester of the operator's tools. The spare had waited through the upgrade. It moved, and its console answered 409.

**Cause,** as read. Release 2.0.0 gave a relay's replacement the old unit's keys, so it looks like a second unit with one bundle.

**Open.** No fix has been tried, and no test shows it. Make such a spare again, with `--replace`.
