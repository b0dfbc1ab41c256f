# revoke reported success at a console that lagged

Found by the tester of proofs and revocation. A gate was replaced while a console was cut off or switched off. There, `revoke` with no id ended with 0 and changed no key, and the old gate read on.

**Cause.** The register learns of a replacement from its enrolment in the console's records. `revoke` took those for complete, however old they were.

**Fix.** After it has carried out what it knows of, it waits until the console has caught up, lacks no record, and has seen the order work since the run began. Then it signs whatever those records call for. If time runs out, it ends with 4. A look at `caught_up` and the pause would not do: a cut shows in neither at first.

**Cost.** In an idle mesh, `revoke` with no id waits for the next pulse.

**Test.** `test_a_console_that_lags_does_not_call_a_replaced_unit_shut_out` in `test_revocation.py`.
