# Recorded history calls raised a split's alarm again

**Found by** the developers, on paper.

**Cause.** A call had no time in it.

**Fix.** It repeats the slot of the label that prompted it, and counts only within 130 s of that.

**Left.** The two sides share no key, so whoever forges a label of the future while the split lasts gets a call for that time.

**Test.** `RecordedCalls.DoNotRaiseTheAlarmOfASplitAgain`.
