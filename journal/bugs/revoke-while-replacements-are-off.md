# `revoke` stops a small mesh whose replacements are off again

**Found by** the tester of the seats' last fixes.

**Cause.** Not traced. The replacements had enrolled, and were switched off during their refill.

**Open.** No fix was tried. No test shows it.
