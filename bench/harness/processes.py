"""What /proc says of a process, which is named by its folder there."""

from pathlib import Path


def arguments_of(process: Path) -> list[str]:
    return (process / "cmdline").read_text().split("\0")


def cpu_seconds_by_thread(process: Path) -> dict[str, float]:
    """User and system time together. The scheduler's own count is finer than `stat`'s ticks."""
    return {thread.name: int((thread / "schedstat").read_text().split()[0]) / 1e9 for thread in process.glob("task/*")}


def numbers_in(text: str) -> dict[str, float]:
    """From lines of a name and a number, as in `io`, `smaps_rollup` and a node's metrics."""
    rows = [line.replace(":", " ").split() for line in text.splitlines()]
    return {row[0]: float(row[1]) for row in rows if len(row) > 1 and row[1].replace(".", "", 1).isdigit()}
