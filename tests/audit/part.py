"""What the clients and faults of one machine share."""

import threading
import time
import traceback
from dataclasses import dataclass, field
from typing import Any, Callable

from .plan import Settings
from .processes import Address, Node
from .record import Recorder

RETRY_S = 0.2
WHOLE_READS_MAX = 4  # With hundreds at once, each is so slow that its node hangs up.


class Stopped(Exception):
    """The run is over, so a client or a fault ends where it is."""


@dataclass
class Part:
    settings: Settings
    mesh: str
    recorder: Recorder
    nodes: dict[int, Node]
    voters_ever: set[int]
    newest_index: int = 0  # The furthest that any reader has got.
    cursors: dict[int, str] = field(default_factory=dict)  # Of each index that any reader has got.
    scenes: set[str] = field(default_factory=set)  # Those that have come about, of the ones that `encores` can set.
    whole_reads: threading.Semaphore = field(default_factory=lambda: threading.Semaphore(WHOLE_READS_MAX))
    stopping: threading.Event = field(default_factory=threading.Event)

    def console_ids(self) -> list[int]:
        return [node for node in self.settings.console_ids() if node in self.nodes]

    def sleep(self, seconds: float = RETRY_S) -> None:
        if self.stopping.wait(max(seconds, 0)):
            raise Stopped

    def sleep_until(self, moment: float) -> None:
        self.sleep(moment - time.time())

    def reach(self, node: int) -> Address:
        self.sleep(0)
        while (address := self.nodes[node].address()) is None:
            self.sleep()
        return address

    def spawn(self, task: Callable[..., object], *arguments: Any) -> threading.Thread:
        def guarded() -> None:
            try:
                task(*arguments)
            except Stopped:
                pass
            except Exception:  # A client that fell over would check nothing, so it fails the run.
                self.recorder.write("died", process="a client", code=None, last_words=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def gather(self, threads: list[threading.Thread]) -> None:
        while any(thread.is_alive() for thread in threads):
            self.sleep()
