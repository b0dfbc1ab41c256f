# A shared "close" is confirmed though one topic is dead

**Found by** the tester of the page and the tools. Two leaves ran one program, and one `act` was killed. Its leaf stayed open.

**Cause.** A stopped topic with the same program and actions passed for a former name.

**Fix.** Each topic saves which others have run beside it. Those are never its former names.

**Test.** `TwoTopics.OneThatHasRunBesideItIsNoFormerName`.
