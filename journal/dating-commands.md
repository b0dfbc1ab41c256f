# Dating a command in the order's time

## The problem

Three rounds of patches had not ended "open after close". The console guessed which of two commands was older, from socket times, claimed waits and the payload's words. It then took targets out of the older one, named it in a countermand, held other commands for the log, and let urgent entries yield to each other. That took 1,400 lines in five files and as many again in the queue, the book and the record. Each pass of testing found a new route around it.

The replacement has the log judge: each entry carries a span of the order's time in which it was given. A model of that had no broken promise, but it had no drift, no IP links and no paused machines, and it stepped all clocks at once. So the open question was whether a real console can state such a span truly, and still narrowly enough that fresh commands win.

## What a console does

It has two ways to a start, and takes the later. [Time](../docs/maintainers/time.md#the-span-of-a-command) has the rules.

| way | good for | fails |
| --- | --- | --- |
| counting back from mesh time | the usual case, to a few ticks, and a console that was cut off for minutes | across a break, a step of its own clock, or a restart |
| the commit point when the command was given | all of those | against whatever the console had not seen |

## Options that were weighed

**No stored break.** The ledger already has each clock's first and last stamp, so the break looked derivable, with no change to checkpoints. It is not. Let clock K be in use, then R after a power cut, and then K again from a console that stayed on, while R's sources are gone. K keeps its old first stamp, and nothing links it to R. Counting back by K then calls a command later than R's entries that came after it. So the break is stored, in about four bytes. `AClockThatReturnsAfterAnotherWasUsedIsABreak` is that case.

**A break at every admission** is simpler, but a mesh with one console would then void the start of each retry after each restart. A source that joins on the clock in use, or on the last one used, makes no break. Nor does a new name for the same clock.

**Lower only the start for IP links.** A console that has just joined on a slow island is in nobody's ledger yet, so the others cannot lower their starts for it. But it knows their clocks. So each console widens both ends over all clocks in use. That doubles the doubt across a link.

**The saved start as "commit point, less a stamp's lead, less the age".** This was the model's rule, where the commit point moves all the time. A real idle order stands still for up to 50 s. The last command then lies within the lead of the commit point, and so the first command after a power cut or a restart was in doubt against it, though its console had long delivered it. The trail instead notes when this boot saw each commit point. A command that was given after that starts just past it, or at the mesh time of that moment if stamps ran ahead. This needs no lead, no break and no trust in the node's own clock. Only a command from before the boot is counted back.

**Saving an end too.** After a restart a queued command ends at the boot, so an urgent one wins its doubt against routine commands of the whole outage. An end saved at reading would narrow that. But a console whose clock had stood would save one that is too early, and an older command could then undo it. It was left out.

**Rule 8 across a restart.** A routine command that never expires now outlives a restart, since its saved start dates it. The urgent "close" behind it usually has an expiry, and would have died there. So a command of an earlier boot is simply due at the start, and the one rule keeps it while an older one is open.

**A retry with no token.** The design lets it look new. But the old countermands had stopped one case of it: an "open" with a plain key dies in the queue at a restart, the urgent "close" behind it goes out, and the "open" is retried at another console. So the first try is logged with no time left, where it is superseded, and the retry is a repeat. That holds only while the urgent command is open, and names all its targets. Otherwise an expired command would stand somewhere.

## Measured

The simulator compares every pair of spans with true time. `SpanStory` plays four drawn faults for each seed: power cuts, leaps, cuts with drift, machines whose clocks stand, restarts and wipes. Its sites are one radio, two valleys with up to 700 ms each way between them, and a slow-down of 64. All of 96 runs passed.

Each part was then taken out by itself, on 48 runs. The last two columns count commands that were truly newer than all in the log, and whose spans said so. *Prompt* ones were logged within 5 s.

| | runs with a false span | prompt, over 1 s after the last | held up, likewise |
| --- | --- | --- | --- |
| **as built** | **0** | 3,931 of 4,052 | 69 of 151 |
| no break of either kind | 24 | | |
| counting back without a link to the order's clock | 21 | | |
| no lag for IP links | 9 | | |
| no break at a slower clock that went out of use | 8 | | |
| the trail trusts stamps that run ahead | 2 | | |
| a start may cross a step of the console's own clock | 0 | 3,937 of 4,054 | 86 of 156 |
| no allowance for drift | 0 | 3,931 of 4,052 | 69 of 151 |
| the trail less a stamp's lead | 0 | 3,929 of 4,055 | 46 of 157 |
| no trail | 0 | 3,906 of 4,038 | 42 of 157 |
| no counting back | 0 | 3,076 of 4,062 | 40 of 166 |

A command between 0.25 and 1 s after the last was known as later in 2,183 of 2,932 cases, and with no lag for IP links in 98%.

The storm never left a command queued in a machine whose clock then stood, so that case has a story of its own. That story found an older fault: such a command told an age of 3 s when it was 62 s old, and did not expire. Calling the wait unknown after any step would have cost each command that crosses a leap or a start its age. But a console that finds its old name on the clock again knows that only its own machine lost the time, and takes that off the expiry. The first try added it to the age too. That passed the kept seeds, and failed 14 of 96 fresh runs: a command that came just after the pause was called older than it was. Such an age is now unknown. Since then no test needs the void at an own step, which stays for a console that never finds its old name again. Nor does one need the allowance for drift: a console that has drifted by ten ticks steps, or makes the others step. It stays for the seconds before that step is in the ledger.

**One wrong guess.** Widening both ends was meant to cover a console that has just joined beyond a link. But its end is cut off at its stamp, which may lie behind the fast island's clock. The fault search found a start that was 3 ticks too late, once in about 700 seeds with links and steps (3200000560). Now a source that has yet to name its clock counts as an unknown lag, wherever there are bridges.

## What stays

- A machine whose clock stood, and that stamps a command before it has heard one frame, dates it too early by the pause. That takes a pause too short for the others to have dropped it, and it is a known issue. Waiting for a frame before each stamp would close it, and add seconds to every command in an idle mesh.
- If the others have not dropped such a console, it announces its step as a link between two clocks, which is false. Its next commands then look older by the pause. `STORY_SEED=123` shows that in `SpanStory`, in one of 144 fresh runs. No span was false there. The cause is read from the code and the times, and no fix was tried.
- A command that is given in the second between a console's start and its first frame has only the saved start. It loses to what other givers have said at its targets since that console went off, and its sender is told.
- A console that is rolled back to a disk with a queued "open" that never expires sends it. If the urgent "close" behind it was on no other disk, nothing supersedes it. Its age then has no bound.
