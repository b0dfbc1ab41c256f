# A zone answers in waves

## The problem

At three commands a second to zones of 49, 181 of 191 commands were never confirmed, and each cost 5.17 × N (`zones-3`, seed 1). Every member sent its own receipt at a random time, and each failed try recruited more holders. Slowing a node that has a queue (`90eefde4`) brought the cost to 1.99 with a price of 48 slots and 2.29 with 36, and confirmed hardly more. It landed with 32, which was not measured, and has since been replaced.

An earlier trial reached a gap of 2.8 s and 0.70 to 0.80 with a flooded speaking order for each zone and a sum of MACs. It took 9.3 s and cost 1.25 with units that need 2 to 4 s, and 38 s with strewn zones. The design here needs no plan, and does not depend on a zone's shape. [The manual](../docs/maintainers/receipts.md#crowds) has its rules.

## Results

`2399ac58`, on the fresh seeds 88401 to 88403, with 600 nodes. The gap runs from the last member's action to the confirmation. No run gave a wrong answer.

| scenario | gap, median | gap, p99 | cost | delivery, p99 | asked for |
| --- | --- | --- | --- | --- | --- |
| no receipts (`steady-3`) | | | 0.53 to 0.55 | 2.9 to 3.4 | |
| `zones-3` | 2.3 to 2.5 | 3.9, 4.5, 4.0 | 0.83 to 0.85 | 3.7 to 4.2 | 3 s, 0.75: **missed** |
| `blocks-3` | 2.2 to 2.8 | 4.0, 6.6, 4.9 | 0.83 to 0.87 | 3.4 to 4.8 | |
| `slow-zones-3` | 2.4 to 2.7 | 5.2, 6.8, 5.4 | 0.82 to 0.87 | 3.9 to 4.4 | 5 s, 0.85: **missed** |
| `few-gates-3` | 2.0 to 2.2 | 4.0, 4.6, 4.1 | 0.65 to 0.68 | 3.2 to 4.2 | |
| `strewn-3` | 2.7 to 3.1 | 4.3, 5.2, 5.0 | 0.95 to 1.06 | 3.8 to 5.3 | 10 s: met |
| `all-once` | 2.6 to 3.0 | 3.2, 3.3, 3.2 | 4.4 to 4.8 | 1.8 | 3 s: **missed** |
| `zones-10` | 12 | 23, 24, 24 | 0.57 to 0.60 | 2.1 to 2.3 | 30 s: met |
| `zones-25` | 12 | 22, **39**, 22 | 0.35 to 0.38 | 3.0 to 3.6 | 30 s: met on two |
| `all-3` | 13 | 23, 21, 22 | 1.14 to 1.34 | 4.9 to 5.9 | 30 s: met |
| `zones-restarts` | 2.6 to 2.9 | 7.0, 4.8, 7.0 | 1.06 to 1.18 | 5.4 to 6.5 | |
| `zones-burn` | 2.2 to 2.6 | 4.1, 5.2, 4.0 | 0.85 to 1.00 | **62**, 4.3, 4.0 | |
| `zones-sinr` | 6 to 11 | 27, never, never | 1.35 to 1.43 | 4.3 to 5.5 | |

All were confirmed, but for 1, 12 and 14 of some 180 under `sinr`. **Receipts still slow commands:** by 0.4 to 1.1 s at three a second, and by about 1.5 s at 25, where 0.5 was asked for. In the run with 62 s, two consoles stood in the burnt area, and one drove back into range about then. That is the likely cause, and was not traced further.

Lone receipts use the same forwarder. Against `f26db8a2`, `targeted-10` confirms as fast (4.5 to 4.7 s) and costs 0.005 more on all three seeds. In 21 short incidents the gap's p99 was much shorter in four (8.3 to 0.5, 23.5 to 9.0, 23.2 to 6.8, 10.1 to 3.8 s), and at most 0.4 s longer in the others.

## The floor, and where the time goes

A receipt takes 73 bits, so 20 fit a frame. Each member must send once, which is 35 frames where commands share them. A zone is about nine hops from its console, and three streams that merge on the way need about 25 more. That makes **60 frames, or 0.10 × N**. An own slot comes every 12, and the first of three next hops has one in about 5. So 15 hops take 0.7 s after the wave starts at 0.2 s.

| of one command to 49 | frames | | seconds |
| --- | --- | --- | --- |
| members' own | 36 | the wait for the first wave | 0.2 |
| handed on by others | 70 | turns, as planned | 0.8 |
| repeats | 33 | late slots and repeats, to the median gap | 1.3 |
| acknowledgements alone | 13 | from there to p99 | 1.6 to 2.2 |

So both are 2.5 times the floor or more. Nodes mostly wait: for an own slot, and 28 slots for each repeat. A command waits for the unluckiest of some 100 parcels. In traces the last ones had failed three to six times at a hop with one useful next hop, often the console itself. Each receipt is sent about 20 times where 9 would do, since a next hop that misses its rival's frame sends a copy.

## What was tried

Unless it says otherwise: seed 1, one run of 20 to 50 s. Luck moves the frames by about 10, and p99 by 0.7 s. *Model* means the real forwarders alone on a slotted medium, which plays in seconds ("Trial: receipt forwarders alone on a slotted medium", reverted).

