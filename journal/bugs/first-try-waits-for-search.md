# A first try typed before the admission waited for the whole log

**Found by** the tester of the clients: at a wiped console an urgent command expired, and held back a later one.

**Cause.** Only a first try of the present admission was excused, since its client might have retried it at another copy meanwhile.

**Fix.** The admission names the stamp of the last command that any boot sent. A first try that came later, in unbroken mesh time, is in no log. Admissions that show no other boot's commands no longer count.

**Test.** `Retry.AFirstTryFromBeforeTheAdmissionGoesIfNoOtherBootHasSentSince`.
