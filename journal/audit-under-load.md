# The audit on a busy machine

**Problem.** `tests/audit/test_small_run.py` failed once in a full run with the sanitized program, and had passed before. Only "Playing seed 1" was kept of its output. So the cause of that failure is not known, and this page lists all that could be found.

**Method.** Seed 1 was played again and again on one to six cores of a machine at a load of 70 to 220, and every record was kept. Some runs were stopped whole, or only their clients were, for 0.5 to 25 s at a time. In others a preloaded library made each sync take up to 100 ms, and held all syncs for as long as those stops.

**The failure did not come back by itself.** The unchanged audit passed 33 runs of 34. Its margins told more than its verdicts: the least number of cases of each promise, and the time of each stage.

## The harness

| cause | evidence | change |
| --- | --- | --- |
| The clients starve. Linux shares a busy machine out by session, and each node has its own. So one node weighs as much as the whole test suite, clients included. | Two runs that shared one core, and met stalls, both used up their 626 s, at a request a second, while mesh time ran on at 3.5 times real time. Their threads had waited over 6,000 s for a core, and run for 40. | The tests give the run a session too. |
| `revoke` always had 10 s, and each try calls a new census. That takes mesh time. | Sanitized runs needed up to 11 tries, and about 32 on a slow disk. Of those, up to 13 asked for a longer `--timeout`. | It is doubled when the tool asks. The slow disk then took 11 tries. |
| The sensors waited 400 s of mesh time for an event that was lost with a console's disk, which the judge excuses. | One run spent 110 real seconds there. | They wait only for what the judge demands. |
| A refusal and a superseded command came about only by timing. | Three runs of 31 had a single refusal. A starved run had no supersession. | A run that lacks one, or a full disk, is given it in the healed mesh. Four runs of 69 took the refusal. |
| Another test could take the port of a killed medium. | From reading only. | Each run has its own loopback address. |
| A last read of the log that broke off counted as a short log. | From reading only. | It is asked for again. |

The slowest run of the unchanged audit took 621 of its 626 s.

The first scene for a supersession sent twelve commands one after another, and took up to 14 rounds to build a queue. Twelve long ones at once take one or two.

## The judge

Each of these blamed a true answer. **The second and third need no load at all.**

| promise | seen | what had happened | the rule now |
| --- | --- | --- | --- |
| the table of units is true | once, on a slow disk | A receipt's state and a census's battery had the same age by chance. The judge took them for one report. | What the old rule rejects passes only if the record's mesh times allow both ages. |
| proofs reach their targets | once | A broadcast of 117 bytes shared a frame, and so its signature, with one of 5. The judge knew no `in_pack`. | It must be authenticated, if the log has that signature. |
| one order | once, sanitized | A new unit read a retry as `unknown`, since the first try had a MAC for the old unit. [That is meant](../docs/maintainers/revocation.md). | Only that unit may, and only for such a try. |
| the drill's "a command loses only to one that may be later" | in both sanitized drills with held syncs | A request waited 6 s. Its console must count that at the medium's top speed, so its span reached an urgent command of the scene before. | An earlier scene counts only if the recorded wait can reach it. |

## One wrong answer

Reading the code for the `unknown` retry showed that it counts as a command for later conditions. So a condition read `overridden` at the new unit, and `applies` at every other node. No run showed this, but a unit test did. It now reads `unknown`. The audit would not excuse that either, but seed 1 seldom has a condition so late.

## Afterwards

| runs | passed | of them sanitized |
| --- | --- | --- |
| the audit, with the harness mended | 57 of 59. The two are the second and third gap, and their records pass now | 14 |
| the audit, with the judge mended too, and no stalls | 43 of 43 | 7 |
| the drill, with its planted faults | 13 of 13 | 3, with held syncs |

Three of the judge's gaps showed once each, in about 160 runs. So more are likely, perhaps in one or two runs of a hundred. A failed run now names its promise in its first line.

## Wrong guesses

- **Memory.** A sanitized node holds 230 MB at its boot, and up to 640 MB under the audit. But the soak's many nodes stay near 210 MB, and the kernel had killed nothing here. The full run's peak was not measured. Linking with `-no-pie` saves 136 MB and half the time of a boot, and was not adopted.
- **Fewer cores.** One run alone on one core keeps three times real time, as lockstep then wakes nobody elsewhere.
- **Stalls.** Stops of up to 25 s broke no promise of the audit.

**Still so:** the audit's patience is real time, and its work is mesh time. It needs about 200 s of that, so it fails if mesh time runs at under a third of real time throughout. Syncs of 50 ms give about half.
