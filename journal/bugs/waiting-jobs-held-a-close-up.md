# Six waiting jobs kept a Close from the console

The tester of outside programs found it by reading. At a cut-off console each job's request waits for up to a minute, and a browser has six connections to one address.

**Cause.** Nothing bounded the requests that wait.

**Fix.** Once three newer jobs have begun, in any tab, the page stops waiting for a job. The console goes on with it, and its row reads "unknown". Refusing the fourth job was rejected, since it may be a call-off.

**Tests.** `test_waiting_jobs_leave_a_connection_for_a_close`, with one tab and with three.
