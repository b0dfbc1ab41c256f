# A needless `go-on` halted a mesh that had once gone on with few

**Found by** the tester of the order. Three of twelve units went on after a fire, and the rest returned. A later needless `go-on` by three halted the other nine, though the tool had said the opposite.

**Cause.** A history kept the count of its first minute, and a tie went to the later one. The tool compared with history 0.

**Fix.** A history weighs its present voters, which each call carries. A record claims more only for most of the roster, or by `--abandon-mesh`. A tie goes to the earlier. The tool words its forecast from the node's `history.weight`.

**Cost.** Wire format 7. A unit yields to a minority only a minute after its seats last grew.

**Tests.** `RivalStory.ANeedlessOrderDoesNotHalt…` and `HistoryRules.ARecordClaims…`.
