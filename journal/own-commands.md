# What a node keeps of its own commands

**The problem.** Three wrong moves had one cause: `act` lacked a fact that the log does not hold. Had a "close" come in time while `act` was down? Had the unit before a swap refused an "open"? Had a start at the present skipped a command that called a timed "close" off?

**The design.** `OwnCommands` saves all three at the node, and the API shows them. The last two are hearsay, which can only keep a gate from moving.

| question | rejected, on paper | chosen |
| --- | --- | --- |
| Came in time | Obey any expired "close", which voids its expiry | Judge it at delivery. That is one more small record for each such command |
| Refused before | Restore no "open", which breaks rule 6; log each refusal, which takes the order's air | The old unit's flooded receipts. Once the mesh has forgotten those, each console adds up to 48 failures to its request, for one flood in 4,096 entries |
| Skipped | Always close, as was built first, which shuts a gate that was told to stay open; never close, which loses a true "close" to any broadcast; fetch the skipped entries, which the operator has just given up | The consoles' requests for receipts, which name the unit and the index |

**What is left.** A refusal is lost if the mesh has forgotten it and its console is off. A request does not say what the skipped command was, so one of another topic also drops the "close". That is why `act` raises an event. If no console has asked by the start time, the gate closes, as a cut-off one would.
