# A mesh whose founders were replaced one by one never begins

Found by the tester of the core. `provision --replace` refuses to replace half of the founders before any was installed, but counts one run only: afterwards a missing `founder-entry` passes for an installed founder.

Open, and no cure has been tried. The register could record which founders it has replaced. Status gives the remedy, which is to provision anew.

Test, expected to fail: `test_founders_are_not_replaced_one_by_one_before_their_mesh_may_have_begun`.
