# A replaced console called true messages forged

The tester of proofs and revocation saw this with messages to a console that were on their way when its replacement's order landed. Cause, fix and test are those of [a replaced gate](forged-at-replaced-gate.md).
