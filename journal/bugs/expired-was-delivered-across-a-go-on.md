# A command that was called `expired` was delivered across a `go-on`

**Found by** the tester of the order, in two ways. A valley logged a command that the lost voters had made void. And a console that followed a new history called a command expired that the lost side had delivered.

**Cause.** An admission proves a stamp void only within one history, and the console promised that no node would ever deliver it.

**Fix.** A command that was ever stamped ends as `unsent`, whose words admit a `go-on`. `expired` is kept for one that never went on the air.

**Left.** Such a command can still move a gate. The first node cannot tell it from one that the lost voters had accepted, which it must keep.

**Cost.** A cut-off console's stamped command now gets 409 where it got 410.

**Tests.** `CommandQueue.AStampedCommandIsGivenUp…`, and the simulator refuses `expired` for any stamped command.
