# Judging a late command in short turns

A command's rivals are all that were stamped since it was given, which may be the whole log. The walk back cost targets × entries × queue, in one turn of the radio's thread ([the bug](bugs/late-close-hangs-every-relay.md)).

| option | verdict |
| --- | --- |
| A relay judges only its own unit | Its readers would lose `superseded_at`, and a console would still hang. |
| Keep each target's walk, and slice it | Turns are short, but 256 targets read the log 256 times, and the gate waits for that. |
| Say `unknown` past some depth | It changes verdicts, and a late "close" would not be obeyed. |
| Save the standing with the entry | It changes the disk's format, and what a relay can tell grows as it refills. |
| One walk for a set of units, in slices, with the answer kept | Chosen. |

- **One walk.** A walk carries its open units, and reads each entry once. Lists of units are shared, so a quarrel over a zone holds one list.
- **One doubt is enough.** Once a unit is in doubt, another doubtful rival can change nothing, and is not judged. That removes the factor of the queue.
- **A zone is looked up once** for a run of its commands with no admin record between them.
- **Slices.** A call does 2,048 reads' work at most. The node goes on with up to 16 unfinished searches between other events, and wakes the readers. Readers of many entries share one such allowance for a turn. A prompt command always has enough.
- **A unit's wanted position** rests on up to 256 commands, each with a queue behind it. That search also goes on in later turns, and a row of the table waits 5 s for it.
- **Doubtful answers are kept too,** with a digest of what the node lacked: its gaps, its roster and its renewed verdicts. They are void once that changes. At first any gap counted, and the tester of the fix pointed out that a long refill would then void every search. So only those before the entry do.
- **The simulator sets no allowance,** since its turns take no time. So the stories' luck is unchanged.

The tester's relays took over 60 s and 165 MB. They now take under a second and 4 MB, with a cut and with an undated command.

`bench/turns.py` ends a log of a million commands to a zone with an undated one to 256 units, on a roster of 3,000. These are from one run at -O1, on a machine with twice as much work as cores. The turn is processor time.

| job | takes | longest turn | memory |
| --- | --- | --- | --- |
| a gate reads the late command | 22 s | 64 ms | 29 MB |
| a console does | 23 s | 61 ms | 34 MB |
| either reads it again | 0.0 s | 1 ms | the same |
| 1,000 entries of a queue of 300 | 3 to 4 s | 42 ms | the same |
| the table of units | 13 s | 43 ms | 36 MB |

With 100,000 entries, before a zone was looked up once and the table's search was sliced, the late command took 7 and 13 s, and the table had a turn of 127 ms.

**Cost.** A unit's reader waits for the walk, since its commands come in order. A sender hears of a late command's index only after it.
