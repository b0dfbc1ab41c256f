# A command with two actions follows the urgent one that countermands its second

**Found by** the tester of the urgent commands' last fixes, with "sound the sirens and open the gates" and then an urgent "close".

**Cause.** Consoles now go by the first action, as `act` does, so that a stray word costs no "close".

**Open.** Only a reader that obeys both actions moves wrongly. No fix was tried. No test shows it.
