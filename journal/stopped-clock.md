# Expiry on a clock that stops

## The problem

A node's clock stands while its process is frozen or its medium is gone, and then jumps to the mesh's time ([lockstep](lockstep.md)).
A command submitted in between was dated when the clock stopped. After a freeze longer than its expiry it therefore expired at once.
The answer was true, but the command was never tried.

| option | why not, or why |
| --- | --- |
| run the node's clock by the wall meanwhile | if mesh time stood too, the node returns ahead of its neighbours' grid |
| add the length of the stop to the expiry | if mesh time stood too, the command is sent that much too late |
| refuse commands until the clock runs | a console must queue commands when it is cut off |
| interpolate between the readings before and after the jump | a thawed process may first get one old reading, which hides the stop |
| **at the jump, date the command by how long it waited on the machine's clock** | chosen |

These were weighed on paper, and only the last was built. A machine's clock that missed a suspend would make
a command that slept with its laptop young again. So it is [one that runs on](ages.md#a-suspend), and a command is never dated later than the node's clock would have read,
had it run without a stop until the submit.

The audit then found a command that expired 0.6 s after its submit, with 5 s to live. Its medium ran at four times real time, and that bound had assumed one:
three quarters of the stop were still charged. Dropping the bound would have let a command be sent late. So the medium now states its top speed in each turn, and both
the bound and the wait are counted at that speed. A medium that runs slower than it may overcharges the wait, which is the safe side.

A node that slept while the medium and every other node restarted met a medium whose time began anew, took its sleep for nothing, and gave too small an age. Such a
medium now says that it is a fresh run, and the node counts its sleep by the machine's clock, at top speed. That may put it ahead of the mesh, as a real suspend during a power cut does.

## A stamp past the expiry

The audit also found commands with 1 s to live that had waited 3 s: their console had judged its disk slow, and stamped them ahead. Calling them expired at once would be
early. Holding the queue until they expire would starve a backlog, whose head is always about to. So they are set aside, and expire on time.
