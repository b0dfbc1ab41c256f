# At a replacement, a forged copy made the true command a repeat

**Found by** the reader who sorted the testers' finds by cause.

**Cause.** A replacement called every wrong MAC `unproven`, for ever, and an unproven entry counted as a try.

**Fix.** Once a console has made one MAC under the new unit's key, a wrong one is `forged`. Between the enrolment and then, the unit cannot tell a copy from a true try, so the later entry reads `unknown`, and `act` reports that it failed.

**Test.** `AtAReplacement.AForgedCopyMakesNoCommandARepeat`.
