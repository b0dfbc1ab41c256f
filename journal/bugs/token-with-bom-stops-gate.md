# A token with a byte order mark stopped the gate

**Found by** the tester of the reports and input files. The token as typed got 401, and the gate's controller ended.

**Cause, fix and test:** as for [bundles with Windows line ends](crlf-bundles-never-found.md).
