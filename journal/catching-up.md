# Answering only after catching up

## The problem

A relay restored from the morning's copy, out of reach with two others, served a log of one entry where it had served two, with 200 and "Delivering". An emptied one served none.
A restored console said that an accepted ticket was unknown. No disk can show that it is the newest, so every boot must treat its own as old.

| option | why not, or why |
| --- | --- |
| wait some seconds, or for a neighbour that is not ahead | two old disks agree with each other |
| wait until a view names the boot | sound, and used for consoles and voters, but a view change for each relay's restart is far too dear |
| the boot sends a nonce, and waits to see it in the order | sound, but a power cut makes 600 of them |
| wait until the commit point passes the first mesh time heard | a restarted neighbour gives an old time, and a third an old commit point past it |
| the same, with time trusted only if it comes from a named boot | chosen: one bit in a hello |

The first three were weighed on paper. A throwaway model tried every interleaving of the last with a wiped reader, two relays, restarts, a power cut or a suspend, in up to 3.2 million states.
It broke without any one of four rules: only trusted time counts; trust starts again after a leap; the log must be delivered without a gap; and clocks start past saved messages.
The model assumed that a restart outlasts the lead of stamps over mesh time. The simulator, which checks the claim at every node, did not, so the lead is now added (1fcbd4c, "Catch up past the stamps that led mesh time at the boot").

## How long it takes

On an idle grid of 600 nodes with 12 consoles, seeds 101 to 104. An idle order moves only every 50 s, so a node asks for a pulse.

| | one relay restarts | after a power cut: the first 12 nodes, half, 99%, all |
| --- | --- | --- |
| as built | 5.0 to 8.9 s (31 restarts) | 4, 9 to 10, 9 to 10, 10 to 20 s |
| trust rides only on hellos that leave anyway | 4.5 to 7.7 s | 4, 8 to 9, 19 to 20, 19 to 20 s |

A node that gains trust late misses the first request's pulse and waits 10 s for the next. Passing trust on at once sent no more frames in the two minutes after the cut: 30,000 to 40,000, against 32,000 to 43,000.

## What is refused

Entries are final, so only an answer that depends on where the log ends can be wrong. Followers, reads of a range that is all there, and known tickets are served.
`emberline log` waits for up to 15 s rather than fail, which kept scripts that read a node just after its start working.

A report was answered before its write: a kill straight after the 200 lost 2 in 15, and a full disk lost all. It now waits for the sync.
