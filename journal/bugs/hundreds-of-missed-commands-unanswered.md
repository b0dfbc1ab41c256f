# Over 240 missed commands get no answer

**Found by** the tester of the actuators.

**Cause.** A node kept 256 reports, and `act` gave no more, lest they push out its one "done".

**Fix.** The node moves older failures into a list of 4,096 indexes, as many as a console remembers, and answers from that.

**Test.** `Gate.AnswersHundredsOfMissedCommands` and `OwnCommandsStory.AConsoleThatWasOff…`.
