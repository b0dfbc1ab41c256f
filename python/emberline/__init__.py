"""A client of an Emberline node's HTTP API, which docs/operators/api.md describes."""

import base64
import contextlib
import http.client
import ipaddress
import json
import os
import secrets
import selectors
import socket
import ssl
import time
import urllib.parse
import uuid
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

__all__ = ["Command", "Entry", "NoAnswer", "Node", "Refused"]

Document = dict[str, Any]
Option = str | float | bool | None

PATIENCE_S = 30  # beyond any wait that is asked for
WAIT_S = 60  # the node's own for a command, which it multiplies by the radio's slow-down
RECONNECT_S = 1
PASSING_ERRORS = ("catching_up", "refilling", "too_many_requests")


class Refused(Exception):
    """The node's own answer. If `document` has a ticket, the command exists, and has not got as far as asked."""

    def __init__(self, document: Document) -> None:
        super().__init__(document["message"])
        self.error: str = document["error"]
        self.document = document


class NoAnswer(ConnectionError):
    """No whole answer came. A command may still be delivered: send it again with this `retry_key`."""

    retry_key: str | None = None


@dataclass(frozen=True)
class Entry:
    cursor: str
    index: int
    console: int
    payload: bytes
    verdict: str
    expiry: Literal["live", "expired", "unknown"]
    catch_up: bool
    document: Document = field(repr=False)  # every field of docs/openapi.yaml


@dataclass(frozen=True)
class Command:
    ticket: int
    state: str
    index: int | None
    cursor: str | None
    confirmed: bool
    summary: str
    document: Document = field(repr=False)


def _fresh_key(payload: bytes, targets: str, urgent: bool) -> str:
    """A UUID that tells when the command was given, so that no retry of it follows a later urgent one."""
    try:
        clock = Path("/proc/sys/kernel/random/boot_id").read_text()[:8]
    except OSError:
        return str(uuid.uuid4())
    digits = f"{clock}{time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 10**6:011x}{secrets.randbits(28):07x}"
    checksum = zlib.crc32(f"{digits} {urgent:d} {targets} ".encode() + payload) & 0xFFFF
    return f"{digits[:8]}-{digits[8:12]}-8{digits[12:15]}-8{digits[15:18]}-{digits[18:]}{checksum:04x}"


