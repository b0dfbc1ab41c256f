# A drill's run was finished in the next incident

The tester of a crew's jobs repeated a run whose head had waited through a cut and a `new-incident`. The drill's sirens sounded.

**Cause.** The head had no target and so no span, and nothing superseded it.

**Fix.** A plan's head names its own console. The incident supersedes it as it does any older command, and the reader drops it.

**Tests.** `test_a_run_that_was_given_before_a_new_incident_is_not_finished_in_it`, `Runs.ARunThatWasNotGivenAfterTheIncidentBeganIsNoneOfIt`.
