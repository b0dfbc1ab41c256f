# The roster is in the log

## The problem

In release 2.0.0 a unit's zones changed when somebody carried a bundle to it. Only that unit knew when, and it dated the change by a clock that can leap. So a replacement could not tell whether the last "close" to its zone was its own, and stayed open.
A console that got a new bundle turned "8 of 9 done" into "8 of 10". A console that had not heard of a change sent a command by name to the wrong unit. `ZoneHistory` had grown to 400 lines of dates and doubts, and an outdated console was a mode of the whole command queue.

## What is in the log

| option | cost | verdict |
| --- | --- | --- |
| The whole roster, at the founding | 588 labels are 19 records and 18,840 bytes, and about 44,000 frames on 600 nodes. Every emptied node would fetch them | no |
| Only changes, over a founding roster in the bundles | Nothing in a mesh that never changes. But relays lack the others' founding zones, so no verdict may depend on those | **chosen** |
| The same, with all founding zones in every bundle | Bundles grow with N², as they did | no |
| A new id for each spare | No generations. But every script and label on a gate would change with a swap | no |
| Enrolments in the chain of orders | One mechanism. But a spare could not be made without a console in reach, nor wait in a drawer | no: an enrolment stands alone, and names the last order that voided its id |

## Commands that cross a change

A console may stamp a command before it has read an earlier record. Holding every command until the console is sure would cost a round trip, and still leave a window. Letting each target judge for itself is what 2.0.0 did, and nodes disagreed.
So the command says what its console knew, and all nodes call it `overridden` alike. The rules are cautious: a condition fails if its target joined a zone, even if nothing was sent there.

## Wrong guesses

- **"A unit that follows an urgent command is always in a zone that a record gave it."** Seed 3520213 of the fault search refuted that. A unit had the urgent command through its *founding* zone, and then moved to the zone of the older one. Relays cannot see the first half. Now any change to a member overrides a passed command to a zone.
  The same hole lay behind a retired id that came back with its founding zones, so it now has only those of a record.
- **"The roster's verdict can follow the index."** A console with a gap told a sender "accepted" for an entry that was overridden, since it could not yet exclude a repeat (seeds 3520046 and 3520177). Such an entry now waits for the log.
- **"Records are rare, so they can all be urgent."** An urgent command then waited 25.5 s behind a change of 1,200 long labels on 100 nodes. Only revocations and a console's own enrolment are urgent now, the rest go one at a time, and the wait is under 4 s.
- **"Consoles can take fixed turns."** Twelve consoles had put 97 entries in the log for 79 new units. A console now moves its turn while records keep coming, and sends 79. Both take 38 s.
- **"A count of the records is enough to check a gap."** A unit left from a drill, or a given-up history, has its own count. The answer is now a digest with the log's hash, in a key that names its history. It also replaced the minute of quiet that a late start waited.
- **"If nobody answers for a minute, nobody has that part of the log."** That fallback had stayed. A node that hears the mesh and is not heard then called a new console's commands forged, since it still had the replaced one's key. An older script met a false `forged` once in some 700 starts, and the simulator shows this cause with a muted node. Voters have the whole log, so the fallback was never needed, and is gone.
- **"Only an amendment renames."** An enrolment's label did too, if no record had labelled the id. It has no number, so a command by the old name could not say that it had missed it, and applied (seed 1100001011 at 8f4122fb). The search gives any founding id such a label; `provision` does only for one that was retired.
  Overriding every command by name after such an enrolment would shut out added units, since relays cannot tell whether the id had a name. So an enrolment now leaves a name as it is, and the amendment moves it when it comes. Until then another relay, which lacks the founding name, has the enrolment's; no verdict reads it.
- **"A revocation can simply count one generation."** A second spare would have survived it.

## What it costs

| | before | now |
| --- | --- | --- |
| a command by id or to a zone | | no more bytes, unless an urgent one has passed it |
| a signed command by name | as by id | 2 bytes more |
| a 200-byte command by name | as by id | 5 bytes more: 216, still one frame |

The rest has no counterpart, since somebody had to walk. It was measured on the field of `scenarios/demo`, with no other load, on seeds 35201 to 35203. Frames are those of 30 s, of which the idle mesh sends about 1,000.

| change | records | at all 600 nodes, s | frames |
| --- | --- | --- | --- |
| a new zone of 12 | 1, of 437 bytes | 2.8, 2.4, 2.7 | 2,901, 2,709, 2,761 |
| a swapped relay, from its boot | 1, of 116 bytes | 4.4, 3.2, 3.0 | 2,900, 2,905, 2,864 |
| all 588 relays relabelled | 19, of 18,840 bytes | 7.3, 7.3, 6.7 | 43,838, 45,120, 43,790 |

While all records were urgent, the last took 7.0, 7.8 and 6.9 s, so sending them one at a time costs nothing.
Every node keeps every record for good, also as a notice. A mesh with hundreds of records is untried on 600 nodes.

## Changes that the log lacks

A unit that was added with no console was called "Added", with exit code 0, and its zone was confirmed without it. No console can know of it, so only the answer of `provision` can be mended.
Refusing outright would stop a crew from making a bundle in the office. So the bundle is written, and the unit is `pending`, with exit code 4, on every run until a console has shown it in the log. A unit with no zone bears on no confirmation, and ends with 0.

`go-on` gave up records that only the lost voters had. An alarm at the nodes is impossible, since the survivors never saw them. But `go-on` runs where the register is, which has them signed, so it hands them to the console again.
That includes enrolments that the register has seen in the log, since a dead unit cannot repeat its own. A change of key needs a census and a whole log, so `go-on` leaves that to `revoke`, and ends with 4.

## The leads

A rezoned unit on a one-way link, damage around a change, and two copies of the register are now stories in `tests/sim/roster_stories_test.cpp`, and all hold. The outdated console on a slowed radio went with that mode.
