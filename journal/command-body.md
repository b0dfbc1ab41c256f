# What travels with a command

## The problem

A retry tag and an expiry had to join the targets and the condition, with a proof, a zone and a named condition to follow. One frame
holds a body of 225 bytes, and throwaway trials showed the last five to be dear: at 30 commands a second, goodput was 29.3 with 220-byte bodies and 25.8
with 225. The logs of 1.0.0 had to keep their hashes.

## The options

A fragment's head has two bits for the kind, and three values were taken.

| option | a keyed 220-byte payload takes | why not, or why |
| --- | --- | --- |
| a byte of flags on every body | 226 | two frames, and old bodies read differently |
| an escape inside the addressed kind, as target 0 | 228 | two frames |
| the fourth kind means "a 40-bit tag, then the payload" | 225 | no code is left for anything else |
| the fourth kind, with a head of one bit for a tag alone and one byte otherwise | 224 | chosen |

[retries.md](retries.md) says why a tag can be as short as 30 bits. The old kinds stay in use, and each command has exactly one body. So an import
rebuilds a body from its fields with no mark of which release wrote it.

The 1,024 bytes used to include the targets. With a tag that `send` adds unasked, that would have refused payloads that 1.0.0 took. The limit is now
the payload's alone.

## The expiry

A command stamped just before five voters were paused opened a gate 45 s later, though its sender had allowed five. An ordered command
cannot be skipped, and a verdict must be the same at every node, so each reader is told instead.

- The entry carries the time left at stamping. The whole expiry would need the wait too, which only commands with targets carry.
- It is a 12-bit floating-point number. As an Exp-Golomb number, a year would take 43 bits, and the budget must hold for every expiry.
- The default does not travel. It would cost every command three bytes, and a gate that was out of reach for a minute would refuse a "close" for which nobody had set a limit.

## The disk format

Nothing old had to be rewritten. But 1.0.0 takes an entry of the new kind for damage, and would refill it for ever, so the format's number rose to
make it refuse the folder.

## Judging a condition again

An entry that is refilled after damage has lost its verdict, and its condition may reach back over the whole log: 5.6 s for three million entries, on
the radio's thread. Sending verdicts with refills would end that, but coding needs an entry's bytes to be the same at every node, and a late starter's verdict
differs. A link from each entry to its target's previous one is lost with the entry too. So the scan stays, at 1,024 entries for each write, and the reader waits.

## A replacement unit

A new unit refills the whole log, so the example gate obeyed its predecessor's last command again. Starting the gate's cursor at the log's end fails the other way:
a controller that starts a moment after its node, or while that restarts, drops commands that are meant for it. So the node saves the mesh time at which its
folder began, and marks older entries.
