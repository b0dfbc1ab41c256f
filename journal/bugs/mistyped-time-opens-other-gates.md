# A mistyped time opens the other gates at once

**Found by** a reader of the code, with `open gate-3=ten` to a zone.

**Cause.** A pair counted as a time only if it named this unit, or its value began with a number.

**Fix.** So does one whose name ends in a digit. Any other, such as `reason=fire`, is still the program's own.

**Test.** `Gate.DoesNotOpenAtOnceForAMistypedTime…`.
