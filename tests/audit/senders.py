"""The clients that submit. Each sees one command through, retrying with its key across every failure."""

import time
from dataclasses import replace

from . import api
from .part import Part
from .plan import Offer
from .processes import Address
from .record import Event, identify

SETTLED = ("accepted", "expired", "cancelled", "in_doubt", "unsent")
WAIT_S = 3  # Short, so that waits run out and retries are common.
REUSE_ONE_IN = 10


class Sender:
    def __init__(self, part: Part, offer: Offer, newest_index: int, key: str | None = None) -> None:
        self._part = part
        self._offer = offer
        self._disk: int | None = None
        self._ticket: int | None = None
        condition = None if offer.quiet_for is None else max(newest_index - offer.quiet_for, 0)
        self._options: Event = {
            "retry_key": key or offer.name,
            "first_try": str(key is None).lower(),
            "expiry_s": offer.expiry_s or "never",
            "urgent": str(offer.urgent).lower(),
            **({"targets": ",".join(map(str, offer.targets))} if offer.targets else {}),
            **({} if condition is None else {"if_quiet_since": condition}),
        }
        part.recorder.write(
            "command", **identify(offer.payload), console=offer.console, targets=offer.targets, urgent=offer.urgent,
            if_quiet_since=condition, expiry_s=offer.expiry_s, reuses=key,
        )

    def see_through(self) -> None:
        """Ends once the command is settled, refused at first asking, or left behind on a disk that is gone."""
        wait = self._offer.wait
        first = True
        while address := self._same_disk():
            status, body = self._submit(address, wait)
            if body.get("state") in SETTLED:
                if self._part.settings.chance(self._offer.name).randrange(REUSE_ONE_IN) == 0:
                    self._reuse_key(address)
                return
            if status == 200:
                wait = "accepted"
            elif first and status and "ticket" not in body:
                return
            first = False
            self._part.sleep()

    def ask_again(self) -> None:
        """Repeats the submission long afterwards. A changed disk may forget the key, so there it asks by ticket."""
        if self._ticket is None:
            return
        if address := self._same_disk():
            self._submit(address, "queued")
            return
        address, began = self._part.reach(self._offer.console), time.time()
        status, body = api.request(address, f"/v1/commands/{self._ticket}")
        self._note_answer(began, None, status, body)

    def _same_disk(self) -> Address | None:
        address = self._part.reach(self._offer.console)
        if self._disk is None:
            self._disk = address.disk
        return address if address.disk == self._disk else None

    def _submit(self, address: Address, wait: str) -> tuple[int, Event]:
        began = time.time()
        self._part.recorder.write("ask", command=self._offer.name, began=began)
        status, body = api.request(
            address, "/v1/commands", self._offer.payload, wait=wait, timeout_s=WAIT_S, **self._options
        )
        self._options["first_try"] = "false"
        self._note_answer(began, wait, status, body)
        if body.get("state") != "saving":
            self._ticket = body.get("ticket", self._ticket)
        return status, body

    def _note_answer(self, began: float, wait: str | None, status: int, body: Event) -> None:
        if status:
            self._part.recorder.write(
                "answer", command=self._offer.name, node=self._offer.console, began=began, wait=wait, status=status,
                body=body,
            )

    def _reuse_key(self, address: Address) -> None:
        name = f"{self._offer.name}-impostor"
        impostor = replace(self._offer, name=name, payload=f"{name}|".encode())
        Sender(self._part, impostor, 0, key=self._offer.name)._submit(address, "queued")
