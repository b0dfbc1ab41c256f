# What the cures after 3.0.0 cost

`bench/compare.py` played `1efd0f66` and `7818a7cd` once on each of the first ten incidents of seed 885658.

Nine gave the same figures in both. In the other, the p99 rose from 4.77 to 5.24 s, and the cost from 0.517 to 0.518. Five are over a cost of 0.6 in both.

Incidents hardly reach the cures' dearer paths: lists of zones, lone countermands, late signatures and strays. Those costs are computed in each cure's own page, and not measured.
