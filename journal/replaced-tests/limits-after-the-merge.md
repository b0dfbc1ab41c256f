# Limits that tripped once many changes on the air were merged

Each row missed on one of its eight seeds. No limit, seed, timing or workload has changed, but each row is **eased**: the miss is recorded, and only the seeds before it must keep the limit.
`tools/retrial.py` played 24 fresh seeds on the build before these changes (old) and on 4a3ddb0d (new).

| row | the miss | seeds kept | retrial from seed | old: misses, median, worst | new | verdict on the row |
| --- | --- | --- | --- | --- | --- | --- |
| `CatchUpStory.AQuarterOfTheFieldRefillsEmptyDisksWithLittleAirToSpare`, `stall_s` | seed 8: 2.058 for 2 | 7 | 768356 | 2, 0.737, 95.0 | 1, 0.737, 94.9 | luck, but see below |
| `OpenBug.NoRefillWithLittleAirToSpareStallsTheOrder`, `stall_s` | seed 30: 2.275 for 2 | 5 | the same, since it is the same plot | | | the same |
| `ConsoleStory.OneThatIsSilentForTenMinutes...`, `own_less_p99_s` | seed 7: 0.029 for 0 | 6 | 800220 | 0, -0.407, -0.144 | 0, -0.382, -0.114 | luck |
| `VerdictSeeds.AConsoleThatIsFetchingTheLog...`, `stalled` | seed 3: 1 for 0 | 2 | 805656 | 3, 0, 1 | 1, 0, 1 | luck |

## The refill's retrial did not pass

It ended with "Luck does not explain it", because the story itself fails on seed 768367, **in both builds**. The order stops at the wipe and has not resumed 95 s later, when the run ends: some 565 commands are never delivered. No answer is wrong.
So the merge did not bring it, and the 95 s are not recorded in the row, where they would excuse any stall.

The cause was not traced. A guess: the seed draws the voters, and the plot empties 22 of the 88 relays. An even draw puts five of nine voters among them on about one seed in 25, and that loss is a [known issue](../../docs/operators/known-issues.md#the-order-stops). Next, list the voters of that seed. If fewer than five are emptied, it is a bug of its own. [It was five.](../idle-slots.md#two-stalls-that-were-traced-and-not-changed)

## A second reading of f47dd667

Both of its rows pass with the figures of the merged build, and it changed no limit or seed.

- `LoadStory.TheLastCommandOfEachSpell...`: a new retrial from seed 319141 found luck again. Neither build missed. The medians were 3.24 and 3.16 s, and the worst 7.12 and 4.38 s.
- `AbsenceStory.ADeadConsole...`, `busy_stall_s`: its retrial was of another build than the one that landed, as [its page](leaks.md) says. A retrial of bd934f65 from seed 925694 found luck. Neither build missed. The medians were 1.51 and 1.50 s, and the worst 2.02 and 2.05 s.
- It also rewrote the miss of `quiet_stall_s`, which its message does not say. That is a tightening, from a median of 3.727 and a worst of 5.366 to 3.51 and 5.313. The merged build keeps that limit on all eight seeds.
