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
- **A folder keeps what each clock read at its installation.** The first draft made the installation a mere place in the order. That is simpler, but let a command that had waited since before a swap pass for new, which 2.0.0 promised against.
- **`age_s` and `expired` keep their meanings,** since programs take a known age as a sign of news, and do nothing if `expired`. The bounds and the three answers are new fields.

- **A node doubts a step that no source shares.** A machine whose clock stands while it is paused breaks every such design until it hears a frame. It then seems to have stepped, and would take all that it missed for young. So it gives those no upper bound until the handshake has run. The price is that a command in flight at a true step reads `unknown` for that long.

## What went wrong on real processes

| seen in the clients' record | cause |
| --- | --- |
| Ages too small by tenths of a second, on all four seeds with the medium | The checker. Its reference was the length of a lone unit's pause, which had come to be counted by the machine's clock, and so ran on while the medium waited a second for a killed node. The first guess, a console that postdated its commands, was wrong |
| One console's commands `unknown` everywhere for 4 s | It had restarted, and sent under a name of its own. By reading: echoes had backed off to 10 s after earlier boots, and its patience had run out before its admission. A new name now resets the backoff, and patience counts from the admission. It has not been seen since |
| A late command `before_installation` at a founder | The folder's age was taken from its commit point, which had stood. It now saves its uptime, about 90 times in three days |

A story found a lower bound of 133 s on a new entry: a node had noted that index in a history that it then left.

## The leads

"A field that leaps as it starts knows of no break" was real: it is `RestartStory.ARelayThatMissedALeapAsTheFieldBootedHidesNoLaterPowerCut`, which now passes. The gate's own clock went with the old gate.

## Results and cost

The six seeds 770811 to 770816 break no rule on ages, expiries or installations, by the checker as ported for three expiries. They were also the seeds that were debugged on. 500 fresh seeds of `clock_steps`, from 35,310,000, ordered 32,223 commands with no failure.

Commands and labels gain nothing. By the format, a hello gains about 3 bytes, and a checkpoint 8 for a clock in use and 12 for each of up to four retired ones. Each admission and each step costs a source one pulse.

These are one seed, 144654. The new build has all the other changes of this release too, so they do not show what named clocks cost by themselves:

| | 2.0.0 | new |
| --- | --- | --- |
| `blackout`: until delivery resumes | 25.0 s | 20.9 s |
| `blackout`: frames a node for each command | 0.580 | 0.609, over the promised 0.6 |
| `idle`: frames a node and second | 0.109 | 0.100 |
| `idle`: the slowest command | 2.29 s | 3.07 s, over the required 3 |

## What stays unknown

A command of a folder's first 2 s may be from before it, since an entry tells its wait in whole seconds and omits a usual lead. A cure would add bytes to every command with targets, so that test still fails as expected.

**A command that waits through a power cut in a folder's first minutes** may be older than it too (soak seed 950009). The unit had run 9 s, and was off from the cut until after the command, which had waited 13 s. Nothing joined the old clock to the new, so 9 s was all that it could prove.
The one flag stood for both "is" and "may be", as `expired` once had. It keeps its meaning, since programs skip what has it, and `vs_installation` has the three answers. Making the flag null was rejected: a program would take that for false.
The soak now allows no false `before` at all. For `unknown` it counts a unit's time off until it is in step again after a cut, where it had counted only the cut itself. That is looser.
Seed 950009 then held in three runs, as did the record of one that had failed. Of the fresh seeds 971001 to 971012, none had a false `before`, and ten held. In 971002 and 971006 a founder says `unknown` of a command that waited through power cuts, for longer than the soak excuses. Whether it could have known is not worked out.

**A new command's expiry after a power cut in a partition** (soak seed 940002) held in six further runs, so it was sought in the simulator: 36 nodes, of which a third boot a second earlier and are cut off for 15 to 25 s. The probe is in 4c3e19da.
Nine of 60 seeds showed `unknown`, for up to 9 s after the heal. Of four traced seeds, one from a milder scene:

| seeds | cause | tried |
| --- | --- | --- |
| three | The order had resumed, and all stepped at the heal. Each node doubts its step until it shares a name with a source, as designed | Nothing. It could believe a step once a source announces one as long, which would leave the first second or two |
| one | A console settled on its side, stepped, and stamped under a new name as soon as it was admitted | Unsettling an applicant that steps. It halved one seed's readings, and left all nine seeds failing. Not adopted |

Whether the soak's seed is one of these is not known. It stays open.

**A stale "open" across a step** spares a newer "close" only if the gate knows ages. Without them the stamps make the "open" look later, and the gate does not move. Closing in every such doubt would also close against an operator who had countermanded it, so it is a known issue.

## The margins on an age

| on | allows for | is |
| --- | --- | --- |
| upper, lower | two readings of one clock | 16 and 32 ticks, of 8.85 ms |
| both | drift while the node has not seen the order run | 100 ppm of that time |
| upper | a stamp's lead over its clock | what the entry says; or else 0.9 s, and 3.2 s for stamps up to 3.4 s into the newest view |
| upper, lower | mesh time's pace | 100 ppm slow, 1,100 ppm fast |
| lower | waits and expiries in whole seconds | 1 s |

A node's own clock must run on through a suspend, so the daemon reads `CLOCK_BOOTTIME`. While its radio port cannot vouch for that clock, it gives no upper bound.
A paused virtual machine's clock may stand, which then looks like a step. So what a node puts in order after a step has no upper bound until it shares a name with a source again, usually within seconds.
The ledger keeps four clocks that no source uses any more. Entries up to the last stamp of an older one have no upper bound, and neither have those of earlier releases.
