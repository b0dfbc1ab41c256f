# `act` decides in one place

**The problem.** Testers found some thirty faults in `act`. It had two ways to move, five timers, and a cursor that forgot what it passed. So the outcome depended on how the commands came to be read.

**The design.** The file keeps the command in force and those still open. `decide` gives each a fate from the commands, their records and the time. One loop does what it says. A boot only makes the command in force due again.

| question | options | choice |
| --- | --- | --- |
| What to read again | All since the command in force, or each open command by its cursor | The latter. A tester measured 11 s for 15,000 zone commands, which each step would have paid |
| A refusal on a full card | Report only what is saved, or ask the node | The node's saved report. The first leaves senders waiting |
| A "close" during a refill | Always go after 20 s, or wait while it advances | A recent one goes. An old one waits, or a swapped gate would replay a "close" every 20 s of its history |
| A safe action during a move | End the move, or wait | It ends an event. A gate's program may be all that stops its motor |
| A slow card at a siren | Ignore the lateness, or save early | Save just early enough. A restart that finds the event still early clears the record |
| A topic that is not running | Confirm without it, or fail | Fail after 20 s. A file with the same actions, and the same program, is a former name |
| A stale "open" after a "close" | Compare stamps, or demand proof of their order | Proof. Stamps misled across a step of mesh time |

The losing options were weighed on paper.

**A wrong guess.** The first draft let a timed "open" that had been called off count as refused once its start passed, which swallowed the "close" before it. Writing the model showed that.

**Cost.** Nothing new on the air. A position is now saved as unknown before each move, which delays it by one write.
