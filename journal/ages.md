# A delivery's age

## The problem

Stamps follow mesh time, so mesh time less the stamp looks like an age. But after a field-wide power cut mesh time goes on from the
last saved stamp: "open gate 7" from before an hour's blackout would read as seconds old. Wall clocks are no help, as they may be
stepped by years.

| option | why not, or why |
| --- | --- |
| unknown only for stamps before this node's last saved one | the dangerous command is the one just after it, which another node saved |
| known only in views decided after this boot | a gate that restarts in a steady mesh would never know an age again |
| known once a view names this boot, or the commit point is seen near mesh time for a while | release 1.0.0, and wrong: see below |
| hellos say since when mesh time has been unbroken | chosen. It was first rejected for its airtime, but [catching up](catching-up.md) needs the hellos anyway, and it adds 2 to 4 bytes |

## What the release got wrong

It trusted every stamp later than the mesh time at which a node was named. Five voters lost power half a minute before the rest, so time resumed
half a minute before a command's stamp. A gate was named before that stamp came round, and called a command of 3,600 s 8.2 s old. Ages were too small in 16 of 100 random fault runs.

Now the bound is the start of the view that names a boot. Such a view has dropped every source from before the cut, so all their stamps lie behind it.
Others inherit the bound with the time (7042efc, "Catch up before answering, and say how old the evidence is"). The simulator checks every age that it hands over.

Inheriting the bound also let a restarted gate date commands from before its own boot. That was built and was correct, and was taken out again: the manual
promised "unknown" there, and an application may take a known age for a sign that it is not reading the entry a second time.

## Stamps ahead of time

A new console's stamps start 2.3 s past its view's start, and further after several quick views.

| version | result |
| --- | --- |
| add a fixed 1.1 s | too small after any join |
| measure the lead when a node learns of a view (1.0.0) | too small at a node that learns late |
| date a whole run of head starts from the first view's start | too small in 0.3% of the fault search's seeds: views that a node missed, and power cuts that set time back past saved votes |
| a command waits until its stamp leads by a bounded amount, and the gauge subtracts the bound | held on 28,000 seeds, and the gauge needs no state (dfc88cb, "Bound how far a command's stamp leads mesh time, so that ages hold") |

## A suspend

`CLOCK_MONOTONIC` stands while a laptop sleeps. On waking the link seemed alive and its last turn recent, so a command of 21 s read as 1.2 s, and a new one expired at once.
`CLOCK_BOOTTIME` mends the link and [the dating of submissions](stopped-clock.md). That alone is not enough, since a turn that waited in the socket renews the link with the old time.
So the time is doubted until the second turn after any absence.

The first test of this passed on the old code too, because a fresh turn won the race with the request. It now holds the medium back while it asks.

The audit on ten machines found the same after a cut, where the node itself never stopped: the medium's first pulse revived the link before any turn had brought the time, and two reads in a million gave an
age 7 s too small. Silence from the medium now counts as an absence too.

## Recorded hellos

Any hello with trusted time used to count. So hellos recorded before a power cut, and played back after it, gave a node a trusted time that was hours old: it
said that it had caught up, and gave old commands small ages. The fault search found this, and for a while spared the case.

| option | why not, or why |
| --- | --- |
| trust only after the time has passed the last saved stamp | a recording of the last minute passes it too |
| a fresh nonce in each hello, answered within 2 s | also bounds a relay that delays, but each hop then needs a question and an answer, where a node can now answer what it heard before it had trust itself. Not built |
| the hello names the boots that it is for | chosen. It costs about one more hello for each restart, and the search judges every age again |

## The wait at the console

A command with targets carries its wait, in one byte. A broadcast does so only if [its age would otherwise be too small](bugs/broadcast-age-omits-waited.md).

## A frozen node and a restarted medium

See [bugs/new-medium-takes-stale-time.md](bugs/new-medium-takes-stale-time.md).
