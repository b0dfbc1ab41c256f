# What the cures after 3.0.0 cost

`bench/compare.py` played `1efd0f66` and `7818a7cd` once on each of the first ten incidents of seed 885658.

Nine gave the same figures in both. In the other, the p99 rose from 4.77 to 5.24 s, and the cost from 0.517 to 0.518. Five are over a cost of 0.6 in both.

It then played `1efd0f66` and `74260fcd` on incidents 11 to 18 of seed 618037. The median p99 went from 6.47 to 6.44 s, and the median cost from 0.47 to 0.48. The worst changes were a p99 from 4.32 to 5.16 s, a confirmation from 4.36 to 5.51 s, and a cost from 0.473 to 0.489. One is over 0.6 in both.

On incidents 21 to 28 of seed 219682, against `05cfac6f` or a close ancestor, the median p99 went from 5.51 to 5.37 s, at a cost of 0.57 in both. The worst changes were from 6.9 to 8.7 s, and from 0.56 to 0.60.

Last, `bench/run.py` played `1efd0f66` and `e33dd6c9` on 18 incidents and 14 rows, for each of the seeds 985001001 to 985001003. [Performance](release-4.md#beside-300) has the table.
Each simulation was given 160 s, and 42 incidents finished in both builds. Their median p99 went from 5.0 to 5.1 s, at a cost of 0.59 in both. The worst changes were a p99 from 8.5 to 9.7 s, a cost from 0.734 to 0.751, and a catch-up from 3.8 to 5.5 s.
`cut-at-peak` caught up later on all three seeds: in 8.35, 8.24 and 12.4 s, for 6.28, 7.98 and 11.6. One seed of `sinr-5` went from 3.65 to 5.04 s. Neither was traced.

Incidents hardly reach the cures' dearer paths: lists of zones, lone countermands, late signatures and strays. Those costs are computed in each cure's own page, and not measured.
