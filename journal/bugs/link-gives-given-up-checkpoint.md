# A gateway gave out the checkpoint of a history that was given up

**Found by** the reader of the causes, in the code. An emptied unit beside a lost gateway took its history.

**Cause.** Links did not keep the radio's rules for checkpoints, and the radio did not learn of a later history that only a link had shown.

**Fix.** Both carriers ask `Checkpoints::hear_lead` and `may_give`.

**Test.** `SplitAtALink.ALostGatewayThatHearsTheMeshGivesAnEmptiedUnitNoCheckpoint`.
