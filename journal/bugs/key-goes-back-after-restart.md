# A node told of a key that it had not saved

Found by the tester who followed up earlier leads. A relay with a full card showed the new key, and had the old one after a restart.

The status now gives the saved key. The radio still moves to the new one at once: waiting for the write would leave a node with a full card under the key that the revoked unit knows, and cut off those behind it.
After a restart such a node has the old key until it hears a neighbour, like any that missed the change.

Test: `DiskStory.ANodeTellsOfNoKeyThatItHasNotSaved`.
