# A replacement during the upgrade stopped the mesh

Found by the tester of proofs and revocation. A new console changed the key before the relays had their bundles.

**Cause.** Its bundle carried the key's pages, and no node can tell who is able to follow.

**Fix.** In a mesh that got its authority later, bundles carry no pages until `revoke` has seen one change of key through.

**Cost.** Until then a replaced console is void but can read along. [`revoke` asks first](key-changes-before-units-can-follow.md).

**Test.** `Orders.NoBundleBringsTheFirstChangeOfKeyToAMeshThatGotItsAuthorityLater`.
