# The last of twelve consoles took 84 s to notice a cut

**Found by** the tester of the order, in an idle mesh.

**Cause.** It waited for its turn to pulse, 3 s for each console before it, though those were out of reach.

**Fix.** A console that has seen no message for 59 s pulses at once. The same run now takes 60 s. If the first four consoles are all dead, the rest pulse together once.

**Test.** `StatusStory.TheLastOfTwelveConsolesNoticesInAboutAMinuteThatItsPartIsCutOff`.
