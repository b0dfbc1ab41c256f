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

What remained was one marginal link between two forwarders, with dozens of silent guests beside it. On `crowded-strip`, seeds 1 to 16 :


## Posts

| switched off | geometric mean of p99 at posts |
| --- | --- |
| nothing | 5.2 s |
| reserved slots | 36.4 s |
| the pool | 15.3 s |
| guarding a post's way out | 5.8 s |
| meetings kept for guests; parked consoles keeping silent neighbours | 5.2 s each |

Only the first two rules stayed. In throwaway trials, weighting links by the news that they bring, and repeating a console's fragments until echoed, were both worse.
