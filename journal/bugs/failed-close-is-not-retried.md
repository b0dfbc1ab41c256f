# A gate stays open after `go-on` if its "close" had failed

**Found by** a tester of the gate. The program failed on "close", and a `go-on` gave up what had followed. The "close" was never tried again, not even at a boot.

**Cause.** Going back, `act` took a failure of the program for a refusal, which is for good. And a failed "close" that was still in force passed for the unit's position.

**Fix.** A safe move that failed counts again, as an overtaken command does. One that is in force is tried once more. Its receipt stays `failed`, and the unit's state shows the outcome.

**Tests.** `LostHistory.ACloseWhoseProgramFailed…` and `test_a_gate_tries_a_failed_close_again…`.
