# Running a plan dropped a waiting "open" at the console's own gate

**Found by** the tester of the fixes to a crew's jobs. It failed as "called off".

**Cause.** A run's head had begun to name its own console, with no topic. `act` took it for a command that it did not understand, which bars earlier unsafe ones.

**Fix.** `act` and the wanted commands pass over a head.

**Test.** `WaitingCommand.OutlastsARunThatItsOwnConsoleBegins`.
