# When a command was given

The rule for which command holds was sound, but testers made its inputs wrong in about 25 ways. Each ended with an older "open" after a newer "close", or a "close" that was never carried out. One principle replaced the cases: what an entry says of its giving is true, or is left out. The judge and the air are unchanged, so no stored log changes its answers.

## One reading of the clock

| option | outcome |
| --- | --- |
| Have the radio port give each reading with the machine's time | Not built. On a real radio the two are one number. |
| Date by the event's own reading, and estimate lags only on the simulated medium | Chosen. No freeze can fall between two readings. |

## Which commands outstay their expiry

An urgent command must reach the log if an older one for its target does. The hard part is to remember that the older one *was* accepted.

| option | outcome |
| --- | --- |
| Keep it while the older one is open (4.0.0) | The older one is accepted a moment before the urgent one's turn. |
| Save the sequence of the oldest open command with each urgent one, and compare it with the book | Tried. It compares each due command with the whole book, which is 100 million steps for a full queue after a restart. It also fails once the book has forgotten the accepted one. |
| Mark the urgent one on disk as the older one is accepted, and index the open ones by topic and target | Chosen. It is one pass over the book, and one more write for a command that crosses another. |

A command's record has an optional tail for the mark and for its span. Records of 4.0.0 lack it and read as before, and 4.0.0 passes over it, so the disk format keeps its number.

## The saved span

Counting back at stamping stops at a restart or a break, so the span grew over all that the console had missed, and an urgent "open" won that doubt. The console now saves the span as it takes the command.

| option | outcome |
| --- | --- |
| Believe the saved start and end | A model refutes both: the order may have leapt to another clock unseen, or lost a power cut's time. |
| Believe them as far as the order kept to the saved clock | True, but any linked console's return ends that. |
| Also let a clock that links or bridges join to it only widen the span, and use it in the same boot too | Chosen. |

A step of mesh time moves the saved end by its size, since it may make up for a pause. A console that is paused, takes a command and restarts before it hears one frame still saves too early an end. That is a part of `paused-clock-order`.

## A follower's stale lines

A clock reading on each line would let any client work out the wait, but changes every line of the log. The Python client instead reads a line again if it may have waited, which needs only its own clock, and also drops a command that was superseded meanwhile.

## A console whose clock has just stood

`paused-clock-order` is still open. A trial build held each command with a topic until the console had heard a frame after taking it. The pauses were of 1 and 2 s, on 12 seeds. The times are from an urgent command to its acceptance, in 48 tries on 12 idle nodes.

| option | an older "open" won in silence | grid: median, worst | line: median, worst |
| --- | --- | --- | --- |
| Stamp at once, as today | 24 of 24 | 0.23 s, 0.55 s | 0.40 s, 1.37 s |
| Wait for any frame | 0 of 20 | 3.23 s, 9.75 s | 3.72 s, 8.30 s |
| Probe the neighbours, as `contact` does, and wait for any frame | 0 of 19 | 0.49 s, 1.23 s | 1.03 s, 3.33 s |

So the probe is the cure, and about doubles the delay of a lone command in an idle mesh. It was not landed, for want of time. It still needs a rule for a lone console and for one whose only way is an IP link, and its airtime and its effect on the stories' limits are unmeasured.

The other nine runs ended on another check: just after its step, the paused console gave the other's entry a greatest age that was up to 0.12 s too small. That was not traced.
