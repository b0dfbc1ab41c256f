# A safe event happens twice

**Found by** the tester of `act`'s fixes, by killing `act --once --safe sound` in mid-sound.

**Cause.** Only unsafe events are recorded as begun.

**Fix.** A safe event is recorded just before it runs. Like any other, it fails as "interrupted" if it may have happened, also after a swap. The model had a swapped siren repeat it.

**Test.** `Event.ASafeEventHappensOnce…`, `Event.ThatIsSafeHappens…` and `ActModel`.
