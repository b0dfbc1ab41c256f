"""What a client sends to say when it gave a command. The tests' consoles all have this machine's clock."""

import itertools
import time
import zlib
from pathlib import Path

BOOT = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
CHANCES = itertools.count()


def now_ms():
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 10**6


def span(start_ms, end_ms):
    return ("" if start_ms is None else f"{BOOT}.{start_ms}") + f"..{BOOT}.{end_ms}"


def given_now(text, targets, urgent=False, giver=7, count=None):
    """The options of any try of a command that another machine gives at this moment."""
    ms = now_ms()
    digits = f"{giver:08x}{ms if count is None else count:011x}{next(CHANCES):07x}"
    checksum = zlib.crc32(f"{digits} {urgent:d} {text}".encode()) & 0xFFFF
    return {"targets": targets, "urgent": str(urgent).lower(), "given": span(ms, ms + 1),
            "retry_key": f"{digits[:8]}-{digits[8:12]}-8{digits[12:15]}-8{digits[15:18]}-{digits[18:]}{checksum:04x}"}
