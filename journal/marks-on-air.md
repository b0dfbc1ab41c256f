# Marks on air: exact, in the room that is left

## The problem

A full frame leaves about 27 bytes for the marks of 12 to 32 sources and nine voters, after the label, tag, report
and recipe. Whole, they take about 150. And a shortened number must never be expanded wrongly, however old the
frame or far behind its hearer.

## Options

| form of a source's count | bits | why not |
| --- | --- | --- |
| modulo 64 | 6 | wrong once a hearer is more than 32 parcels behind, which is usual in overload |
| modulo 256, refused when the hearer is far behind | 8 | safe, but twelve of them take half the room |
| modulo 16, with a checksum of the true counts | 4 | two errors can cancel |
| **the parcels since a base stamp** | 2 to 6 | chosen |

These were compared on paper; only the last was built. The hearer adds its own exact count at the base. If it cannot
count that far yet, it skips the mark, so nothing is ever guessed. Frames without a symbol have room, and send
whole counts.

A relay does not need the marks at all, only the proof that they give. So each report carries a *tally*: the number
of parcels in the whole order up to a stamp. Whoever has that many holds through it. That is how stability is passed
on "only with the marks that back it", in about three bytes.

Parcels carry no sequence number either. A source's stamps rise, so counting its parcels against a mark proves that
none is missing.

## Measured

At 10 a second, 215 to 250 bits were left for marks, and source clocks were 45 to 60 slots old on average where
they were heard. At 30 a second, 165 bits were left and the age was the same, so taking turns costs nothing that we
could see. In an idle mesh it did: old clocks are long, and they crowded out the spare voters' marks until those
were given priority.
