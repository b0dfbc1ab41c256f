# A call-off took every place, and an urgent "close" was refused

The tester of the first fixes called off a plan that had been run 60 times. It sent 456 urgent commands at once.

**Cause.** [The fix for earlier runs](call-off-left-earlier-run.md) sends a call-off to each siren of each, since none is known to have ended.

**Fix.** They go in batches of about 32, the newest runs first, and only the first batch is urgent.

**Tests.** `test_a_call_off_of_many_earlier_runs_takes_few_urgent_places`.
