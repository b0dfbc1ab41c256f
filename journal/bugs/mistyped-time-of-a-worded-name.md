# `open north-gate=ten` opens the other gates

**Found by** the tester of the gate's second fixes.

**Cause,** as read. A relay knows no other unit's name, so it guesses by a last digit.

**Fix.** A pair is a time too if its value is a number in words, or its name ends in the topic's. Taking every pair for a time was tried, and would refuse `open reason=fire`.

**Left.** `open canyon=soon` has the very form of `open reason=fire`, so the units other than "canyon" open at once. Only one that knew every name could tell them apart.

**Tests.** `Gate.DoesNotOpenAtOnceForAMistypedTime…`. `ActOpenBug.AWordForATime…` is expected to fail.
