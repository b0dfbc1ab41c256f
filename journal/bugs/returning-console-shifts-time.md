# A returning console moved mesh time on, and sirens sounded 30 s early

**Found by** the tester of the clients' record: the field had been off for 30 s while that console was away on its battery.

**Cause.** The leap voided all ages, and the console's hellos then restored them. They were too large, which is safe for an expiry and wrong for an act that is timed by the stamp.

**Fix.** A leap of over 1 s is a break, before which no age is known. Sources and voters tell theirs in hellos, so that the returning console and later boots learn of it. Expiries still use the restored bound.
The logbook marks as estimated what it got in the minute before it heard of a break.

**Cost.** A bit in each hello, and about 4 bytes after a break. Sirens that were waiting report "time unknown".

**Test.** `FreshnessStory.AConsoleThatKeptTimeThroughAPowerCutLeavesNobodyAFalseAge`, and `DayClock.WhatItRefilledJustBeforeItHeardOfABreakIsAnEstimate`.
