# A crash repeats the last step beyond the node (open)

A known issue of the developers' own. The example gate may repeat a move, and the bridge may publish an entry twice.

## The gate

**No fix is possible.** The gate writes to its disk, and it runs the actuator, and no step does both.

- **Bug.** The power fails just after the actuator has moved, before the next write.
- **Twin.** It fails just before the actuator moves, after the last write.

The disk is the same in both, whatever is saved and in whichever order. A gate that skips the move in the first skips it in the twin, and leaves a "close" undone. One that reports a failure in both does the same, and says so. Since a command names a position, the repeat is the harmless choice. Only an actuator that can be asked where it stands would tell the two apart.

## The bridge

**No fix is possible if the broker may crash.**

- **Bug.** The broker passes an entry to its subscribers, crashes, and goes back to its last save.
- **Twin.** It crashes just before it passes the entry on.

The bridge and the restarted broker are the same in both, and the twin needs the entry again. No quality of service changes that, since the broker forgets its side of the exchange too. And at the released QoS 1 a broker repeats a message to a subscriber whose answer it missed.

**If only the bridge crashes,** the kill comes either before or after the broker has the entry, and the bridge's disk is again the same. The broker could settle that, but none of these ways is safe or whole. They were weighed, and not built.

| way | why not |
| --- | --- |
| QoS 2, with the packet's id saved | libmosquitto chooses the id, and cannot take up an exchange of an earlier process. It also needs two syncs for each window of entries |
| retain the newest entry, and read it back | every new subscriber would be handed an old "open" |
| send the retained cursor after every entry | two messages, so a kill can still part them |

A subscriber must therefore skip a `hash` that it has had in any case, as the released manual asks of the index.

**Tests,** expected to fail: the two in `tests/e2e/test_open_bugs_applications.py`.
