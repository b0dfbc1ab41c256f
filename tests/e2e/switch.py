"""A switch or access point between the interfaces port1, port2 and so on. Each line of input sets its habits."""

import heapq
import json
import select
import socket
import sys
import time
from dataclasses import dataclass, field

ALL_PROTOCOLS = 3
IGMP, UDP = 2, 17


@dataclass
class Habits:
    forgets_members_after_s: float = float("inf")
    holds_multicast_for_s: float = 0
    on_one_hub: list[int] = field(default_factory=list)  # these units hear each other whatever the switch does
    far_units: list[int] = field(default_factory=list)  # as by satellite


def protocol(frame: bytes) -> int | None:
    return frame[23] if frame[12:14] == b"\x08\x00" else None


def run(units: list[int]) -> None:
    ports = {unit: socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for unit in units}
    for unit, port in ports.items():
        port.bind((f"port{unit}", ALL_PROTOCOLS))
    habits = Habits()
    joined: dict[int, float] = {}
    under_way: list[tuple[float, float, int, bytes]] = []

    def take(sender: int, frame: bytes, now: float) -> None:
        if protocol(frame) == IGMP:
            joined[sender] = now
            return
        if protocol(frame) == UDP:  # a veth leaves the checksum to hardware
            frame = frame[:40] + bytes(2) + frame[42:]
        period = habits.holds_multicast_for_s
        leaves = (now // period + 1) * period if period and frame[0] & 1 else now
        for hearer in set(units) - {sender}:
            is_member = now - joined.get(hearer, 0) < habits.forgets_members_after_s
            if is_member or not frame.startswith(b"\x01\x00\x5e") or {sender, hearer} <= set(habits.on_one_hub):
                delay = 0.3 if {sender, hearer} & set(habits.far_units) else 0
                heapq.heappush(under_way, (leaves + delay, now, hearer, frame))

    while True:
        wait = max(0, under_way[0][0] - time.monotonic()) if under_way else None
        ready, _, _ = select.select([sys.stdin, *ports.values()], [], [], wait)
        if sys.stdin in ready:
            if not (line := sys.stdin.readline()):
                return
            habits = Habits(**json.loads(line))
            print("set", flush=True)
        for unit, port in ports.items():
            if port in ready:
                take(unit, port.recv(2000), time.monotonic())
        while under_way and under_way[0][0] <= time.monotonic():
            *_, hearer, frame = heapq.heappop(under_way)
            ports[hearer].send(frame)


if __name__ == "__main__":
    run([int(unit) for unit in sys.argv[1:]])
