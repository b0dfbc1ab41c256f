# A delivered command was called `unsent`

**Found by** the fault search, on one of 30,000 seeds: `emberline swarm --first 97026394 --seeds 1 --trace`.

**How it showed.** A console sent a command just behind the order that revoked it, lost its disk, and took the retry. That went `in_doubt`, and then `unsent`. The log had the command, as `forged`, so no application would have acted on it.
On real processes the emptied console was not admitted again, and the retry stayed `in_doubt` for good.

**Cause.** A node told its console of no forged entry that this disk had not stamped, so that [a replacement sends the retry](retry-answered-with-forged-entry.md). The revoked unit itself then searched a log with that entry left out.

**Fix.** Past the order that ends this unit, every entry under its id is checked and told. The retry reads as on the first disk: `accepted` and `forged`, which is 409 `revoked`.

**The same mistake elsewhere.** A node withholds an entry of its own while it cannot judge the proof, and the search could end meanwhile. Nothing that may have gone out is now `unsent` while an entry is withheld. This was found by reading.

**A second cause,** which the search showed on seed 132000838, also before this fix. A console that was not admitted read its own entry, so the command had an index and was still `pending`. A new bundle then put every open command in doubt, and the end of the search made that one `unsent`, though it applied.
A leftover with an index is now `accepted`, as at an admission (`Retry.ANewBundlePutsNoCommandInDoubtThatHasItsIndex`). This was not tried on real processes.

**Cost.** A command beside a withheld entry stays `in_doubt` for as long, which at a console with no keys from an old register can be for good.

**Wrong guesses.** `reject` and `has_key_taken_by` had no part in it.

**Left.** A restart forgets a withheld entry that this disk did not stamp. That takes a revoked console that also started at the present, which is not admitted again.

**Tests.** `VerdictStory.ARevokedConsoleOnAnEmptyDiskFindsItsRetryBehindTheOrder`, `Retry.ASearchCallsNothingUnsentWhileTheNodeWithholdsAnEntryForItsProof`, and the seeds in `test_found_seeds.py`.
