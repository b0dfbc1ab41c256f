# A keyed command with a huge condition ended its console

**Found by** the tester of the core. By MQTT it did so at every start.

**Cause.** The search among ended commands hashed the submission before anything had checked it.

**Fix.** The check comes first.

**Test.** `ReadAnew.AnIndexThatNoLogCanHaveIsInvalid`.
