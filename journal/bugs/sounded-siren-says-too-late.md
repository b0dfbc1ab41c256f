# A siren that did sound says "too late"

**Found by** the tester of the page and the tools, by killing `act` during a timed sounding. No release had this.

**Cause.** Every other reason was weighed before "interrupted".

**Fix.** That one comes first.

**Test.** `Event.ThatHadBegunFailsAsInterruptedWhateverElseIsTrueOfIt`.
