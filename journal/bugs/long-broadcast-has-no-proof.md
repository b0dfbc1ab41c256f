# A long broadcast has no proof (open)

A known issue of the developers' own. A broadcast of about 150 to 220 bytes has no room for a signature in its frame, so it is not `authenticated`, and one that a relay makes up is not `forged`.

**Tried.** Consoles signed every command. These are the benchmark's 600 nodes and commands of 200 bytes, at the worse of seeds 101 and 102.

| row | as it is | all signed |
| --- | --- | --- |
| `steady-10` | cost 0.52, p99 2.3 s | cost 0.80, p99 2.7 s |
| `steady-30` | 30.1 commands a second, p99 5.9 s | 16.8 a second, p99 94 s |

That breaks the promised cost and peak for the brief's own command, and at the peak commands would expire. It was taken out. A mesh that can bear it is provisioned with `--require-proof`.

**Why nothing shorter will do.** A frame leaves such a command 5 to 8 bytes. What every unit can check with a shared key, every unit can make, and a MAC for each of 600 does not fit. [The other kinds of proof](../proofs.md) delay each command by seconds.

**Test,** expected to fail: `Proofs.OpenBugALongBroadcastThatARelayMakesUpIsForged`.
