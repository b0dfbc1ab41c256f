# Named clocks

## The problem

Mesh time stands while the whole field is off, and steps when a unit returns that stayed on. A stamp did not say which clock had made it, so release 2.0.0 inferred that from runs, breaks, landings and gaps, which nodes gossiped in hellos.
Each fault that was found added a rule: `TrustedTime` grew from 69 lines to 427, and the installation, the zones, the queue and the logbook each had rules of their own. Five tests still failed as expected, and the clients' record showed wrong ages or expiries on six of six fresh seeds. On real processes:

- a unit that had been switched on 130 s early arrived, and a command with 120 s to live read as expired within 24 s;
- after a brief power cut, a "close" with an hour to live failed as too old.

There were two causes. The inference was a guess, and one flag stood for both "has expired" and "may have".

## The options

All but the last were weighed on paper.

| option | why not, or why |
| --- | --- |
| more rules | "A leap can hide behind two power cuts" has no local sign at all |
| the reader's own monotone clock | It gives only a lower bound. It is kept for that |
| each hop adds the time that it held the entry | Bytes on every command, and a disk that was off cannot add its time |
| the clock's name in every full label, and in a console's first command after a change | 4 bytes a full label, and that command could gain a frame. A delayed frame would pass a name to a clock that lags, so the hellos' handshake is needed anyway. A node that started at the present would lack the naming entry |
| each step in a view's decision | A view change for every step, and a source can step between two views |
| **names joined by the handshake, announced in pulses, and kept with the commit point** | Chosen. Nothing on labels or commands, and whoever has an entry has the ledger for it, even from a disk |

## What the details turned on

- **An announcement after a step takes the old clock's next stamp.** With a stamp of the new time, the commit point could stand just below it, far ahead of the old clock and still under its name. A node on that clock would take it for proof of the present.
- **A new source has no clock until it names one.** Letting it inherit the ledger's newest would save a pulse at each admission, but its watermark would then speak for a clock that it may not follow.
- **Only consoles offer names.** If every relay did, each would rename once for every hop between it and the winner.
- **With no source, the voters answer for themselves,** in nine notices. Nothing in the order says by which clock they move the commit point.
- **The installation is a place in the order.** The rule that a command which had *waited* at its console since before a swap was also `before_installation` needed the folder's age across steps, and three fixes. No earlier folder can have delivered such a command, and its age says how long it waited.
- **`age_s` and `expired` keep their meanings,** since programs take a known age as a sign of news, and do nothing if `expired`. The bounds and the three answers are new fields.

A machine whose clock stands while it is paused breaks every such design until it hears a frame. It then seems to have stepped, and the handshake mends that within seconds, since the newer measurement wins.
