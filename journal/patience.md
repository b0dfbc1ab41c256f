# How long to wait for a console

A dead console must be dropped within seconds, and a live one never, on a mesh whose delays run from a tenth of a second to ten. Figures are from the simulator with 600
nodes, one seed each, while the transport was still changing. They compare designs, and are not today's results.

| rule | what happened |
| --- | --- |
| twice the longest recent wait for a clock to pass a parcel, within 1.2 to 6 s (commit dadc42d) | `console-dies` stalled 7.7 s. Clocks took up to 2.2 s, so voters waited 5 s. After `blackout` the cap was too low, and one forced end dropped 8 live consoles of 12 |
| the same for the gap between two marks of one source, with the first rule kept but allowed 20 s (f566109) | gaps peaked at 0.9 s where waits peaked at 1.3 s, and at 0.45 s against 0.65 s under heavier load |
| that, with central voters and the most central leading (5e074ec) | `console-dies` stalled 3.2 s, part of the gain being the transport's |
| assume a slow mesh until 100 waits have been measured | never committed: it put a death soon after boot over 5 s in the stories. Only the first view after a power cut now gets extra time |

A fixed timeout was not tried, since measured waits differed tenfold between scenarios.

## Mistakes

- **The leader judged alone.** Storms found a livelock: a leader with a long measured patience ended view after view without dropping the deaf console that the others had
  frozen for. Promises now name the laggards, and the leader drops those that most accusers name, if it is waiting for them too.
- **Waits that ended with the last parcel were not measured,** so an idle mesh learnt nothing. A story written for the previous fix showed it, by passing without that fix.
- **Many waiting parcels were taken for a busy mesh.** They also pile up behind the first of a burst, and four live consoles were dropped 3.8 s into a load. Busy now means that they were
  waiting when the frontier last moved.
- **One of eleven dead consoles was missed,** which cost a second forced end (`eleven-die`: 5.2 s). The leader now waits up to 0.8 s for any source that is unusually silent (one forced end, 3.4 s).
- **Restarted voters all opened their own ballot,** and after `blackout` eight voters promised 24 times. Speaking in turn, with the first to speak highest, took 11.

The wait for a source's parcels, 4 s at least, is the slowest of the three. It cannot be much shorter, since in overload parcels trail their marks by seconds.

## Consoles that fail in part

Found by playing the fault stories on other seeds, and by the fault search.

- **A flapping console taught the voters patience.** Once it came back just before it was dropped, its 4 s outage became the longest
  recent wait, and it then stalled the rest for 4.4 s at every flap (one seed in four). Such lone waits are no longer learnt in a quiet mesh, and 12 seeds
  of 12 pass. A busy mesh still learns them, since there they cannot be told from overload.
- **A deaf console went on stamping,** and could not mend its lost frames, so the 4 s wait for parcels applied: stalls of 5.7 and 7.4 s in four seeds. It now
  stops 1.5 s after a stamp that no frame follows. One seed in nine still takes 5.6 s, after a forced end that dropped nobody.
- **A console with a long queue was dropped for ever,** in 5 of 10,000 small seeds. It stamped 80 parcels at each admission, and they did not arrive in time.
  Starting with four after repeated drops ends all five.
- **A dead leader cost 6 s,** as two crossings, because failing consoles had tripled the measured crossing. It now costs 2 s.

## Near the load at which rounds begin

`console-dies` runs at about 6 commands a second, and stalled for up to 6.2 s. In those runs the voters allowed for a whole round, 4.6 s, although the other
consoles' clocks had come within 2 s. Of some 11,000 waits over 1.5 s for a live console's clock, there and at 3 a second, 7 went on for more than 2 s after three quarters
of the consoles had passed the same parcel. So that part of the wait got a limit of its own.

| least limit, and in rounds | longest stall of seeds 401 to 408 | a voter froze for a live console, in 8 runs at 1 and 3 a second |
| --- | --- | --- |
| none | 5.7 s, after a separate change had steadied the switch to rounds | not counted |
| 2 s, 2.6 s | 5.1 s | 1 run |
| 2.4 s, 3 s (chosen) | 4.4 s | 1 run |

The lower limit gained about 0.2 s in the median run, and is the likelier to drop a live console. The longest stalls come when the dead console's last mark arrives seconds late, and restarts the wait.
