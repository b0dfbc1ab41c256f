# A stolen relay can fork the log (open)

A known issue of the developers' own. A node believes the tallies and commit points of whoever has the mesh's key.

**Tried.** Gates were to refuse a signed number that they have passed. A test showed that they do so already: a proof covers its stamp, and [stamps must rise](../proofs.md#replays). So a further number would stop nothing (`Proofs.AnOldCommandThatAThiefStampsAgainIsNotAuthentic`).

**Left.** A thief can give a gate a true command that it has not passed, such as one that it missed or that the mesh voided, and withhold the "close" after it. Only signed votes would show that. Five signatures take 320 bytes, which is more than a frame, for each move of the commit point. That is another protocol, and was not begun.

**Test,** expected to fail: `OrderWithAStolenRelay.OpenBugTheThiefCannotSplitTheLog`.
