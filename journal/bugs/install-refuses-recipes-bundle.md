# install refused the bundle of the recipe for an old register

A lead of the second breaker of the tools. An old copy had signed more orders than the mesh had, and its console's bundle was installed. The right one was then refused as revoked.

**Cause.** `install` compared the numbers of orders from two different chains.

**Fix.** The numbers do not count if the new bundle builds on a confirmed order in whose place the installed one brings another.

**Test.** `test_the_recipes_bundle_is_installed_over_one_with_more_orders_that_the_mesh_never_took`.
