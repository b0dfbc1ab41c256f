"""The audit in real time. See docs/maintainers/audit.md."""
