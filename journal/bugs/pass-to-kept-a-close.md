# `sign-off --pass-to` kept an urgent "close" back

The tester of the gates' fixes gave a truck with a dead radio an urgent "close", and then a command with no key for another zone. The "close" was not passed on, and the gate stayed open.

**Cause.** No command may go without a later one that would undo it. That rule had come to cover urgent commands, and any zone may yet get any unit.

**Fix.** A "close" or a "stop" always goes, since keeping it back protects nobody.

**Test.** `PassingOn.ACloseGoesWhateverStays`.
