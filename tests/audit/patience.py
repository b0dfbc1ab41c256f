"""Deadlines for work that takes mesh time, which a busy machine slows."""

import struct
import time
from pathlib import Path
from typing import Callable

STANDSTILL_S = 60  # Mesh time that has stood for so long is not merely slow.


def time_run_s(folder: Path) -> float:
    """By all the media whose key is `medium.key` in that folder."""
    try:
        return float(struct.unpack("=QQq", (folder / "medium.key.time").read_bytes())[2] / 1e6)
    except (OSError, struct.error):
        return 0


class Patience:
    """It is over once that many seconds have passed both on the wall and in the mesh, if the mesh's time runs."""

    def __init__(self, seconds: float, mesh_time: Callable[[], float], wall: Callable[[], float] = time.monotonic):
        self._seconds, self._mesh_time, self._wall = seconds, mesh_time, wall
        self._began = self._moved = wall()
        self._first = self._last = mesh_time()

    def is_over(self) -> bool:
        now = self._wall()
        if (reading := self._mesh_time()) != self._last:
            self._last, self._moved = reading, now
        stands = now - self._moved >= min(STANDSTILL_S, self._seconds)
        return now - self._began >= self._seconds and (reading - self._first >= self._seconds or stands)
