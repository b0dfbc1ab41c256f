# The fault search excused too much, and saw too little

**Found by** a review of the search, and by forks that the testers found and it had not.

**Cause.** Past the voters' limits it excused any failure after the heal, a halt or a loss too. Its power came back only once, and it struck out a third old disk whenever five voters restarted.

**Fix.** Only a pause is excused. Half the seeds of `lost_seconds` flicker, and three old disks of nine are always allowed.

**Test.** With the flicker, the earlier ordering fails seeds 168 and 280 of `swarm --trait lost_seconds`.

**What is left.** It still allows 180 s to recover. The three slow seeds have [a cause in common](failed-ballots-clog-the-neck.md).
