# `go-on` at a halted node called going on safe

**Found by** a tester, as a lead. With `--gone` naming a minority, the advice was "safe".

**Cause.** Only a halted node that would be the sole voter was refused. But any halted node's view may be of another history, and no order to go on ends a halt.

**Fix.** `go-on` refuses at a halted node, and says to ask another.

**Test.** `test_go_on_calls_nothing_safe_at_a_node_that_has_halted`.
