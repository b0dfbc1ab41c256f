# `run` ended with 3 and no id after the plan had gone out

The tester of a crew's jobs restarted the console while `run` waited for reports.

**Cause.** A poll that failed ended the program.

**Fix.** The id is printed before anything is sent. A poll that fails leaves the last table standing, so the job ends with 4.

**Tests.** `test_a_run_whose_console_goes_off_is_undecided_and_has_its_id`.
