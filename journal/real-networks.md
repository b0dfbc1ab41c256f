# UDP on real networks

UDP had been tried only on loopback and among virtual machines. A modelled switch with the habits that others report of real ones showed four faults. No real switch or access point has been tried.
Release 2.0.0 fails all seven cases of `tests/e2e/test_networks.py`. The figures here are single runs, of five to seven processes.

## A switch forgets the group

The node joined again after 5 s of silence, but took its own echo for a neighbour. Of 70 commands, 36 to 38 were accepted.
Ignoring the echo is not enough: two units on one port hear each other, and at a slow-down of 64 the wait outlasted the switch's memory. So the node also joins every 30 real seconds. All 70 are accepted.

## An access point holds multicast

While a phone saves power, multicast waits up to 205 ms, where a link may hide 2. None of 20 commands was accepted.

| option | outcome |
| --- | --- |
| a slow-down of 16, or 64 | a median of 5.2 s, or 12 s, and it takes a new mesh |
| tell operators to list addresses | 0.2 s, but every new unit changes every unit's settings |
| always copy each frame to all hosts heard in the group | On paper: N times the traffic, also on Ethernet and on slow ad-hoc links that work today. |
| copy only while multicast is seen to be held | Chosen: 20 of 20, with a median of 0.1 s |

A copy that was sent after its original and arrives before it shows the holding, with no common clock. Where nothing is held, that probe costs a node one datagram a second at most. The two flags took spare bits of the age.
Only a node's own finding is announced, since hearsay would never end. A unit that saves power itself is not helped.

## One slow link

The alarm went by the median of all neighbours' frames, and ignored those over 283 ms late, as from a node that has just started. A unit 300 ms away raised none in three minutes.
Now a neighbour is named if five or more of its frames, of one boot and over 15 s, are all late. The whole run to that alarm takes 23 s. The far unit raises none: it takes its time from the late frames, and finds them timely.

## A name that has lapsed

Every name had to resolve at the start, and none was looked up again. Refusing names would have broken working settings. Asio's resolver has one thread, and waits for it at the end, so a few units that are off would delay all other names, and a stop.
So up to 16 threads of the node's own look them up every 10 s. The price: a mistyped name no longer stops the start, and is only logged.