| change | effect |
| --- | --- |
| any nearer node may take a repeat, as for lone receipts | a storm: cost 4.1, 63 of 67 unconfirmed |
| borrowed slots with carrier sense, not own ones | 263 unicasts against 197 to 221, and delivery 1 s slower. **My first guess, and wrong** |
| forwarders' lanes | 250 against 189 |
| one level for a whole parcel | a receipt that had lost its way dragged the others to level 1, and 2 to 5 of 54 commands were lost. Each has its own now |
| no turns | 210 against 192, and as fast |
| turns over 200 slots, not 90 | 186, and 0.7 s slower |
| carrying nothing overheard | 207 against 197 |
| preferring next hops that send anyway, or forwarders | nothing, or worse; deleted |
| only named nodes acknowledge (model) | 238 against 187 |
| no acknowledgement says "arrived" | 219 against 197 |
| unacknowledged receipts do not join the next frame (model) | 237 against 187 |
| acknowledging on taking a parcel, before sending it (model) | 2 to 10% fewer frames, and some losses; deleted |
| frames of any length, as a sum of MACs would give (model) | 200 to 220: **length is not what costs** |
| fewer than three next hops where routes give fewer (model) | 10% fewer frames, and p99 2 s longer |
| sensing the carrier in own slots | delivery 4.6 against 5.1 s; kept |
| waiting for floods, or for collections, to pass | gap p50 3.0 and 5.4 s, and delivery no faster |
| a stuck crowd borrows slots (model, `all-3`) | 25 of 49 unconfirmed, against none |
| the same timers in busy air, not three times as long | `zones-10`: 82 repeats a command against 9 |
| no pacing under overload | `zones-10`: gap 7.8 s, but delivery 3.6 s against 2.3, and 2.2 with no receipts |
| charging the budget for the waves | cost 0.79 to 0.82 against 0.81 to 0.90, and no slower. The refund stays because a longer load would run into debt, **which was not measured** |

Pacing first counted entries as a unit scanned them. A unit skips those that do not name it, so that never paced anything. It now reads back through the log, which also makes all members agree.

## Requests after a fire

With a tenth of the units burnt and three lone commands a second, no sheet was flooded. All the waste was requests for dead units, 0.099 a command at 1.05 × N each. One ration for all consoles brings that to 0.038, and the cost from 0.711 to 0.685. So it is halved, not ended. A receipt that is truly lost meanwhile can wait some minutes for its console's turn.

## Paired runs

The trials above were single runs. These are pairs on fresh fields of 400 nodes with twelve zones, for 30 s. They give the change in percent, with its 95% interval. So few commands make the gap's p99 its maximum.

A trace of every receipt showed the slowest ones waiting 84 slots for each repeat. Timers were tripled whenever collections were out of use, which at three commands a second was a seventh of the time. **Now the load alone decides,** at seven fragments a second.

| at 3 a second, against the old rule | pairs | gap, median | gap, p99 | cost |
| --- | --- | --- | --- | --- |
| **the load decides** | 32 | −8 ± 4 | −23 ± 8 | +0.8 ± 1.2 |
| the same at 6 a second | 16 | −26 ± 2 | −37 ± 15 | **+4.4 ± 0.6** |
| and a next hop stands down on its rival's carrier | 32 | 0 ± 4 | −16 ± 13 | −1.0 ± 1.6 |
| and that carrier puts off a repeat too | 32 | +10 ± 4 | +3 ± 23 | −2.7 ± 1.9 |
| and a first try names two next hops | 32 | +2 ± 4 | −15 ± 13 | −0.5 ± 2.0 |
| and any nearer node takes a third try | 32 | −9 ± 3 | −28 ± 12 | +1.1 ± 1.5 |
| and consoles' acknowledgements and late tries borrow slots | 32 | −6 ± 3 | −7 ± 22 | +2.8 ± 1.8 |
| and ranks 2 slots apart, repeats after 18, and turns over 45 | 32 | −25 ± 3 | −31 ± 13 | +6.7 ± 1.6 |
| those ranks and repeats, on 600 nodes | 16 | −18 ± 6 | −23 ± 12 | +5.3 ± 3.2 |

Delivery's p99 moved by 3% at most. **The carrier was the wrong guess:** it saves copies, but copies are also what gets a parcel past a bad hop. All rows after the second trade time for frames at about one rate, so none was kept, and no timer will meet both 3 s and 0.75. With no turns at all, delivery was 19 ± 16% slower.

**Slow units missed a wave by the time that saving takes.** One that acted just before 4 s answered at 7. Waves now start at 1.2 s, 4.2 s and so on. With the quicker timers on both sides, that took the gap from −11 ± 7 to −37 ± 7, in 16 pairs. It helps only units whose time is bounded by such a second. Any other may still wait 3 s for its wave.

## One forwarder

`vote_relay` and the lone receipts' hops are [deleted](rules-switched-off.md). Sheets stay. Answering a lone target's first request by unicast changed nothing, even with a fifth of the relays restarting (cost +0.2 ± 0.3, confirmation 0 ± 1, 16 pairs), and a second request comes a minute later. Sheets also carry reasons, a late starter's first index and what other consoles show of a unit, so plain receipts could not replace them.

## What to do next

1. **Copies are most of the frames:** 82% are first tries, and a receipt is still sent 24 times. Fewer would need next hops that hear each other better than 70%.
2. **Under `sinr` receipts circle.** In the one trace, a relay's two nearer neighbours were 500 m off, and heard it only in quiet air. Its later tries went to a further node, whose only way led back. After 16 s the receipts were dropped, and the console asks only after 25. Routes go by the links' quality in quiet air. The new rule gained nothing there (−8 ± 27).
3. Waves meet the next collection at the console. Keep them out of the hub's way, and delivery should lose less.
4. Teach `emberline swarm` to check that "done" is true: so far only `CrowdReceiptSearch` does, and it has no twins or swaps.
5. 600 processes with real gates were not run, and the census was not tried on this path.
