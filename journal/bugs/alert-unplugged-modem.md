# An unplugged modem raised no alert

**Found by** the tester of the connectors: after 100 s the pause had lasted 0 s. A lead of the same kind was a pause that keeps changing its cause.

**Cause.** Each cause had its own timer, and a radio that does not answer had none.

**Fix.** The host times a pause by the machine's clock until the node delivers or is seen unpaused (`PauseClock`).

**Test.** `test_a_pause_for_an_unplugged_modem_has_a_length`, `PauseClock.*`.
