# With no console admitted, dead voters never showed

**Found by** the tester of the order. 900 s after two of five voters died, the status still had two to spare.

**Cause.** The status judged voters only by the messages that they confirmed.

**Fix.** A voter that lets a roll call pass is missing too. With no console that call comes after 100 s of silence.

**Test.** `SeatStory.DeadVotersShowWhileNoConsoleIsAdmittedAndSoDoesTheirReturn`.
