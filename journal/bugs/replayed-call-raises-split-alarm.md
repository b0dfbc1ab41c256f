# Recorded history calls raised a split's alarm again

**Found by** the developers, on paper.

**Cause.** A call had no time in it.

**Fix.** It repeats the slot of the label that prompted it, and counts only within 130 s of that.

**Left.** The two sides share no key, so whoever forges a label of the future while the split lasts gets a call for that time. `RecordedCalls.OpenBugNorDoThose…` is expected to fail.
Two cures were judged on paper. A call could repeat the prompting frame's tag, but only its sender would know that, and the alarm needs several calls at one node within a minute. It could repeat the whole frame, which does not fit. Either could lose a true alarm to prevent a false one.

**Test.** `RecordedCalls.DoNotRaiseTheAlarmOfASplitAgain`.
