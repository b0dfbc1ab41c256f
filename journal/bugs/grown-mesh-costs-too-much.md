# A grown mesh never saved air

Found by the tester of the operator's tools. 260 units, provisioned in two runs, cost 1.6 × N.

**Cause.** Nodes go by the size in their bundles, which was that of the first run.

**Fix.** `provision` raises it in every bundle when the mesh reaches 130 units, and whenever it has grown by half since.

**Cost.** Every unit is then installed again. Until it is, it spends air as before.

**Test.** `test_a_mesh_that_grows_large_tells_every_unit`.
