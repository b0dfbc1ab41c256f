# A leftover urgent command passed for later than a gate that was installed after it

**Found by** the tester of the record: the command was given in a pause of the order, and a second power cut took mesh time back.

**Cause.** Its record kept the mesh time of its submission, which only its own console had saved.

**Fix.** It keeps the commit point, if that is earlier. No power cut goes back past that.

**Cost.** If such a command outlives a restart, it also reads `before_installation` at a unit that was installed between that commit point and the command.

**Test.** `CommandQueue.ALeftoverIsDatedNoLaterThanAPowerCutCanTakeMeshTimeBack`.
