# Checkpoints, and cuts that few nodes can fill

A node may learn that a view has ended before it has the parcels up to the cut, or may be several views behind. Three ways were weighed on paper:

| option | for | against |
| --- | --- | --- |
| keep every view, and replay them | no jump in the log | a returning console waits for the whole log; the chain grows for ever |
| enter a view only on reaching its start | one view at a time | a node a second behind stops forwarding, and needs a checkpoint after every join |
| enter at once, one view ahead at most; a checkpoint beyond that | forwarders never drop out | for a moment a lane can hold parcels of two sources |

The third was built. While the cut is not reached only tallies prove holding, since a mark counts one source. With 12 consoles and nine voters a checkpoint
is about 300 bytes, the founding decision 223, a decision that drops a console 25, a promise 6 and an acceptance 1.

## What went wrong, or could have

**A jump can thin out an accepted command.** After a power cut, a relay's frontier may be ahead of every voter's. Voters that jumped to it would throw away
the very copies that made those commands accepted, leaving one. So a checkpoint first counts as news of stability, the node appends all that it holds, and it jumps only over the rest.

**A decided cut must be fillable.** Voters accept only what they hold and have saved, and hand those parcels to the transport again at boot. That was not enough. About
one storm in 5,000 stalled for good, and the one traced had two voters that held the cut but had leapt a view, at which their transports had dropped every parcel. No checkpoint could help, since no frontier was past the parcels. The pool is now
handed over again after each leap and each failed ballot.

**A late parcel can be taken for its successor's.** The coder can solve a dropped source's parcel after its lane has changed hands. Ordering's own storms purged such
parcels as the seam asked, so only the full simulator found the fork. A parcel within a source's head start is now void.

A lower cut was considered: with more than a bare quorum of promises, a lower `held` than the highest is provably enough. It would make cuts easier to fill, but
not always fillable, and stale disks complicate the count. It was not built.
