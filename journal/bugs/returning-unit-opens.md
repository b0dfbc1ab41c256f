# A unit that was swapped back in opened its gate by itself

**Found by** the tester of the operator's tools. It obeyed an "open" that had failed at the unit between.

**Cause.** `install` keeps the data folder of the same id, so nothing read as before the installation.

**Fix.** The folder records its bundle's generation, and is dated anew when that changes. `act` then starts afresh. A folder that this release has not yet started in has no generation on record, and takes that of its first bundle.

**Test.** `ReturningGate.RestoresNoOpenOfAnEarlierGeneration`, and `Installation.IsDatedAnewForAnotherGeneration`.
