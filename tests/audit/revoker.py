"""The technician who revokes the stolen units while load and faults go on."""

import subprocess
import time
from pathlib import Path

from .part import Part

TRY_S = 10  # Short, so that it is often run again, and at another console.
CENSUS_UNITS_S = 4  # But a try must outlast a census.
UNFINISHED = (3, 4)  # Exit codes: unreachable, and not decided yet.


def revoke(part: Part, program: Path, field: Path, start: float) -> None:
    settings = part.settings
    chance, consoles = settings.chance("revoker"), part.console_ids()
    timeout_s = max(TRY_S, settings.nodes // CENSUS_UNITS_S)
    part.sleep_until(start + settings.revoke_at_s())
    while True:
        address, began = part.reach(chance.choice(consoles)), time.time()
        command = [str(program), "revoke", *map(str, settings.stolen_ids()), "--register", str(field / "bundles")]
        command += ["--url", f"http://{address.host}", "--timeout", str(timeout_s)]
        command += ["--token-file", str(field / "bundles" / str(address.node) / "api-token")]
        result = subprocess.run(command, capture_output=True, text=True)
        part.recorder.write(
            "revoke", node=address.node, began=began, code=result.returncode, words=result.stdout + result.stderr
        )
        if result.returncode == 0:
            return
        # Each try calls its own census, which takes mesh time, and that may be slower than this machine's clock.
        if "longer --timeout" in result.stdout + result.stderr:
            timeout_s *= 2
        part.sleep()
