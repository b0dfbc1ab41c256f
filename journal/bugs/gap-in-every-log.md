# A gap in every log can last for good (open)

A known issue of the developers' own. It takes cards that lose writes which they had confirmed, at every relay, while the consoles have leapt over those entries. [Salvage](../salvage.md) then rebuilds the gap from the messages that the consoles kept.

Two cases are left.

- **The console that has the only copy never returns.** No running unit has the command, so nothing can deliver it, and going on would skip a command that some gate may have obeyed. After two minutes the status says to switch every console on. A successor mesh ends the pause.
- **The cards lost more than the 1,024 messages that a console keeps,** which is over half a minute at the peak rate. The hash at the gap's end proves only the whole, so one missing message leaves all of the gap.

For the second, three cures were thought through, and none was built:

| cure | why not |
| --- | --- |
| Keep every skipped message | A console that refills a long log keeps them for hours, in records that each start reads. The notices that carry them are bounded too. |
| Stamp nothing while 1,024 are kept | A replaced console could then send nothing until its refill ends, to guard against a far rarer fault. |
| A higher cap | It only moves the limit. |

Test, expected to fail: `GapInEveryLog.ClosesHoweverManyCommandsTheCardsLost`.
