# A siren fell silent, and nobody was told

**Found by** the tester of the clients. Its program failed while the node was down, or `act` was restarted.

**Cause.** An event was tried once, and the file did not say that a sound had a program.

**Fix.** The file keeps both.

**Test.** `Siren.TellsOfAFailureOnceItsNodeIsBack` and `Siren.ThatIsKilledAsItSoundsStaysDone`.
