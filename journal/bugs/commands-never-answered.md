# Some commands were never answered

**Found by** the tester of the actuators. JSON with a mistyped topic, and 36 of 100 missed commands, stayed `delivered`.

**Cause.** Any other topic was assumed to exist, and only 64 reports were owed.

**Fix.** Such a command is not understood. Up to 240 reports go, in bursts. More would push the newest out of the node's record, so those remain unanswered.

**Tests.** `TwoTopics.ACommandToAThird*`, `Gate.AnswersHundredsOfMissedCommands`.
