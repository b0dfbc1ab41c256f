# One record from machines that may fail

## The problem

A run on several machines must be judged after one of them has lost power, and after the medium has been killed. The
first plan gave each machine a recorder that wrote its part at the end. That part dies with its machine, and the
survivors have then delivered commands that, by the record, nobody submitted. The judge also reads "connected" from the
scenario, which knows nothing of a pulled plug.

| option | why not, or why |
| --- | --- |
| a recorder on each machine, merged at the end | loses exactly the runs of interest; its interface was declared, and dropped before it was built |
| one client machine follows every node over HTTP | opens 1,000 APIs to the network, and that machine may not fail |
| every event goes to the medium | 10,000 deliveries a second more through the busiest process, and a restarted share must ask for its cursors |
| each process appends to its own trace, and a merge replays them all | chosen |

The medium's trace says when each node fell silent and spoke again, and a share's says when it booted one and whether
the folder was empty. From those the merge adds pauses, crashes and wipes to the scenario, and the ordinary judge does
the rest. `cluster run` is the same with one share, so this path is used every day.

That excuse must not cover a node that crashes by a bug. So a node that ends by anything but an outside signal fails
the run.

A trace is checksummed batches in a plain file. SQLite would do the same job, but its checkpoints would stall the
medium's loop, and a trace is only ever read from start to end.

## What five real machines showed

Killed processes on one machine had hidden four faults in the record. None was in the mesh.

- **A cut-off machine came back as over 100 heals.** Its 250 nodes spoke again over 0.24 s, each at its own keepalive, and
  the judge took many of those heals for the return of one node, which is promised less time. The merge could have
  rounded the times, but then nodes would deliver while the record called them paused. Instead the medium stands still
  for two keepalives, which costs only real time.
- **The medium's power cut lost 95 s of its trace,** which it had only flushed. The merge noticed nothing: the record
  lacked those frames, and a 48 s outage of a quarter of the field. Traces are now synced, and the merge demands the
  trace of the medium that began the run.
- **A medium that was cut off blamed every node.** Time stood, so each had a pause of 5 ms at most, but the judge then
  excused all commands in flight. A medium that hears no runner now gives nobody up.
- **Commands in flight at a power cut were never recorded as accepted,** 9 in one run, because the restarted share had
  stopped listening for them. They are the ones most at risk, so it now finds them in its trace.

## The time of a delivery

A node could stamp its own deliveries, but the record should show what a client saw. So the runner takes a turn from the
medium every 4 ms of mesh time, and stamps what it has heard since the last. Mesh time may pass an unanswered runner by
only 5 ms, so a runner that falls behind slows the mesh and does not add to the latency.
