# Nodes that nobody hears

## The problem

After [the first cures](bad-draws.md), 15 of 80 seeds of `weak-spur` still took over 6 s. The guess was again that slots come from a map that nothing corrects.
Two attempts to report each slot's arrivals had gained nothing ([one](weak-links.md#slots), [two](bad-draws.md)). So bad runs were traced before a third, and it was never built.
Mostly the listeners got frames enough. Instead, somebody that the order needed could not be heard.

| what the traces showed | cure |
| --- | --- |
| The hub of a star took up to twelve slots to serve its dead ends, and several of those shared each slot that was left. Voters and a console among them were mute | A dead end owns one slot, and its link counts as a neck. This deleted an exception |
| A console's three slots all collided, and only a node that needs one slot could take a neighbour's | Any forwarder, voter or console can |
| A relay lacked one row for 14 s. It sent only data frames, whose short label its one neighbour could not open | A starving node says hello in meetings, which are now held at any load |
| A console's clock stood still for 3.5 s, and the voters began to drop it | So does a console, once the order has stood for a second |
| A new view took 4 to 9 s to cross one link that loses half, and the consoles beyond were dropped | The decision is resent whenever a neighbour is heard in the view before, ever less often as the view ages |
| A console that was the only path on a line kept three slots, since it had not taken the role | With under four neighbours it has no such limit. On six seeds of `tests/sim/kept_plots/long-queue`, the 200th command was accepted 25 s sooner in the mean |

## What each gains

Runs of `weak-spur` whose p99 is over 6 s. Each group starts from one build, and other parts changed a little within the second. Counts this small are rough.

| option | over 6 s |
| --- | --- |
| none | 15 of 80 |
| starving nodes in meetings | 11 of 80 |
| and every try of anti-entropy resends the decision; not kept | 16 of 80 |
| and consoles take a neighbour's slot | 13 of 80 |
| and **a dead end has one slot, as a neck**; as a milder neck | 1 of 80; 3 of 80 |
| | |
| the kept rules so far, on a later build | 9 of 120 |
| and the decision is resent by the view's age | 7 of 160 |
| and a changed schedule is repeated until a neighbour echoes it; not kept | 11 of 160 |
| the decision's resends, and **stalled consoles in meetings** | 2 of 120 |
| and stalled voters, by chance; not kept | 4 of 120 |

The fresh seeds 201 to 208 take 2.2 to 2.8 s, and one 5.6 s. That includes gains from [the budget](budget.md).

A hill that all hear but that hears few was greeted by everyone, after each of its hellos. Once it attended meetings that was a storm, so it is now greeted after one in four.

## A second mesh

Two meshes of 16 stand on one spot, at 2 and 10 commands a second. The busy one fills three quarters of the air. Both cycles are equally long, so the same slots of the quiet one's console meet
its frames for ever. A frame that the carrier kept back was also believed heard, and never sent again.

| option | quiet mesh's longest wait, geometric mean | runs over 8 s, in either mesh |
| --- | --- | --- |
| carrier sense alone | 5.3 s | 6 of 24 |
| a lower price for frames | 9.7 s | 11 of 24 |
| a frame that was kept back goes again | 3.4 s | 5 of 48 |
| and at once, in a random slot | 5.3 s | 5 of 24 |
| relays leave a quarter of their slots free, in blocks | 3.6 s | 3 of 48 |
| **that, and the frame goes again** | 2.5 s | 0 of 48 |
| the same, and consoles yield too | 2.8 s | 1 of 48 |
| all leave half | 3.1 s | 17 of 24: the busy mesh cannot carry its load |

The rows with 48 runs also take any frame under another key as a sign of sharing. Sending more made it worse each time. As shipped, the share follows the air that a mesh uses, and 1 or 2 runs in 48 pass 8 s (14 s at worst).
With a process for each node, the longest wait was 1.5 and 3.0 s in two runs, against 0.7 s alone.
