# The layers of the core

## The problem

Release 2.0.0 kept the order, the log and what entries mean in sibling folders that all included each other. In the transport, `mac`, `live`, `collect` and `sync` did so in a circle, and the recovery of a missed key sat among the slots.
A new transport would have had to take that along, and could have reused a nonce.

## What was done

| step | how it was checked |
| --- | --- |
| Files moved to `replica`, `service`, `time` and `link`, and private words gave way to usual ones | The record of `scenarios/small-faults` was the same before and after |
| Every class that bids for a slot moved to `transport/send` | The same, with every frame; and the traces of 60 fault-search seeds with revocations and `go-on` |
| `KeyAnswerer` and `HistoryCaller` say what to send and when, in `link`. One sender finds their slots. `KeyRing` refuses a slot that it has sealed | The same runs |
| Four doubling waits that were written by hand became `Backoff` | The same runs |

Nearly all of the circle came from one cause. Each folder held its own sender, and a sender needs the frame's head, which has fields of all the folders. With the senders on top, three small headers had to move down.
`tests/e2e/test_layers.py` keeps it so.

## What was not merged

- **The three watches of voters** read the same watermarks, and ask different things. `VoterWatch` counts messages that a voter owes, `Silence` counts seconds while there are no messages, and `VoterEvidence` dates a sign of life by its stamp, for the status.
  One table under all three would share some ten lines, and change when voters lose their seats. That belongs with a redesign of how failures are noticed.
- **The gatherers, and the ways to ask for data,** differ on the air, so no merge keeps the frames the same. They have to be measured as designs.
- The hello timer's factor in a crowd decays as well as doubles, which makes it a rate control and no backoff.
