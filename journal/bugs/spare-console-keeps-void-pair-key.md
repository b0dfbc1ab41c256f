# A spare console from a lost order sent forged commands with no alarm

Found by the tester of proofs and revocation. [This account](replacement-gets-stolen-keys.md) has the cause, the fix and the test.
