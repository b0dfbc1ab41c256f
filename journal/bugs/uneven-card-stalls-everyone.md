# An uneven card stalls everyone (open)

**Found by** the tester of the order. **Cause and test:** as in [one console's slow write](slow-card-stalls-others.md).
