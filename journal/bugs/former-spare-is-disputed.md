# A relay's spare from 2.0.0 is disputed

**Found by** the tester of the operator's tools. The spare had waited through the upgrade. It moved, and its console answered 409.

**Cause,** as read. Release 2.0.0 gave a relay's replacement the old unit's keys, so it looks like a second unit with one bundle.

**Open.** A mark was sought by which a node could know such a spare. Release 2.0.0 writes the very same `node.json` for it, and only its local tokens and founder's files differ. So it cannot be told from a bundle that was installed twice. To excuse all bundles of that release would let one of two such gates confirm the other's "close". `test_former_spare.py` is expected to fail. Make such a spare again, with `--replace`.
