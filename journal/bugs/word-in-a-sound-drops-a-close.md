# A "sound" with the word "close" in it dropped a "close"

**Found by** two testers. It stopped a retry, and a zone's waiting "close". A plain "sound" did the same to a "close" with the word "sound".

**Cause.** Such a command counted as surely moving both kinds, and as meant for neither.

**Fix.** Its action says what it moves. Its other words are a doubt, which can cost only an "open" or a "stop".

**Test.** `test_an_urgent_retry_gives_way_by_the_actions…`, `test_a_zones_urgent_sound_leaves…`, `KeyDate.ASoundThatMayBeForGatesToo…`.

**Cost.** An urgent entry in such words has one more mark.
