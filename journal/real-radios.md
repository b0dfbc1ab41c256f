# Real radios

## The problem

A node could speak only to the simulated medium. No modem on sale has what the protocol assumes: 250 kbit/s, timed sends, timestamps and carrier sense.
What can be bought speaks KISS at 1 to 40 kbit/s, or IP. No hardware was at hand.

## One clock that runs slower

| option | verdict |
| --- | --- |
| a bit rate in the core | about 170 durations are constants, tuned against each other. Not built |
| a second MAC, without slots | a second transport to tune and to search for faults. Not built |
| **the node's clock runs K times slower, with K in the bundle** | scales them all, and the simulator's results carry over, but for carrier sense and signal strength |

People's times must stay real. Converting them in the daemon was the plan, but an entry carries its wait and its expiry in whole seconds, under its hash. At K = 32
those would have come in steps of 32 s. So the core knows K, and uses it in three places: the console's queue, an entry's age, and the status.
The margin on every age still grows with K, which the manual says.

## Timers

A throwaway trial found that a node woken over 60 µs late sends nothing, and Linux's timer slack alone is 50 µs. So the port tells the node its deadline
rather than the time, as long as the modem can still use the frame; after a longer stall it tells the truth, and the slots between are lost. Due timers run before
any other event, which would otherwise carry the clock past them.

## Lateness

Nodes follow the clock that is furthest ahead. So the two errors in a frame's start are not alike: a late one is harmless up to a cliff, and an early one pushes
mesh time on for ever. Every estimate therefore errs late. KISS counts no bit stuffing, and no time on the line unless `--baud` is given, since USB modems ignore the speed.

Five nodes behind modelled KISS modems, at K = 4, with a delay that they were not told of; one run each:

| hidden delay | lateness at the leader | accepted, median | alarm |
| --- | --- | --- | --- |
| none | 2 ms | 0.73 s | none |
| 8 ms | 18 ms | 0.73 s | too late |
| 12 ms, or 16 | 27 ms, or 38 | not founded in 200 s | too late |
| none, but told half the true bit rate | -10 to 12 ms | 2.0 s, and 28% of frames refused | early; too slow |

The port cannot measure lateness, since short frames start late on purpose. The link layer does, and it counts hellos that are refused as old: past the cliff nothing else opens.
It gives the median of 15, so that a neighbour that has just started raises no alarm.

A UDP datagram says how long ago its frame began, and the receiver adds the time that it waited in the kernel. Only the network's own delay stays hidden, and a busy host
costs nothing: at K = 1 on a machine with 30 runnable tasks for 32 cores, none of 5,028 frames was refused. The gain of that field was not measured by itself.

## Runs

Commands had 200 bytes and came from one console at a time. Each run ended with one hash at every node.

| link | nodes | K | founded | accepted, median and worst | a burst | faults |
| --- | --- | --- | --- | --- | --- | --- |
| multicast on loopback | 5 | 1 | 3.4 s | 0.18, 0.28 s | 31 a second | none |
| unicast, nine busy virtual machines | 9 | 1 | 3.8 s | 0.29, 0.65 s | | two killed and restarted |
| the same | 9 | 4 | 13 s | 1.2, 2.6 s | | the same |
| modelled LoRa, 21,875 bit/s, 115,200 baud | 5 | 16 | 54 s | 3.0, 5.5 s | 1.3 | none |
| Dire Wolf 1.6, 9,600 bit/s | 3 | 32 | 105 s | 4.5 to 6.4, 9.2 s | | a node and its modem killed and restarted |
| the same | 6 | 32 | 106 s | 6.7 to 10.2, 17.6 s | 0.47 | the same |

`bench/direwolf.py` repeats the last two, in which 3 and 4% of the busy air was collisions. The machines' network had neither multicast nor broadcast, so those were tried only on loopback; it is why `udp:` takes a list of hosts.
Their leader saw frames 2.6 ms late at K = 1, half way to the cliff.

## The unit

The unit's program is the whole one less the tools, and hands a tool's subcommand to the whole one if that is installed. A second name, `emberline-node`, would have
broken every documented command. Stripped, it is 3.8 MB against 5.6, and needs neither toml++ nor GeographicLib.

Debian 12's `libisal2` has text relocations on arm64, so `MemoryDenyWriteExecute` is off there, and only there. Dropping ISA-L on that processor would have meant a second field arithmetic.

Under QEMU, the core's 402 tests and the store's 17 passed on both arm64 and armhf. An armhf node, an arm64 one and an amd64 one also kept one order over UDP through a kill.
The service was never started by systemd on such a board.
