"""A whole incident on real processes, from the peak to a `go-on`. See docs/maintainers/audit.md."""
