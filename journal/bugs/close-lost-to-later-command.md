# "close" was dropped for a command that was never carried out

**Found by** the tester of the actuators, and that of the clients' record. Timed opens, or a sequence that left the unit out, "superseded" it. So did a stale "open" across a step of mesh time. A swapped valve skipped an unproven position, and took the one before.

**Cause.** The choice depended on which commands were read together, and compared stamps across steps.

**Fix.** A command counts only from its start. A doubtful one bars the unsafe ones before it, and no safe one.

**Tests.** `ActModel.*`, `Gate.ALaterCommandThatIsDoubtful*`, `Gate.NorAtAGateThatKnowsNoAges`.
