"""The clients that submit. Each sees one command through, retrying with its key across every failure."""

import threading
import time
import uuid
from dataclasses import replace

from . import api
from .part import Part
from .plan import DEFAULT_EXPIRY_S, POINT, Offer, name_of
from .processes import Address
from .record import Event, identify

SETTLED = ("accepted", "expired", "in_doubt", "unsent")
WAIT_S = 3  # Short, so that waits run out and retries are common.
REUSE_ONE_IN = 10
DOUBT_ONE_IN = 4


class Sender:
    def __init__(self, part: Part, offer: Offer, newest_index: int, key: str | None = None) -> None:
        self._part = part
        self._offer = offer
        self._chance = part.settings.chance(offer.name)
        self._console = offer.console  # The one that it last submitted to,
        self._disk: int | None = None  # and on which disk.
        self._accepted = False
        self._is_refused = False  # At first asking.
        self._ticket: int | None = None
        condition = None if offer.quiet_for is None else max(newest_index - offer.quiet_for, 0)
        since = part.cursors.get(condition, condition) if condition and condition % 2 else condition
        self._key = key or (str(uuid.uuid5(uuid.NAMESPACE_OID, offer.name)) if offer.roams else offer.name)
        self._options: Event = {
            "retry_key": self._key,
            "first_try": str(key is None).lower(),
            "urgent": str(offer.urgent).lower(),
            **({} if offer.expiry_s == DEFAULT_EXPIRY_S else {"expiry_s": offer.expiry_s or "never"}),
            **({"targets": self._spell_targets()} if offer.targets else {}),
            **({"subject": offer.subject} if offer.subject else {}),
            **({"require_proof": "true"} if offer.require_proof else {}),
            **({} if condition is None else {"if_quiet_since": since}),
        }
        part.recorder.write(
            "command", **identify(offer.payload), console=offer.console, targets=offer.targets, urgent=offer.urgent,
            if_quiet_since=condition, expiry_s=offer.expiry_s, reuses=key, zone=offer.zone, subject=offer.subject,
            require_proof=offer.require_proof, by_roster=offer.by_roster,
        )

    def _spell_targets(self) -> str:
        if self._offer.zone:
            return f"zone:{self._offer.zone}"
        if self._offer.by_roster:
            return POINT
        movers = self._part.settings.mover_ids()
        return ",".join(name_of(one) if one % 2 and one not in movers else str(one) for one in self._offer.targets)

    def _move_on(self) -> None:
        if self._offer.roams:
            others = [console for console in self._part.console_ids() if console != self._console]
            self._console = self._chance.choice(others or [self._console])

    def try_once(self) -> None:
        """A stolen console's commands may never be settled."""
        self._submit(self._part.reach(self._offer.console), self._offer.wait)

    def see_through(self) -> None:
        """Ends once the command is settled, or refused at first asking. It retries on whatever disk the console has."""
        wait = self._offer.wait
        while True:
            status, body = self._submit(self._part.reach(self._console), wait)
            if body.get("state") in SETTLED:
                if self._chance.randrange(REUSE_ONE_IN) == 0:
                    self._reuse_key()
                return
            if status == 200:
                wait = "accepted"
            elif self._is_refused:
                return
            self._move_on()
            self._part.sleep()

    def see_through_and_doubt(self, calm: threading.Event) -> None:
        """Some senders act as if the answer had been lost, and retry as soon as the console has another disk."""
        self.see_through()
        if self._offer.roams and self._accepted:
            self._move_on()
            self.see_through()
        doubts = self._chance.randrange(DOUBT_ONE_IN) == 0
        while doubts and self._accepted and not calm.is_set():
            self._part.sleep()
            if self._part.nodes[self._console].disk != self._disk:
                self.see_through()

    def ask_again(self) -> None:
        """Asks long afterwards, until no doubt is left. On another disk, a dropped command's key would send it anew."""
        while self._ticket is not None:
            address = self._part.reach(self._console)
            if self._accepted or address.disk == self._disk:
                _, body = self._submit(address, "accepted")
            else:
                began = time.time()
                status, body = api.request(address, f"/v1/commands/{self._ticket}")
                self._note_answer(address, began, None, status, body)
            if body.get("state") != "in_doubt" and body.get("error") not in ("catching_up", "timed_out"):
                return
            self._part.sleep()

    def _submit(self, address: Address, wait: str) -> tuple[int, Event]:
        began, is_first, self._disk = time.time(), self._disk is None, address.disk
        self._part.recorder.write("ask", command=self._offer.name, node=address.node, began=began)
        status, body = api.request(
            address, "/v1/commands", self._offer.payload, wait=wait, timeout_s=WAIT_S, **self._options
        )
        self._options["first_try"] = "false"
        self._note_answer(address, began, wait, status, body)
        if is_first and status and "ticket" not in body:
            self._is_refused = True
            self._part.scenes.add("refusal")
        self._accepted |= body.get("state") == "accepted"
        if body.get("state") != "saving":
            self._ticket = body.get("ticket", self._ticket)
        return status, body

    def _note_answer(self, address: Address, began: float, wait: str | None, status: int, body: Event) -> None:
        if status:
            self._part.recorder.write(
                "answer", command=self._offer.name, node=address.node, booted=address.booted, began=began, wait=wait,
                status=status, body=body,
            )

    def _reuse_key(self) -> None:
        """Other bytes under the same key are another command."""
        name = f"{self._offer.name}-impostor"
        impostor = replace(self._offer, name=name, payload=f"{name}|".encode())
        Sender(self._part, impostor, 0, key=self._key).see_through()
