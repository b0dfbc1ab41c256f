# A call-off sounded a siren whose safe action is "sound"

**Found by** the designer of the units' rules, by reading. 

**Cause.** A call-off at a siren always ran the safe action.

**Fix.** There it runs "stop", if the topic has that action.

**Test.** `CallOff.SoundsNoSirenWhoseSafeActionIsToSound`.
