# One scheduler

## The problem

A node had seven reasons to use another's slot. `coded_transport.cpp` listed them once to decide when to wake, and again to decide what to send, and the
two lists had to agree by hand. The four joined trials added claims, a pool and hails to both, and the file grew from 412 to 650 lines. Slots, live
coding, collections and repair could not be changed apart.

## Options

| option | why not, or why |
| --- | --- |
| a fixed order of senders | not built. Refill and live symbols must be weighed against each other in each slot, and a fixed order starves the last |
| one value scale for every frame | not built. A hello or a vote has no number of neighbours helped, so its value would be a priority under another name |
| **a bid: a priority, and a patience** | built. Symbols bid the neighbours that they help, other frames rank above or below, and a sender that has lost its patience goes first |

Patience replaced three counters: live traffic's one slot in two against urgent repair, its one in four against a brief refill, and refill's one in three or eight.
Whose slot it is became a question of its own (`mac/slot_access`), asked before any bid.

## What it changed

It was meant to change nothing but the code. The outside judge's p99 in seconds, seeds 1 to 3, with the joined trials' rules on both sides:

| case | two lists | bids |
| --- | --- | --- |
| `steady-1` | 7.9, 7.4, 7.5 | 7.6, 7.1, 7.5 |
| `steady-3` | 4.3, 3.8, 3.6 | 3.9, 3.4, 3.6 |
| `steady-10` | 1.97, 1.74, 2.04 | 2.01, 1.76, 2.17 |
| `churn`, catch-up | 4.7, 3.7, 4.0 | 5.1, 4.8, 4.8 |
| `quarter-restarts`, catch-up | 4.9, 3.5, 5.3 | 5.4, 3.8, 5.9 |
| incidents of seed 1, median | 5.9 (36 had ended) | 6.4 (all 40) |

Catch-up lost about half a second, perhaps because live traffic now gets one slot in four against urgent repair, where it had none. That was not traced:
[quicker-catch-up.md](quicker-catch-up.md) won it back.

## The renames

The transport's folders and some forty coined words were changed by one script, in one commit, so that the trials' patches could be run through the same script.
The records of `scenarios/demo` and `scenarios/small-faults`, frames included, were identical before and after. `held` kept its name, since it is also a plain
word in half the comments. The script mangled some prose ("turn round" became "turn collection"), which was mended by hand.
