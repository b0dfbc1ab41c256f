# One failed read gave a node a part of its records as sound

Found by the tester who followed up earlier leads. One read of `node.db` failed at a start. A queued command was unknown, with no alarm, and its retry was delivered twice.

The records were read three times: to check them, to hand them to the node, and to rebuild. Only the first reading was compared with the seal, and a read error passed for the table's end.
They are now read once, checked, and kept in memory, where each commit updates them. A reading that cannot go on is damage. A failed read is tried once more, so that one hiccup does not wipe a voter.

It costs a second copy of the records in memory: about 1 MiB for each thousand of the longest commands that a console remembers.

Test: `EveryFault.NoFailedReadLosesWhatWasTold`.
