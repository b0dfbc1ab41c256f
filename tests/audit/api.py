"""HTTP as any client would speak it."""

import http.client
import json
from contextlib import closing
from typing import Any, Iterator
from urllib.parse import urlencode

from .processes import Address
from .record import Event, condense

PATIENCE_S = 10  # Then a client gives up on a frozen node, and tries again.
BROKEN = (OSError, http.client.HTTPException)


def _open(address: Address) -> closing[http.client.HTTPConnection]:
    return closing(http.client.HTTPConnection(address.host, timeout=PATIENCE_S))


def _headers(address: Address) -> dict[str, str]:
    return {"Authorization": f"Bearer {address.token}"}


def request(address: Address, path: str, body: bytes | None = None, **options: Any) -> tuple[int, Event]:
    """Posts if there is a body. Status 0 means that no answer came, so the request may or may not have acted."""
    try:
        with _open(address) as connection:
            method = "GET" if body is None else "POST"
            connection.request(method, f"{path}?{urlencode(options)}", body, _headers(address))
            response = connection.getresponse()
            text = response.read()
    except BROKEN:
        return 0, {}
    # A kill within the headers looks like an answer with no body.
    return (response.status, condense(json.loads(text))) if text else (0, {})


def metric(address: Address, name: str) -> float | None:
    """The sum over its labels."""
    try:
        with _open(address) as connection:
            connection.request("GET", "/metrics", headers=_headers(address))
            samples = connection.getresponse().read().decode().splitlines()
    except BROKEN:
        return None
    values = [float(sample.split()[-1]) for sample in samples if sample.startswith(name)]
    return sum(values) if values else None


def whole_list(address: Address, path: str, **options: Any) -> tuple[int, list[Event]]:
    """Gives a list that came to its proper end, or an error as its one line. Status 0 means that it broke off."""
    try:
        with _open(address) as connection:
            connection.request("GET", f"{path}?{urlencode(options)}", headers=_headers(address))
            response = connection.getresponse()
            if not response.chunked and response.length is None:  # It was killed within the headers.
                return 0, []
            return response.status, [condense(json.loads(line)) for line in response.read().splitlines()]
    except BROKEN:
        return 0, []


def lines(address: Address, path: str, **options: Any) -> Iterator[Event]:
    """Gives the whole lines of a list, until it ends or breaks."""
    try:
        with _open(address) as connection:
            connection.request("GET", f"{path}?{urlencode(options)}", headers=_headers(address))
            response = connection.getresponse()
            while response.status == 200 and (line := response.readline()).endswith(b"\n"):
                yield condense(json.loads(line))
    except BROKEN:
        return
