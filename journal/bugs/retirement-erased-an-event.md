# A saved event was erased once its sensor was retired

**Found by** the tester of the histories' fixes. A console listed a fire, and was switched off. The burnt sensor was retired. After its start the console no longer had the event, even if it had the only copy.

**Cause.** An event's age lacks the time switched off, so it looked younger than the retirement, which counted as a theft. That the console had seen the order work since was saved only two minutes later.

**Fix.** A retirement drops no event. The end of the doubt is saved as soon as the order is seen to work, which costs one more write for each event.

**Still open.** If the sensor is *revoked*, and the console restarts before it has seen the order work, the event cannot be told from a thief's, and is dropped (`revoked-event`). Listing it as doubtful would need a new field in the API, and was not tried.

**Tests.** `StolenSensor.AConsoleThatSawTheOrderWorkKeepsAnEarlierEventThroughARestart` and `StolenSensor.TheOnlyCopyOfAnEventOutlivesARestartIfItsUnitIsJustRetired`.
