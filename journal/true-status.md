# A status that is true

## The problem

"Delivering" meant only that nothing was known to wait. In an idle mesh nothing waits, so a console that was cut off stayed green for 29 to 56 s, an unheard one for minutes,
and three nodes cut off together for good. The idle target is 0.1 frames a node a second, and one pulse through the order costs two or three frames a node.

## Evidence that costs nothing

The commit point's stamp is a time at which every source and most voters were alive, so its distance from mesh time is the age of the evidence. With a pulse every 50 s, the oldest evidence
at any of 600 idle nodes was 52 s, and the limit is 100 s. That serves relays. The count of spare voters gets an age of its own, from each voter's `held`.

## Consoles need 15 s

| option | frames a node a second | notices |
| --- | --- | --- |
| a pulse every 10 s | about 0.2, by arithmetic | everything |
| a round trip to the nearest voter | about 0.02, by arithmetic | all but a part that holds a voter |
| only listen | 0 | not being unheard; and 15 s of silence is normal, since relays say hello every 36 s |
| a hello names neighbours to answer, and wants four voices | 0.017 to 0.057 | a cut with up to three neighbours |
| a hello asks neighbours by lot, and wants one voice | the same as the next, within the noise of ten seeds | a cut alone |
| **by lot, and wants three voices** | 0.003 | a cut with up to two neighbours |

The named probes were a throwaway trial, on `idle` with seeds 7101 to 7103. A moving console named nodes that it had left behind, and those that remained answered in one slot and collided. It then took itself for
an island, and stamped ten needless pulses in one run. Asking by lot reaches whoever is near now, and the answers are spread over 0.3 s. It stamped none.

The probes as built, on seeds 101 to 120 (ee265e8, "Call no announced wait a pause"):

| | with probes | without |
| --- | --- | --- |
| `idle`, frames a node a second: mean; worst | 0.093; 0.114 | 0.090; 0.115 |
| `steady-1`, cost: mean; worst | 0.546; 0.624 | 0.541; 0.580 |

Runs differ by more than the probes add. Counted alone, on the three earlier seeds, they were about 2,400 more hellos a run, or 0.006 frames a node a second.

No console or relay gave a false cut or alarm in one run each of `idle`, `steady-1`, `sinr-5` and `steady-30`, with every status read once a second.

A console that is cut off with more than two others still learns it only from its next pulse. To do better, a frame must cross every possible cut every few seconds, which is the first row.

## Wrong guesses

- **Any move of the commit point shows that a source is heard now.** It creeps on for many seconds with old clocks that ride on hellos, so a muted console stayed green. The stamp dates the evidence, not the move.
- **Then the stamp alone will do.** At one command a second it trails by 5 to 8 s, so consoles probed, and the cost rose from 0.577 to 0.595 (seeds 101 to 110). While messages are ordered and more wait, the order itself is the probe.
- **The number of voices to expect can follow what is heard.** An island then lowered its own standard within one round. Only evidence from the order may lower it.
- **Three seconds without progress is a pause.** At one command a second the transport waits longer on purpose, and a sound mesh said "Paused" 31% of the time. With its announced wait added, never.

## Foreign frames

One frame with other version bits raised an alarm for good, and anyone can send one. It now counts only if it opens under the mesh's key.
Rejected frames alone do not show another network, since short labels from this mesh's own strangers fail too. A full label that fails does, so the alarm needs both: two of those, and rejects in a twentieth of the slots.
