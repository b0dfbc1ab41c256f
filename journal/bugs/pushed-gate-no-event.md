# A gate that was pushed open raised nothing

**Found by** the tester of the clients and the tester of the limits. Its node had been emptied, or had had 256 other outcomes, or 1,024 other commands and a restart.

**Cause.** The event needs the wanted command and its "done", and both were kept by count.

**Fix.** The search reads on backwards, 256 entries a second, until each topic has its command. A wanted command's "done" is entered again when it drops out, and `act` names the command in force with each position.

**Test.** `test_pushed_gate.py`.
