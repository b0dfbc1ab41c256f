# An "open" that waited outside the queue followed the urgent "close"

**Found by** the testers of the commands, of TLS and of the bridge. It had waited in a pipeline, a handshake, a hand-off's check or a broker.

**Cause.** Age went by the order of submission alone.

**Fix.** A command whose wait began before the urgent one is older. The first form also cancelled a command that was pipelined behind the urgent one, since only long waits were counted.

**Test.** `Precedence.ACommandThatWasGivenFirst*` and `test_countermands.py`.
