# Plans, sectors, warnings and tests as readers of the log

## The problem

Of the brief's three jobs, a crew could do only one without writing a program. Three zones took four commands to evacuate, start times took no zones, and only the sender had the receipts. The rule for these features was that they add nothing to the ordering or to the air: they are commands, and readers of the log.

## One reader

`KindReader` follows one filter by the log's links, checks proofs off the radio's thread, and gives each entry once. Plans and tests share the subject `run`, and all sectors the subject `sector`. So no job reads an entry of another kind.

## Plans

| question | options | choice |
| --- | --- | --- |
| Where are plans kept? | In the log, so that one load serves every truck. In a file at each console. | The file. Plans in the log need rules for replacing and removing them, and for consoles that start late. A *run* is in the log whole, so a console with no file can still show, finish and call off another's. |
| How does a second console finish a run? | Retry each step under the same key. Date it as the first try. Send it anew with a condition. | The condition, until [a step took its run's span](steps-as-old-as-their-run.md). A retry has a new span, so it would follow a call-off that its console had missed. With the first try's date, a siren refuses it as too old after a minute. And either keeps the start time as it was, which then counts from the wrong stamp. |
| What if the first try arrives after that? | | Nothing new. It was given earlier, so it is superseded at every unit. |
| What calls a gate's step off? | The opposite action. The position that was wanted before. A word that moves nothing. | The word. The opposite of a timed "close" opens a gate that somebody may have shut on purpose, and the position before is often unknown. `call-off` drops only commands with its own remark, so another crew's "close" stands. |
| To whom? | The step's zone. The units that have not reported. | Those units, by id. A unit that has left the zone still holds the step, and a gate that has closed keeps "close" as its wanted position. |
| Are steps urgent? | | No. An urgent call-off wins a doubt only against a routine command. |
| How does a second console get the reports? | A census. Retrying each step, which asks for its receipts. | Both. A census tells only each unit's last command, and twelve consoles that each ask a zone of 600 would flood the air. So a console asks only once the sender has left the view. |

A receipt carries no time, and adding one would change the air. So the table gives each step's start, before which no unit acts, and the time at which this console heard each "done".

## Sectors

Before, each sector was a subject, and a "take" had the log's condition on it. That could not list the sectors without reading the whole log, had no step between release and take, and let a "take" that waited at an absent console hold its sector in the next incident.

| option | verdict |
| --- | --- |
| A subject for each sector, as before | Nothing lists the subjects. |
| One subject, with the log's condition | A step on any sector overrides a step on any other, so twelve trucks starve each other. |
| One subject and no condition, with the first step in the log winning | One holder at each index, but a stale `accept` takes a later offer, and a stale `take` outlives the incident. |
| One subject, and each step says how far its console knew the log | Chosen. The reader drops a step if its sector, or the incident, has changed since. That one comparison mends the stale `take` too. |

A step that changes nothing, such as a `take` by the holder, is sent and counts all the same. It ends whatever its console still has on the way, so the answer stays true.

`seize` gives the sector to the console that seizes it. If it only freed it, a third truck could get between. There is no lease, since a silent truck's drone may still fly.

## Warnings

The topic `message` and receipts gave nearly all of it: **Seen** is the report "done", which the node saves, so a reload, another browser and a restart all agree. Events are marked as seen in one browser only, and that would not do here. An offer and a seizure are the same entry as their message, so neither can be logged without the other.

The reader follows the entries that name this console, and not a subject, so a plain `send --topic message` rings too. That is why it has a bound: a console may be in a busy zone.

## The silent test

A test is a run, so it has the plans' table and routes. What was open is its topic.

| option | verdict |
| --- | --- |
| The action `test` in the topic `gate` | It would supersede a "close" that is on its way, and become the wanted position. |
| One topic, `test` | A unit gives one report, so the first `act` of a gate with a light would answer for both. |
| The node runs the program | It would pass while `act` is dead, and could drive the hardware during a move. |
| The topic `gate-test`, which `act gate` answers | Chosen. |

A failed test does not become the unit's condition. A unit with no test program, or with a program of its own on the inbox, would then stay red through the incident, and hide a true failure. The unit raises an event instead, which reaches every console.

## What went wrong on the way

| the first design | what was wrong | now |
| --- | --- | --- |
| `run --call-off` took the newest run. | That could be a test, so it called nothing off and ended with 0. Five tests also pushed a running plan off the page. | A test is listed only while it is the newest, and is never called off. |
| One call-off for one run. | Two crews may each start a plan, and a gate holds both their timed closes. Two call-offs from one request would have one giver and count, so the second would be superseded. | The CLI called each open run off in turn. Call-offs have since [ceased to be rivals](crews-from-outside.md#the-cures), so one request ends them all. |
| The warning read "sector-3 is seized from you". | A stale step is in the log, and is a message, though it counts for nothing. | It says that there was a seizure, and to see the sectors. |
| The table asked the node about each unit five times, and made all runs in one go. | Five runs to 599 sirens held the radio's thread for 50 ms at each poll, even with one look at each unit. | One run at a time, of about 10 ms. |
| The cards for warnings and sectors were always open. | They pushed the units off a phone's screen, and a test of double taps missed its row. | They open from the banner. |

## How it is checked

`tests/e2e/test_crew_race.py` has twelve real consoles do all of this at once, through cuts, crashes, retries, rezoning, swaps and new incidents. One run logged 472 entries, with 52 answered starts, 13 call-offs and 55 steps of sectors. It failed, as it should, with the comparison of `after` taken out, and again with `act` ignoring a call-off. Without the finisher's condition, two tests of `test_plans.py` fail.

Its seed fixes the choices and the cuts, but not the processes' timing. The features live in the daemon, which the simulator does not run.

## The price

The four added 2,724 lines to `src` and deleted 748, most of them the old hand-off. The estimate was 1,200. Plans alone took 1,490, with the reader and the table that the others then shared. [Performance](../docs/maintainers/performance.md#a-crews-jobs) has the times, which on 20 units are about the same on a short log and on a million entries. On 600 a routine step takes about 3 s, so a hand-over of three takes 10. The one run of 600 with a million entries had got through the API and the CLI when its limit of 400 s ended it, and its figures were lost.
