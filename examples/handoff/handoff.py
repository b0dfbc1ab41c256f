#!/usr/bin/env python3
"""Hands a named thing, such as a drone sector, from one console to another. Two can never both hold it.

    handoff.py --data /var/lib/emberline/data take sector-3

It exits with 0 if it is as asked, 1 if another console holds it, and 4 if that is not decided yet: run it again.
"""

import argparse
import http.client
import json
import sys
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any, NoReturn

Document = dict[str, Any]

UNDECIDED = 4
TRIES = 5


def call(data: Path, path: str, body: bytes | None = None, /, **query: object) -> list[Document]:
    address = json.loads((data / "api.json").read_text())
    request = urllib.request.Request(f"{address['url']}{path}?{urllib.parse.urlencode(query)}", body,
                                     {"Authorization": f"Bearer {address['token']}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=90) as answer:
        return [json.loads(line) for line in answer]


def read_holder(data: Path, thing: str) -> tuple[int | None, int]:
    """The console that holds it, and the last index that names it. From index 1, so a partial log is refused."""
    holder, last = None, 0
    for entry in call(data, "/v1/log", None, subject=thing, **{"from": 1}):
        last = entry["index"]
        if entry["verdict"] != "applies" or entry["if_quiet_since"] is None or not entry["authenticated"]:
            continue
        if entry["text"] == "take" and holder is None:
            holder = entry["console"]
        elif entry["text"] == "release" and holder == entry["console"]:
            holder = None
    return holder, last


def finish(thing: str, holder: int | None, code: int) -> NoReturn:
    print(f"{thing} is free" if holder is None else f"{thing} is held by console {holder}")
    sys.exit(code)


def hand_over(options: argparse.Namespace) -> NoReturn:
    [status] = call(options.data, "/v1/status")
    for _ in range(TRIES):
        holder, last = read_holder(options.data, options.thing)
        if options.verb == "who" or (holder == status["node"]) == (options.verb == "take"):
            finish(options.thing, holder, 0)
        if options.verb == "take" and holder is not None:
            finish(options.thing, holder, 1)
        try:
            call(options.data, "/v1/commands", options.verb.encode(), subject=options.thing, if_quiet_since=last,
                 wait="delivered", timeout_s=options.timeout)
        except urllib.error.HTTPError as refusal:
            answer = json.load(refusal)
            if answer["error"] != "overridden":
                raise OSError(answer["message"]) from refusal
    raise OSError("others keep naming it, or this console's commands carry no proof")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--data", type=Path, required=True, help="the console's data folder")
    parser.add_argument("--timeout", type=float, default=60, metavar="SECONDS", help="the longest wait, up to 60")
    parser.add_argument("verb", choices=["take", "release", "who"])
    parser.add_argument("thing")
    try:
        hand_over(parser.parse_args())
    except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
        print(f"handoff: not decided: {error}", file=sys.stderr)
        sys.exit(UNDECIDED)


if __name__ == "__main__":
    main()
