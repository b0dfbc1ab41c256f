# What the cures after 3.0.0 cost

`bench/compare.py` played `1efd0f66` and `7818a7cd` once on each of the first ten incidents of seed 885658.

Nine gave the same figures in both. In the other, the p99 rose from 4.77 to 5.24 s, and the cost from 0.517 to 0.518. Five are over a cost of 0.6 in both.

It then played `1efd0f66` and `74260fcd` on incidents 11 to 18 of seed 618037. The median p99 went from 6.47 to 6.44 s, and the median cost from 0.47 to 0.48. The worst changes were a p99 from 4.32 to 5.16 s, a confirmation from 4.36 to 5.51 s, and a cost from 0.473 to 0.489. One is over 0.6 in both.

Incidents hardly reach the cures' dearer paths: lists of zones, lone countermands, late signatures and strays. Those costs are computed in each cure's own page, and not measured.
