# A folder that was mended out of reach exported no entry as the whole log

**Found by** the tester of the operator's tools. A stopped console had one bad sector, and was started alone, as `log export` advised. Its export then had 0 of 30 entries, `complete` and code 0.

**Cause.** Damage turns the surviving entries into an unverified copy, and the log's tip goes back to 0. The export took the tip for all that the node knew of.

**Fix.** The newest index counts such a copy, in the status and in a stopped folder, so the export ends with 4. So does any export of no entry from a node that has not caught up, since a ruined database leaves no copy.

**Cost.** The export of a stopped node whose mesh never had a command ends with 4 too. The copy itself is not exported: nothing but the mesh can vouch for it.

**A regression,** which the tester of these fixes found: after `go-on`, a copy of the longer, given-up log stayed the newest index, and the siren waited for it. A node that has caught up now goes by the mesh alone.

**With every node's journal cut,** a later run gave exports of "0, of at least 10" with code 4, and a mesh that stays in `founding`. That is right: ten more entries had been delivered and were on no disk, so any order that went on from the ten would give their indexes out again.

**Tests.** `test_a_folder_that_was_mended_out_of_reach_exports_nothing_as_whole` and `test_a_copy_that_the_mesh_gave_up_is_not_missed_once_the_node_has_caught_up`.
