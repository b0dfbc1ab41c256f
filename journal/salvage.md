# Rebuilding a gap that is in every log

## The problem

[Testimony](old-disks.md) restores what the relays' cards lose in a power cut, because each message is on its source's disk first. But a console that leapt by a checkpoint discarded its own messages,
trusting the relays to refill its log. If the power failed before they had, the relays came back without those seconds and adopted the console's checkpoint. Every log then had the same gap, no voter voted,
and accepted commands were gone.

The storm of lost seconds never showed it, since it held its power cut back until no console had a gap. A story did: two consoles restart under load on 16 nodes, and the power fails 30 to 300 ms after the first leap.
14 of 27 such runs stopped for good, and none of 9 with the cut a second later.

## The options

| option | outcome |
| --- | --- |
| Voters refuse a checkpoint that leaves a gap | Not built. Checkpoints are how a longer log reaches them before they decide, so this trades a stop for a fork. |
| A console never leaps over its own messages | Not built. Once the transports have let go of the others' messages, it could never catch up. |
| Consoles keep what they skip, and the gap is rebuilt from that | Chosen. It touches no rule of voting, and the hash at the gap's end decides, so a mistake in it can only fail to help. |

| throwaway trial | stops without salvage | with it |
| --- | --- | --- |
| the story above, on whole nodes | 14 of 36 | 0 of 36 |
| the storm with consoles that leap often and refill slowly, seeds 1 to 1,000 | 40 | 0 |
| the same, seeds 1,001 to 17,000, in which 1,091 cuts left an entry in no log | not run | 0 |
| the fault search with lost seconds, altered to restart all consoles just before the cut, seeds 1 to 500 | 7 | 0 |

## Choices within it

- **Void messages are left out by the keeper.** A search over which messages to drop would grow exponentially with the number of dropped sources. The checkpoint already names each console's last command, which settles it.
- **Entries past a gap are not posted.** After refill all logs share one prefix. The node whose gap ends first can rebuild it from skipped messages alone, since a console that held one of those entries would have a gap that ends sooner.
  Refill then carries what lies behind, and the next gap is rebuilt in the same way.
- **It waits 30 s.** Gaps are common and nearly always refilled, and a flood for each would cost far more than the refill. The price is a pause of that length in a rare case.
- **The kept messages cost no write of their own.** They are saved with the leap, and erased with whatever is written next.

## What is left

A console that is cut off for 30 s with a gap posts its kept messages in vain; nodes that deliver refuse them. A command whose only copy is on a console that never returns still [leaves a gap for good](bugs/gap-in-every-log.md).
