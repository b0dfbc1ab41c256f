# An "open" that was held up followed its sender's urgent "close" at another console

**Found by** the tester of the clients' record. The "close" lay behind it in a pipeline, and was retried.

**Cause.** Only retries heeded the dates in the log.

**Fix.** The first try of an "open" or a "stop" does too. It waits for the log if a cut or a stall has held it up, but is never given up for that.

**Test.** `KeyDate.AnOpenThatWasHeldUp…`.
