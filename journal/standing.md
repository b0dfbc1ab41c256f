# Judging in the log which command holds

**Problem.** Three rounds of patches had not ended "open after close". A console guessed which of two commands was older, and wrote its guess into the log as marks. The fault search's new givers measure what was left. With the former rules, 27 of 300 seeds opened a gate after it had obeyed a later command. The givers' dated keys and the words' meaning were set as the daemon set them. Those rules promised little for routine commands and different consoles, and the count includes both.

Now each entry says when it was given, and [one function](../docs/maintainers/ordering.md#standing) of the log judges it at each target. The same 300 seeds have no such move.

## Where the result is kept

| option | why not, or what it costs |
| --- | --- |
| A note beside the entry, made as it joins the prefix, as for a condition | Not built. A zone's members and the roster's verdict are known only at reading. The note would also be lost to damage, and be missing past a gap, where a wiped console must judge its own command. |
| Read back to the command's start, entry by entry | Not built. At the peak that is 30 to 900 reads for each entry, at every reader. A command with no start would read the whole log. |
| **At reading, along keys that the log files by topic and unit** | Two keys of 8 bytes for a usual command with a topic, and none for any other. The index of retries already had the structure. |

An entry's fate can rest on its rivals', and so on back through a whole quarrel. So the search keeps its own stack, and the last few thousand answers. An hour of two givers in doubt is 40,000 entries deep.

Times for 20,000 commands at 28 a second, from a disk in memory, on a busy machine:

| targets | wait at the console | each entry, in order | the last one, with nothing remembered |
| --- | --- | --- | --- |
| 600 gates | up to 0.3 s | 1.5 µs | 13 µs |
| 600 gates | up to 30 s | 2.8 µs | 19 µs |
| one gate | up to 0.3 s | 7.7 µs | 192 µs |
| one gate | up to 30 s | 28 µs | 62 µs |

At first the judge never waited, since an entry that every log has lost would stop a gate's inbox for good. But the search showed a gate that read a command as `unknown` a moment before it had refilled the rival. Now the target's readers wait, until the log has moved on by 20 s.

Two more answers were wrong after damage. An export from a folder with damaged records had no keys, and called every entry standing. And a console that had said unknown never looked again.

## What changed from the design

- **A topic travels as its word,** and not as a code of 16 bits. No reader needs a table, and no two topics clash. `gate`, `siren` and `message` take 2 to 6 bits. 200 bytes with `valve`, a name and an expiry still fit a frame.
- **A command that can supersede keeps its giver.** The design left the giver out wherever it cost a frame. The search found a "close" of 200 bytes that had waited through a restart, lost its giver, and was superseded by the same giver's older "open". Now a command with a topic takes a second frame from about 208 bytes.
- **A try of the same command is no rival.** The rule ignores proofs, and the judge of repeats does not. So a revoked console's try stood, its retry at another console applied, and the first superseded the second. Nothing moved. The first cure made the earlier try a rival until the log had judged the later one. A console then told its sender "overtaken", and never took that back. Until then the answer must be unknown.
- **A span does not simply replace the wait** when a command is dated against a unit's installation. The first attempt looked the start up among the folder's clocks. Two stories of a leap then called an older command new. The start must be compared with the clock that made the entry's stamp.

## The former judge

Stored logs keep their verdicts, so the reader of marks stays, in `former_verdicts.cpp`. Its writers are gone, and with them the way to make test entries. So the last release drew and judged twelve logs with every kind of mark, and a test replays those 542 entries. 101 of them are voided and 9 overridden. A mesh that release had used is kept too, with its gates' files.

The marks of an old countermand still void a new try of the command that they name. That needs no code, and errs to the side that the sender had asked for.

## What the search notices

Each rule was removed in turn, and 150 seeds were played with `--trait givers`. These are the `search-` rules of `tools/command_rules.toml`.

| removed | first seen by |
| --- | --- |
| only the first try counts | an entry counts twice |
| all tries have one deadline | an expired command is called live |
| a span's start, its end, or the break | two spans contradict true time |
| spans say which is later; doubt loses; a routine command supersedes | an entry undoes a later one |
| the count; the urgent one's right of way; only what stands supersedes | an entry has lost to nothing later |
| an urgent command outstays an older one | it expires while that is queued |
| the loser is told | a receipt differs from the log |
| the topic travels | at first nothing, since the check took the topic from the entry |

The search does not reach the daemon's own dating of a request, the bridge or `--pass-to`. Its gates have one topic and no start times.

## How much has been searched

About 9,000 fresh seeds ran after the change, on successive builds: 2,800 with givers alone, 3,000 with givers and chosen traits, and the rest with drawn traits. The aim of 20,000 on one build is still open. They found the faults above, and these, which are not the judge's:

| seed, with its traits | what it showed |
| --- | --- |
| 3200000560, `givers clock_steps ip_links` | Two spans 19 ticks apart were in the wrong order, of commands 0.07 s apart. |
| 3100000646, drawn | Under a rival slot plan, three queues took over 180 s to drain. |
| 3730000103, `givers revocations` | A node had all three orders, and kept key 0. |

With [the mends](commands-on-trial.md), 4,671 more ran, all with givers. That makes about 13,700.

| build | seeds | other traits | failed |
| --- | --- | --- | --- |
| `57630db8`, shortly before its last rebase | 3,300 | none | 1 |
| the same | 200 | `roster_changes` | 0 |
| `57630db8` | 400, 400 and 371 | `clock_steps`; `revocations`; `go_on` | 0 |

- **4102002684** fails on the build before the mends too, and no answer is wrong. Four voters are wiped while a fifth restarts, and the order never resumes. That seems past what the guarantees allow, so the search's budget of voters may be too generous. It was [traced later](last-wrong-answers.md#what-had-not-been-traced).
- **3730000103** is a known issue, with its test in `SeatStory`. `revoke` leaves one voter, which has just had a twin. It remembers that for 150 s or more, and answers no roll call meanwhile.
- **3100000646** no longer fails. On eight runs with different luck it recovered in 16 to 32 s. Its plot has a made-up slot plan, which is a known issue too.
