# `emberline act`

**The problem.** The product handed over a log. A safe gate took 538 lines of Python and 22 rules, and a siren 184 lines of other rules. Even so, a swapped gate stayed open by default, and a gate's "close" to a shared zone silenced ten of twenty sirens, with no report.

## Where the rules live

| option | verdict |
| --- | --- |
| A Python library | Units would need Python, and other languages would get nothing. |
| In the node | The node would fork programs from the process that keeps radio slots, and a stuck motor would share its fate. |
| A client of the API, in the same program | Chosen. It has its own service, and can use nothing that another client cannot. |

`choice` holds the rules with no I/O, and `Actuator` takes its clock and node as arguments, so the old examples' scenes became unit tests that take 0.2 s together.

## Topics

A topic could be a field on the air, such as the subject. That costs bytes, changes what a condition covers, and every sender must set it. It is read from the payload instead, so `close` works from any client. A zone's command that is not understood is left alone, as it may be for other members; one to the unit itself fails, and bars an earlier "open".

## Taking the last position

The old gate ignored all from before its installation, so that a replacement would not repeat a move. But repeating a position is harmless, and standing open in a closed zone is not. A unit now obeys the newest command that it finds when it starts, at any age. The price is that an old "open" opens a swapped gate. An expiry prevents that, and so does a cursor that had to go back, since the unit may have closed later in the history that was given up.

The first version only went on from its cursor. After a reboot, an output pin would have been off while the unit reported "open". So each boot of the machine repeats the last move, and a restart of the process does not.

Several of the old rules coped with a node that said `expired` when it did not know. They became one: on `unknown`, take only the safe action.

## What a test from outside found

The question was whether a gate can open when that is no longer wanted. It could, in six ways. Three shared a cause: the saved last move was trusted without asking whether its command still held.

| scene | cure |
| --- | --- |
| A unit that had opened gate 4 got gate 5's bundle. It repeated "open" at its boot, and its cursor was past gate 5's "close". | The state names its id, and is dropped with it. |
| A retired gate's zone was closed. Its inbox showed nothing, so its next boot opened it, and so did the unit that brought the id back. | The inbox's end tells `newest_off_roster`. Leaving the earlier entries out would have lost an old "close" too. |
| A gate that 2.0.0 had moved out of a closed zone was swapped after the upgrade. It knew nothing of that zone, and took an older "open" to its id. | The same field covers the time before the roster was in the log. |
| A boot repeated an "open" whose expiry had passed, which the manual offered as the guard against that. | It reads that entry again. |
| The 5 s of lacking nothing could be over before a late "open" came, at a node that never knew it was away. | They also count from that command. |
| An "open" with a start time was obeyed while cut off. | Only events are. A relay can still take 100 s to notice a cut. |

No real boot had ever repeated a move: the boot's id was read by its file's size, which in `/proc` is 0. The unit tests supplied their own id. That hid every repeat of an "open" above until it was fixed.

The last two scenes were shown against a stand-in for the node. So were two lesser faults: a "close" that failed was never tried at a later boot, and a boot that repeated no move went on reporting the old position.

## Measured

Four processes on a simulated medium in real time, release 2.0.0 and this one alternately, three times each, with eight commands a run. The machine was busy with other work, and the new program was built with `-O1`, so these are rough.

| | old examples | `emberline act` |
| --- | --- | --- |
| idle gate, per cent of a core over 30 s | 1.20, 1.20, 1.07 | 0.07 each |
| idle siren | 4.33, 4.27, 4.07 | 0.03 each |
| from delivery to the program's start, median ms | 170, 172, 149 | 50, 52, 52 |
| the same, worst | 223, 252, 275 | 76, 118, 59 |

It waits on a follower of the inbox, where the examples polled.

**What failed.** A siren first slept until its start time, 5 s at a stretch. On a medium at five times real time, two of three sirens were "too late": the node's clock is not the process's. It now sleeps a twentieth of what is left.

**Not done.** A safe command does not interrupt a move in progress; it waits for it, up to `--timeout`. The service has not run under a real systemd, nor the manual's `gpioset` line on hardware.
