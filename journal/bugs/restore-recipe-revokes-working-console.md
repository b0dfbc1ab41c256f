# The recipe for an old register put a void bundle on a working console

Found by the tester of the operator's tools. The whole folder was a copy from before that console's replacement. Every step ended with 0, and the console then refused all commands.

**Causes.** `provision` kept the keys of a bundle in the folder unless its id was revoked, which a replaced console's is not. And `install` compared keys only once the unit's bundle knew of a change of key, which a replacement console's never does.

**Fix.** A bundle that a later order has voided is written anew. One that is later than the register is still kept. `install` refuses every bundle from before the unit's own order.

**Cost.** To undo the installation of a replacement that never went on the air, the unit's bundle must be removed first, as the refusal says.

**Tests.** `test_an_old_folder_lists_no_void_bundle_for_a_console_that_was_replaced_since`, `test_a_consoles_old_bundle_is_not_installed_over_its_replacement`.

## The bundle of a spare

Found by the third tester of the operator's tools. The register was put back beside the bundle of a spare that it knew nothing of, and that had never run. The recipe listed that bundle for the working console, which then refused commands.

**Cause.** `provision` keeps a bundle that is later than the register, since the mesh may have its order. Only `--update-register` can know that it has not.

**Fix.** That moves every bundle aside that brings an order which neither the mesh nor the register has, and says so.

**Test.** `test_the_recipe_gives_no_working_console_the_bundle_of_a_spare`.
