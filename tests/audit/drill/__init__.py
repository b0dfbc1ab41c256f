"""Real gates and sirens, under changes of the roster and faults. See docs/maintainers/audit.md."""
