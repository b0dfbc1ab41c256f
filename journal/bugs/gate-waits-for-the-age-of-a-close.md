# The example gate waits for an age that a "close" never uses

Found by the checker of the record. Open, and a regression since 7038395.

A mesh that once had a power cut was split for 115 s and healed, and then a gate's link faded again. An urgent "close" with no expiry began 10 s after the node had it, at 10 gates of 10. On 7038395, or with no power cut, it took 0.2 s at most.
[A gap in ages](dead-witness-leaves-a-gap-in-ages.md) holds it up too. An "open" waits in the same place, and the gate does not look at the log again afterwards: 12 gates of 12 began to open 6 s after an urgent "close" was accepted, just before their nodes delivered it.

**Suspected cause.** `obey` calls `read_again`, which reads without `stale`. A node now holds such a read while it may soon have the entry's age.

No cure was tried. The next thing to try is to read a "close" with `stale`, and to begin the step again if the read of an "open" has waited.

**Test.** `test_a_close_with_no_expiry_does_not_wait_for_its_age` in `tests/e2e/test_example_rules.py` judges by what the gate asks. The late "open" has no test.
