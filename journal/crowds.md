# Crowds and posts

## The problem

Release 1.0.0 made idle nodes guests from 19 links on, and spread that verdict by hearsay. A scattered field of degree 20 then carried 13 to 19 commands a second. In a throwaway trial with a slot for
everyone and a table of 48 it carried 27 to 29. But a yard of 600 still has too few slots for that, and the trial never founded one.

## Where guests begin

| guests | geometric mean of p99, dense and crowded fields |
| --- | --- |
| from 32 neighbours | 5.5 s |
| **from 40** | 3.4 s |
| from 40, and guests count as neighbours in common | 4.1 s |
| only when the table overflows | 5.6 s |

## The yard of 600

Guests passed on each other's news in over 900 frames a second. Few of those could be read, so no table overflowed, and nobody knew that it stood in a crowd. Between 150 and 400 became forwarders.
A node that hears little but collisions while it settles now takes that for a crowd, and guests back off from noise as in Ethernet. The yard founds in about 22 s, with a p99 of 1.5 to 1.9 s (three seeds).

## A crowded strip

A crowd's lists are partial, so its members assumed that any two forwarders hear each other. In a strip that hid a gap in the backbone. They now assume it only beyond twelve forwarders.

What remained was one marginal link between two forwarders, with dozens of silent guests beside it. These are `crowded-strip`, seeds 1 to 16 (f542cb8, "Trial: brace a crowd's backbone, let guests answer, and stamp less at posts").

| option | geometric mean of p99 | worst |
| --- | --- | --- |
| join the backbone unless a third forwarder braces each link | 6.1 s | 36 s |
| and far more forwarders for cover | 4.2 s | 47 s |
| bracing, and guests answer any lack, seldom | 3.6 s | 8.3 s |
| bracing, and guests answer urgent lacks | 3.2 s | 6.8 s |
| **guests answer urgent lacks, with no bracing** | 2.6 s | 5.2 s |

With neither, 6 seeds of 17 took over 6 s, and the worst 55 s. On the fresh seeds 101 to 108, the chosen rule gives 2.4 to 6.8 s.

## Posts

| switched off | geometric mean of p99 at posts |
| --- | --- |
| nothing | 5.2 s |
| reserved slots | 36.4 s |
| the pool | 15.3 s |
| guarding a post's way out | 5.8 s |
| meetings kept for guests; parked consoles keeping silent neighbours | 5.2 s each |

Only the first two rules stayed. A console at a post is sure of under two frames a second, so its unsent fragments can hold up the order. Three cures were tried on 12 runs, in the same commit:

| option | geometric mean of p99 |
| --- | --- |
| none | 7.8 s |
| stamp only with nothing unsent; with at most one | 7.3 s; 7.4 s |
| a higher least weight in the pool | 8.1 s |
| new fragments before lost ones | 13.9 s |

None gained enough to keep. In throwaway trials, weighting links by the news that they bring, and repeating a console's fragments until echoed, were both worse.

## A pool by demand

Traces of peaks at posts of twelve showed three faults. The pool went by stamping rates, and a console stamps only as fast as it gets slots, so one that fell behind sank to a frame a second, and was dropped.
Its mixes named its unsent fragments, which left the whole mesh unable to solve. And when two took the same pooled slot, a generation's last fragment vanished without any rank showing it.

The rivals are in d104f33, "Trial: rival uses of a data frame's room, and of a post's slots". Figures are geometric means of p99 over the peaks of 9 to 11 incidents.

| change | without | with |
| --- | --- | --- |
| lots weighted by the demand that each frame tells | 15.5 s | 10.7 s |
| a fragment enters no mix before its own frame, and goes unmixed | 10.7 s | 10.2 s |
| it goes again unless echoed | 10.3 s | 7.9 s |
| both at moderate load too | 6.8 s | 6.3 s |
| consoles leave news of schedules to the relays; their hellos had taken up to a fifth of their slots | 7.2 s | 6.8 s |

[More room in frames](room-in-a-frame.md) came between the second row and the third. An echo only means something once fragments go unmixed, which is why it had failed before.

New fragments always before lost ones gave 25 s, and pooling two turns in three gave 36 s. Stamping just in time, weighting stamped fragments more, and the square root of demand changed nothing.
