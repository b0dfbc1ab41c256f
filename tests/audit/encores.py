"""Scenes that the load and the faults bring about only by timing. Any that a run lacks is set in the healed mesh."""

import itertools
import resource

from .part import Part
from .plan import BURST, Offer
from .senders import Sender

LONG_BYTES = 900


def set_missing_scenes(part: Part, console: int) -> None:
    if not {"full disk", "refusal"} <= part.scenes:
        refuse_on_a_full_disk(part, console)
    for number in itertools.count():
        if "supersession" in part.scenes:
            return
        overtake_a_queue(part, console, f"overtaken{number}")


def refuse_on_a_full_disk(part: Part, console: int) -> None:
    part.scenes.discard("refusal")
    part.recorder.write("fault", fault="disk_full", node=console)
    part.nodes[console].limit_file_size(0)
    for name in (f"unsaved{number}" for number in itertools.count()):
        Sender(part, Offer(0, name, console, f"{name}|".encode(), wait="queued"), 0).try_once()
        if "refusal" in part.scenes:
            break
        part.sleep()
    part.nodes[console].limit_file_size(resource.RLIM_INFINITY)


def overtake_a_queue(part: Part, console: int, stem: str) -> None:
    """Long commands come at once, so they wait. An urgent one follows."""
    gate = min(set(part.settings.gate_ids()) & set(part.settings.kept_ids()))

    def sender(name: str, urgent: bool) -> Sender:
        payload = f"{name}|".encode() + part.settings.chance(name).randbytes(0 if urgent else LONG_BYTES)
        return Sender(part, Offer(0, name, console, payload, (gate,), urgent=urgent, wait="queued"), 0)

    routine = [sender(f"{stem}-{place}", False) for place in range(BURST)]
    part.gather([part.spawn(each.try_once) for each in routine])
    for each in [sender(stem, True), *routine]:
        each.see_through()
