# Dating and reading a command at the interface

**Problem.** The console guessed which of two commands was older. It used a ring of 840 timers and real-time signals on each socket ([frozen arrivals](frozen-arrivals.md)), four kinds of wait, and five readers of the payload's words. Each round of testing found another route to "open" after "close". "Open only for engines, keep the public out" opened every gate of a zone.

**Decision.** A client says between which two readings of the console's clock it gave a command, and the log judges. One strict parser reads the words, outside the core. [The manual](../docs/operators/commands.md#which-command-holds) has the rules. This entry has what the daemon and the clients had to decide beyond them.

## A request with no token

| option | outcome |
| --- | --- |
| Signals on each socket, dated by timers | Deleted. It was exact for a frozen process, but blind to a paused machine and to a proxy. |
| From the last look that found the connection empty, until the request is read | The start is kept. With that end, the count is when the request was read. A console that is frozen for 1 s then gives its "open" a higher count than a "close" that the same machine gave 0.1 s later through another console, and the gate ends open. |
| The same start, and an end at the kernel's time of the last input | Chosen. It costs one `getsockopt` that was there before. After a suspend it errs late, which is the safe side for an end. |

A look alone was not enough. A request that came just after a suspend counted from before it, until the next look, and expired. So an accept and a request note it too if they leave nothing behind.

Two things nearly made a stalled request look new:

- Asio reads speculatively, so bytes can have left the socket while their handler waits. A look therefore counts only if it still holds after the handlers that were waiting.
- A TLS client holds its request until the handshake ends, and the connection is then truly empty for a moment. The handshake's time is taken off the start.

## The client's round trip

`send` and Python ask for the status first. A route of its own for the clock was not needed: each answer has the header, and the status also tells the slow-down, which let the Python client drop its own way of waiting for that.

A round trip that took over 0.5 s is made once more. Otherwise a command to a frozen console would have a true start, but an end at the thaw, and be in doubt with all that was given meanwhile.

Skipping the round trip when the token is of the console's own boot was considered and dropped. A container can share the boot's id and have another `CLOCK_BOOTTIME`, and it would be a second rule.

At first the clients gave only `given` under a key of the user's own. Two quick commands of one script then had no giver, and the second was superseded. They now add `giver`.

## What it costs

Take an "open" with no token, which is queued at a cut-off console and undone there by an urgent "close". A restart kept it out of the log, so its retry at another console was new, and the gate opened. The marks of the former design had stopped that, and four old reproductions showed the loss. Rule 8 now logs such a command with no time left. That does not help if the urgent one names only some of its targets, or the retry comes before the console is back.

## The simulated medium's clock

A span is on the machine's clock, and the core wants waits on the node's. A medium may run slower than its set speed, so multiplying by that speed is sound for the start only. For the end, a least wait of zero is sound too, but would put every late retry in doubt with all that came since. `SubmitTimes` notes instead how much the node's clock has lost, and takes that off. On a real radio it loses nothing.

## The bridge

The design had no way for the bridge to name itself, since the retry key is its sender's. The option `giver` does that, and serves any client whose keys are no tokens. The giver is one connection to the broker and not one run, since Mosquitto can hold messages back until the next connection.

The retained mark told when it was *sent*. That is no lower bound on what the broker still holds, so it now also tells when the queue was last seen empty.

By the design, a message with no `clock` would have an age, and so open a gate. But MQTT libraries queue for hours while they are offline. Such a message has a place in the order, and its age stays unknown.

## Passing on

Urgent commands are passed first, so an older "open" is superseded at the heir and never runs. The design lets no command wait for another. One exception stayed: a command is not passed if a later urgent one for its topic and target must stay, since the heir would then open a gate that its crew has closed.

## Which roster a request was given by

| option | outcome |
| --- | --- |
| The roster's number | An enrolment changes labels and has no number. |
| A log index | Its meaning changes with a `go-on`, and a rename elsewhere would refuse a sound request. |
| The ids that the sender was shown | Chosen. It needs no state, and refuses exactly when other units would act. |

It is checked when the console takes the command. A lone zone still means its members at the entry's index, so a console that is cut off can send to a zone that has grown meanwhile.

## The parser

- A colon between two digits is no remark, or `timer 12:30` would be the action `12`.
- A name in a start time is one word. With spaces allowed, any sentence that ends in `a=5` would pass for a name.
- A repeated JSON field is a fault, since readers differ on which one counts.
- An entry of an earlier release has another first word as its topic only if all its words parse. The kinds cannot decide that, since a relay knows only its own.