class Node:
    """Each call has a connection of its own, so threads may share one Node."""

    def __init__(self, data: str | os.PathLike[str] = "/var/lib/emberline/data", *, url: str | None = None,
                 token: str | None = None, certificate: str | os.PathLike[str] | None = None) -> None:
        """The node that runs in the folder `data`, or else that at `url`, whose bundle has the other two."""
        if (url is None) != (token is None):
            raise ValueError("give both url and token, or neither")
        self._data, self._trust = Path(data), ssl.create_default_context(cafile=certificate)
        self._address = None if url is None else {"url": url, "token": token}

    def status(self) -> Document:
        return self._ask("GET", "/v1/status", {})

    def send(self, payload: str | bytes, *, to: str | int | None = None,
             wait: Literal["queued", "accepted", "delivered", "confirmed"] = "accepted",
             timeout_s: float | None = None,
             expiry_s: float | Literal["never"] | None = None, urgent: bool = False, subject: str | None = None,
             if_quiet_since: str | None = None, retry_key: str | None = None) -> Command:
        """`to` has ids or names with commas between them, or is "zone:NAME". Without it, this is a broadcast."""
        body = payload.encode() if isinstance(payload, str) else payload
        first_try = retry_key is None
        if retry_key is None:
            retry_key = _fresh_key(body, "" if to is None else str(to), urgent)
        options: dict[str, Option] = {
            "targets": to, "wait": wait, "timeout_s": timeout_s, "expiry_s": expiry_s, "urgent": urgent,
            "subject": subject, "if_quiet_since": if_quiet_since, "retry_key": retry_key, "first_try": first_try}
        try:
            sent = self._ask("POST", "/v1/commands", options, body)
        except NoAnswer as failure:
            failure.retry_key = retry_key
            raise
        return Command(sent["ticket"], sent["state"], sent["index"], sent["cursor"], sent["confirmed"],
                       sent["summary"], sent)

    def log(self, after: str | None = None, *, follow: bool = False) -> Iterator[Entry]:
        """Every entry after that cursor. A follower outlasts the node's restarts, with no gap and no repeat."""
        return self._read("/v1/log", after, follow)

    def inbox(self, after: str | None = None, *, follow: bool = False) -> Iterator[Entry]:
        """Likewise, those that name this unit, are proven and apply."""
        return self._read("/v1/inbox", after, follow)

    def done(self, entry: Entry, *, state: str | None = None) -> None:
        self._ask("POST", f"/v1/log/{entry.cursor}/done", {"state": state})

    def failed(self, entry: Entry, reason: str | None = None, *, state: str | None = None) -> None:
        self._ask("POST", f"/v1/log/{entry.cursor}/failed", {"reason": reason, "state": state})

    def _read(self, path: str, after: str | None, follow: bool) -> Iterator[Entry]:
        while True:
            try:
                for line in self._lines("GET", path, {"after": after, "follow": follow}):
                    after = line["cursor"]
                    if "end" not in line:
                        yield Entry(line["cursor"], line["index"], line["console"],
                                    base64.b64decode(line["payload_base64"]), line["verdict"], line["expiry"],
                                    line["catch_up"], line)
            except (NoAnswer, Refused) as failure:
                if not follow or (isinstance(failure, Refused) and failure.error not in PASSING_ERRORS):
                    raise
                if isinstance(failure.__cause__, TimeoutError):
                    continue  # the log was only quiet, or a new connection will show otherwise
            if not follow:
                return
            time.sleep(RECONNECT_S)

    def _ask(self, method: str, path: str, options: dict[str, Option], body: bytes | None = None) -> Document:
        lines = list(self._lines(method, path, options, body))
        if len(lines) != 1:
            raise NoAnswer("the answer is not a node's")
        return lines[0]

    def _connect(self, url: str, patience_s: float) -> http.client.HTTPConnection:
        parts = urllib.parse.urlsplit(url)
        if parts.scheme == "http" and _is_this_machine(parts.hostname):
            return http.client.HTTPConnection(parts.netloc, timeout=patience_s)
        if parts.scheme != "https":
            raise ValueError(f"{url} must begin with https://, or with http:// and an address of this machine")
        return http.client.HTTPSConnection(parts.netloc, timeout=patience_s, context=self._trust)

    def _await_default(self, connection: http.client.HTTPConnection) -> None:
        with selectors.DefaultSelector() as selector:
            selector.register(connection.sock, selectors.EVENT_READ)
            # TLS may send records of its own before the answer.
            if isinstance(connection.sock, ssl.SSLSocket) or not selector.select(PATIENCE_S):
                connection.sock.settimeout(WAIT_S * self.status()["radio"]["slowdown"] + PATIENCE_S)

    def _lines(self, method: str, path: str, options: dict[str, Option],
               body: bytes | None = None) -> Iterator[Document]:
        query = urllib.parse.urlencode({name: str(value).lower() if isinstance(value, bool) else value
                                        for name, value in options.items() if value is not None})
        patience_s = PATIENCE_S + float(options.get("timeout_s") or 0)
        try:
            address = self._address or json.loads((self._data / "api.json").read_text())  # a restart may change it
            with contextlib.closing(self._connect(str(address["url"]), patience_s)) as connection:
                connection.request(method, f"{path}?{query}", body, {"Authorization": f"Bearer {address['token']}"})
                if "wait" in options and options["timeout_s"] is None:
                    self._await_default(connection)
                answer = connection.getresponse()
                if answer.status != http.HTTPStatus.OK:
                    refusal = json.load(answer)
                    if isinstance(refusal, dict) and {"error", "message"} <= refusal.keys():
                        raise Refused(refusal)
                    raise http.client.HTTPException(f"status {answer.status} is not from a node")
                rest = b""
                while piece := answer.read1():  # readline() would take a cut for the end
                    *lines, rest = (rest + piece).split(b"\n")
                    yield from map(json.loads, lines)
                if rest or answer.length:
                    raise http.client.IncompleteRead(rest)
        except (PermissionError, ssl.SSLCertVerificationError):
            raise  # asking again would not help
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as cause:
            raise NoAnswer(f"no answer from the node: {cause}") from cause


def _is_this_machine(host: str | None) -> bool:
    """A token must not cross a network in the clear."""
    try:
        if host == "localhost" or (address := ipaddress.ip_address(host or "")).is_loopback:
            return True
        with socket.socket(socket.AF_INET6 if address.version == 6 else socket.AF_INET, socket.SOCK_DGRAM) as probe:
            if address.version == 4:  # which would send from its first address in that subnet
                probe.bind((host, 0))
            probe.connect((host, 1))  # which sends nothing, and fails from another machine's address
            return bool(probe.getsockname()[0] == probe.getpeername()[0])
    except (ValueError, OSError):
        return False
