# Each special rule, switched off

## The problem

The transport has 22,000 lines, and most of its rules were kept on one run of one seed. The guess was that many gain nothing, beginning with the 1,057 lines for hard places, and that 2,200 lines could go.

**The guess was wrong. Nearly every large rule gains on its own field, and about 420 lines went.**

## The method

One throwaway build of `b68dc9ea` had a switch for each of some 60 rules. Each pair is one drawn field with the rule on and off, and the two share a warm-up if the rule plays no part in it. Fields have 250 nodes unless said. A **peak** is 10 s of 30 commands a second.

The tables say by how many percent a figure rises **without** the rule, as a geometric mean with its 95% interval. The figure is delivery's p99 unless said, and "never" counts as 90 s. Lines include the rule's callers, roughly. There are some 70 comparisons, so three or four intervals mislead.

## Deleted

| rule | lines | its field | pairs | without it |
| --- | --- | --- | --- | --- |
| votes go to their leader alone (`vote_relay`) | 290 | three consoles die, at 3 a second | 16 | stall −5 ± 15, cost +5.5 ± 5.3 |
| | | the same at 10 | 16 | stall −5 ± 9, cost +0.4 ± 0.4 |
| a lone receipt goes by anypath hops | 70 | 3 targeted commands a second | 16 | −2 ± 4, cost −2.7 ± 2.1, confirmation +6 ± 3 |
| a second hush, a hush that widens, and one lifeline for a group | 57 | scattered `sinr`, 7 a second | 32 | −2 ± 8 |

Two of those did gain something. `vote_relay` saved about two frames a node for each death at a light load. The hops confirmed a command 0.2 s sooner, but at a cost where the budget is tightest. Each was a second forwarder beside the receipts'.

[The joint comparison](second-changes-together.md) has the deletions on fresh incidents, among the other changes. They were not compared there by themselves: that run ran out of time.

## Kept, largest first

| rule | lines | its field | pairs | without it |
| --- | --- | --- | --- | --- |
| the slot plan | 2,500 | a steady 30 a second | 16 | **+36 ± 22**, cost +7.6 ± 1.2 |
| its search for tight sets | | a peak on a scattered field | 24 | **+185 ± 24** |
| witnesses of a dead console | 430 | three consoles die, at 3 a second; at 10 | 16; 16 | stall **+55 ± 15; +72 ± 10** |
| lifelines | 420 | scattered `sinr`, 7 a second | 32 | **+66 ± 24** |
| naming one in advance | | its story | 8 | six seeds take 15 to 30 s, for 3 |
| consoles on hills follow | 40 | its story | 8 | all seeds fail |
| claimants agree on suppliers | 110 | a peak under three hills | 24 | **+138 ± 27** |
| a supplier's merit, and claims at posts | 60 | the same | 32 | +8 ± 8 |
| asks | 275 | 3 targeted commands a second | 16 | **+30 ± 6** |
| pockets | 230 | a peak on a scattered field | 24; 32 | +5 ± 13; 0 ± 10 |
| | | the same, after an eighth of the relays die | 16 | −10 ± 23 |
| | | two groups of ten and one bridge: a peak; 10 a second | 16; 16 | **+277 ± 39; +113 ± 84** |
| the saved schedule | 200 | a power cut | 16 | resumption **+20 ± 8**, cost **+44 ± 4** |
| its unheard links; its hails | 30 | the same | 16 | +4 ± 3; +4 ± 4 |
| booking | 190 | one node is jammed for 30 s | 16 | catch-up **+26 ± 6** |
| consoles borrow slots | 190 | a post at 10 a second | 16 | **+41 ± 10**, cost −4.5 ± 1.1 |
| for their clocks too | | a post: a peak; 10 a second | 16; 16 | **+11 ± 7; +8 ± 7** |
| the mix window | 170 | scattered `sinr`: 7 a second; with mixed sizes; 12 a second | 32; 16; 16 | −6 ± 9; −12 ± 12; +14 ± 28 |
| | | a strip of 600 under `sinr`, in two draws | 2 | **21.9 and 19.0 s, for 7.8 and 7.2** |
| hurried notices | 150 | a console dies in a quiet mesh: its story | 8 | five seeds stall for over 4 s, where none did. Above, the stall was +1 ± 13 and +4 ± 9 |
| a post's pool | 110 | a peak at a post of twelve | 16 | **+156 ± 10** |
| doors | 100 | a yard of 60 with a road | 24 | **+26 ± 20**, cost +6.5 ± 3.7 |
| stale lacks: standstill, the bonus, passing over | 60 | a steady 30 a second; a scattered peak | 16; 24 | **+21 ± 8; +7 ± 6** |
| a second generation in a mix | 60 | a scattered peak; a strip's; a steady 30 | 24; 15; 16 | −1 ± 6; about 0; +4 ± 11 |
| | | necks with consoles on both sides | 3 | goodput falls by 7 to 29% |
| absent forwarders | 55 | a quarter of the relays die | 16; 16 | +8 ± 12; +23 ± 24 |
| a starving node's suppliers, and hunger | 110 | scattered `sinr`, 7 a second | 32 | +6 ± 7 |
| meetings | 40 | a peak at a post | 16 | +14 ± 15, cost +1.1 ± 0.7 |
| sensed floods count as heard | 25 | 3 targeted commands a second | 16 | cost **+3.2 ± 1.9** |
| seizing a slot; the backbone as a listener | 30 | `weak-spur` | 48 | **+17 ± 13**; +10 ± 13 |
| guests answer | 12 | a crowded strip of 200 | 10 | +9 ± 13 |
| a dead end has one slot | 5 | `weak-spur` | 20 | cost **+4.4 ± 2.9** |

Those in plain type lean towards a gain without showing it. Each is small, and guards a tail that so few pairs cannot see.

## Wrong guesses

- **The mix window was deleted (`1342210d`), and brought back.** In 64 pairs on 250 nodes it gained nothing. But three of the five worst pairs of the joint comparison were large `sinr` fields, and its switch alone gave the whole loss of the worst. Probably a small field has too few generations open at once. **A small version of a field need not be that field.** The lifelines' deletion rests on 250 nodes too, and its story.
- **Pockets and the second generation were both deleted, and put back before they landed.** Each gained nothing in over 50 pairs on the field that its journal names. A unit test then showed a bridge with four clean slots for five, and a mesh too small for a plan took nearly four times as long. The second generation gains at necks. So a rule's own field is where its *reason* holds, and a scattered field with a plan has no pockets left.
- **Lifelines' three refinements seemed to matter,** since switching them off together with a fourth cost 16 ± 18. The fourth, naming a lifeline in advance, was all of it.

## What is left

These showed nothing, but only away from their own fields, or too late to delete them with care:

| rule | lines | tried on | without it | try it on |
| --- | --- | --- | --- | --- |
| `commit_point_news`, against a fixed value | 100 | 100 nodes, 4 a second | 0 ± 3 | loads that end, behind necks |
| other relays hurry watermarks | 45 | the same | +1 ± 3, **cost −4.9 ± 0.5** | 600 nodes at 10 a second |
| ties and unechoed floods | 30 | the same | +1 ± 2 | lines |
| refill in idle slots | 50 | one jammed node | catch-up +1 ± 3 | a group behind one link |

Crowds' guests, reserved slots, settling again and sharing a channel were not compared.
