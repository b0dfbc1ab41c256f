# A call-off left the sirens of an earlier run sounding

The tester of a crew's jobs ran a plan twice. `--call-off` ended with 0, and the sirens sounded on.

**Cause.** The route took an earlier run only if a step was open, and a siren that sounds reads `done`. With an id, as from the page and Python, it took no earlier run at all.

**Fix.** One route serves all three clients. It covers each earlier run of the plan that has a unit to reach, always logs its note, and returns those runs. A siren that failed may have been interrupted, so it gets the call-off too.

**Tests.** `test_a_call_off_stops_the_sirens_of_the_plans_earlier_run_that_reads_done`, through each client, and `test_a_call_off_by_id_tells_of_a_later_run_of_that_plan`.
