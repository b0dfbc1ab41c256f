# Ordering the commands that wait through a break

## The problem

After a power cut the order takes 20 s to a minute to resume, and the operators have most to say just then. An outside tester found that all commands of that time had one span: from the old commit point to the break. So the first in the log superseded those of every other giver, even at the same console. The senders were told, but a gate stayed open.

The simulator had not seen it, since it asked only that no span be false. A span that says nothing is never false.

## Options

| option | what became of it |
| --- | --- |
| Let a start count back past the break, if the console had seen every command of the older clocks. | Worked out, and not built. It needs no new field. But it lowers every saved start to the last command, and does nothing for a console that was emptied, was off before the cut, or boots out of reach. |
| Any other choice of one start and one end. | It cannot work. Take an "open" and a later "close" at a console that boots out of reach, and a command elsewhere that both are in doubt with. Both spans must overlap that one's, which is a few ticks wide, so they overlap each other. |
| Stamp the newer command first. | Not built. An older urgent one still wins the doubt, and it does not help two consoles. |
| **Carry the times on named clocks too, and compare on any clock that both entries have.** | Built. The judge gains one clause, and no rule of the order's time changes. |

One clock is the console's mesh time, which all consoles in radio reach share by the time they stamp. That is not enough, since a console steps when it first hears the others, and can vouch for no reading before that. So the second is its boot's own.

They take about 22 bytes, only where the span is wide. A width of 0 announces them, so a usual entry is the same to the bit. A command of 200 bytes with a topic then takes a second frame. One that can supersede nothing leaves them out instead. So does one whose span began in the last 2 s: at first it did not, and for 12 s after each break, a new mesh's first too, a prompt command of 200 bytes took two frames.

## The command that the cut caught

One of the first stories failed with that in place. Its "open" had been stamped just before the cut, and came into order only when the order resumed. It had no clock in common with the later "close", whose start was the old commit point. A busy mesh has such commands at every cut.

But consoles offer their messages again as soon as they are back, so the other console had that "open" seconds before it was given the "close". The trail now counts a command from when it came. The order only counts arrivals, and the timekeeper notes when that count last moved.

Counting on from the saved commit point by the boot's uptime was the other candidate. It is true too, but in an idle mesh that point is up to 50 s old. Trusting the new mesh time against the old stamps is false after a leap and a second cut.

## What the check of width found

The simulator now also demands that two commands which one console stamps in a row be told apart. In the storms that failed in three ways, all where the ledger changed between the two stamps.

- The first was counted back narrowly, a break came, and the second fell back on the trail. A start that could once be counted back now stays good, as far as the commit point then.
- The first was stamped with no link to the order's clock, and so ended at its stamp. The second was narrow, and had no other clocks. Now it gets them for 12 s after any such time.
- The newer command came first in the log, and was not known as newer. The older one then loses the doubt, as it should, so the check was too strict there.

One more failure was the check's own: it went by true time, where the console's clock had stood between the two. My first guess was another cause, that a pause was taken off the start of every waiting command. That was real too, and is mended, but it was not that failure.

## A machine whose clock stands

Each clock has a limit that was found by asking what a paused virtual machine does to it.

- Its own clock keeps the order of arrivals. But a retry says that it was given 30 s ago, by its giver's clock, and the machine may have counted only 5 of those. So an end before the last step moves up to the arrival.
- The paused machine may be the only one that has the latest clock, so that it never steps, and the others step to it. Their readings from before that step are then too early. So an end on mesh time stops at the step too.

## Measured

The whole field loses power, and its units come back at once, or within 10 s. For the next 40 s six givers command one gate through four consoles, a fifth of the time urgently. In half the runs the cut catches an urgent command on its way. The table counts commands that came over a second after the one before, and still lost to an older one.

| | 14 units at once | 14 within 10 s | 60 within 10 s |
| --- | --- | --- | --- |
| **as built** | **0 of 293** | **12 of 271** | **1 of 79** |
| without the mesh's clock | 11 | 33 | 4 |
| without counting a command from when it came | 39 | 55 | 15 |

The tester's two random loads with power cuts were played again, on real processes. Of 155 and 114 logged commands, 106 and 74 were superseded, which is little less than before. But only three in each lost to a command that was over 1.6 s older, by up to 41 s. The rest lost to later or near ones. Each of the six was taken by a console that restarted again during the wait, just before or after. That was read from the spans, and not traced.

## What stays

**A command that is given before its console first hears the mesh** has only the saved start against other consoles' commands. Believing the console's own clock would mend that. But a console that was off for a minute sees exactly what one sees that was off for a moment, took the command, and then stood for a minute: one step of a minute. In the second case the command is old, and would silently undo a newer one. `ACommandFromBeforeAConsoleFirstHeardTheMeshDoesNotPassForNew` plays that. The same story showed that a command's *age* does believe that clock, and is then too small. That is a known issue: calling the age unknown would make every gate refuse an "open" that was given as its console started.

**A command that the cut caught** still supersedes those that were given before it reached their consoles, as when its own console is the last to come on.

A next step could keep the sizes of the last steps, and lower such a start by them in place of dropping it. That would help a console that has been out of reach for longer than it was off, which is a known issue. It would not change the table above: believing every step outright left the same 12 and 1.

**A cut-off console calls a first try expired,** though a retry may be in the log, since it cannot see one. Saying "in doubt" would take away the only quick answer that a cut-off sender gets. Once it has the log, the ticket names the retry.

**After a `go-on`** every waiting command lost to the last entry before the base, which its console had long delivered. Starts were lowered to that entry's stamp, and so into doubt with it. They now keep the clearance that every start from the commit point has.
