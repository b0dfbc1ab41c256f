# A late retry sent an expired command

- **Found by:** the testers of the disks and of the commands.
- **How it showed:** After 4,096 further commands, the retry of an expired "open" opened a closed gate.
- **Cause:** The book held the only trace of an ending, and forgot it.
- **Fix:** The book hands each ending to `Endings` as it forgets the command. See [endings](../endings.md).
- **Test:** `Endings.EveryRetryGetsItsFirstAnswerAcrossRestartsAndFullBooks`.
