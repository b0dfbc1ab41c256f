# Two retries from before an upgrade were still sent

**Found by** the developer of the first cure, by reading.

**Cause.** Nothing read the Bloom filter of an urgent entry of 2.0.0. And a short command of the second 1.0.0 has a tag of the units that its names meant then.

**Fix.** A filter puts the keys that it names in doubt, but for those whose list is in the log. A retry by name is also sought under each list of units that its words have gone to. A disk that had the entry before this release has neither trace in its index.

**Test.** `EndingsOfFormat3.AFilterAlone…` and `EndingsOfFormat3.ANewDiskFinds…`.
