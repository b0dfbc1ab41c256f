# A gate stays open though its last command is "close"

**Found by** the tester of the core, twice: after an "open" that `go-on` gave up, and after upgrading a gate that 3.0.0 had left without proof.

**Cause.** The cursor had passed the "close", and nothing read it again.

**Fix.** A gate with no command in force looks back when it starts or loses a history. It takes the last command only if that is safe, and was not reported as failed. The tester of this fix found the need for the second condition.

**Test.** `Position.ThatWasGivenUpYieldsToTheLastOneLeftIfThatIsSafe` and `FileOf300.DoesNotHideACloseThatWasUnprovenThen`.
