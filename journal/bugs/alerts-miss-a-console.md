# No alert fires for a dead second console, or one that keeps restarting

**Found by** the tester of the reports, with a real Prometheus.

**Cause.** The rule read only the job `emberline`, though each console needs its own. Each boot began the time of a pause again.

**Fix.** Any job whose name begins so counts, and a third restart in ten minutes fires an alert.

**Test.** `test_alerts.py`, which were expected failures before.
