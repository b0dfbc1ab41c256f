"""Twelve consoles do a crew's jobs at once, through cuts, crashes, retries, rezoning, swaps and new incidents.

The seed gives each console's choices and the faults. The answers are then checked against the final log.
"""

import collections
import contextlib
import http.client
import json
import os
import random
import re
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from crew_site import ACTS, LENIENT, CrewSite
from live_mesh import PATIENCE_S, eventually

SEED = int(os.environ.get("STORY_SEED", 65))
TRUCKS = 12
ROUNDS = 2
PLANS = """plan,to,action,start_s
east,zone:canyon,sound,
east,zone:ridge,sound,12
east,zone:town,close,15
west,zone:ridge,sound,6
west,zone:town,open,9
"""
# Beside the command, it saves any call-off of it that the unit had confirmed as the move began. A call-off
# stops a siren, so a stop may follow one.
MOVE = r"""read -r words; echo "$words" >> moves-{id}
case $words in "siren stop:"*) exit;; esac
url=$(grep -o 'http://[^"]*' {data}/api.json)
curl -sm 60 --noproxy '*' --oauth2-bearer {token} "$url/v1/log?subject=run&target={id}&stale" |
    grep -F "${{words#*:}}\"" | grep -F '"reported":"done"' | grep -F '"urgent":true' | grep -vF "$words" >> late-{id}
true"""


class Race(CrewSite):
    def __init__(self, program, folder):
        super().__init__(program, folder, trucks=TRUCKS, relays=3)
        self.plans.write_text(PLANS)
        self.chance = random.Random(SEED)
        self.answers = []  # of sectors: the console that succeeded, if any, and the sector as it was told
        self.former_moves = []  # of the units that have been swapped
        self.tally = collections.Counter()
        self.may_send, self.is_over = threading.Event(), threading.Event()
        self.may_send.set()
        self.may_seize = True
        with (folder / "scenario.toml").open("a") as scenario:
            for at_s in range(20, 3500, 25):
                scenario.write(f'[[fault]]\nkind = "partition"\nat_s = {at_s}\nfor_s = {self.chance.randint(4, 20)}\n'
                               f"nodes = {self.chance.sample(range(2, TRUCKS + 1), 2)}\n")

    def act(self, unit, *options):
        kind = self.kinds[unit.id]
        for name in "moves", "late":
            (self.folder / f"{name}-{unit.id}").touch()
        self.acts[unit.id] = self.spawn("act", kind, *ACTS[kind], *LENIENT, "--test", "true", "--data", unit.data, "--",
                                        "sh", "-c", MOVE.format(id=unit.id, token=unit.token, data=unit.data))

    def post(self, truck, path, body=None, **query):
        answer = truck.call("POST", path, body, timeout_s=10, **query)
        self.tally[query.get("step", path)] += answer.status == 200
        return answer

    def move_a_sector(self, truck, chance):
        listed = [line for line in truck.call("GET", "/v1/sectors").lines if "sector" in line]
        self.answers += [(None, line) for line in listed]
        name = chance.choice(["north", "south"])
        sector = next((line for line in listed if line["sector"] == name), {})
        step = "accept" if sector.get("offered_to") == truck.id else chance.choice(
            ["offer", "offer", "offer", "release"] if sector.get("holder") == truck.id else ["take"] * 9 + ["seize"])
        step = "take" if step == "seize" and not self.may_seize else step
        options = {"offer": {"to": chance.choice(self.consoles).id},
                   "seize": {"reason": "lost", "after": sector.get("index", 0)}}.get(step, {})
        if (answer := self.post(truck, "/v1/sectors", step=step, sector=name, **options)).status == 200:
            self.answers.append((truck.id if step in ("take", "accept", "seize") else None, answer.json))

    def start_a_run(self, truck, chance):
        """Its client loses patience at once, and tries again anywhere."""
        run = {"plan": chance.choice(["east", "west"]), "id": chance.getrandbits(32)}
        with contextlib.suppress(OSError, http.client.HTTPException):
            truck.call("POST", "/v1/runs", first_try=chance.choice(["true"] * 3 + ["false"]), timeout_s=0, **run)
        for _ in range(2):
            self.post(chance.choice(self.consoles), "/v1/runs", **run)

    def end_a_run(self, truck, chance):
        for run in truck.call("GET", "/v1/runs", limit=1).lines:
            self.post(truck, chance.choice(["/v1/runs/call-off", "/v1/runs/finish"]), id=run.get("id", 0))

    def do_another_job(self, truck, chance):
        self.post(truck, "/v1/commands", chance.choice([b"close", b"stop"]), targets="zone:town,zone:ridge",
                  urgent="true")
        self.post(truck, "/v1/runs", test="zone:town,zone:canyon")
        self.post(truck, "/v1/commands", b"wind has turned", topic="message")

    def drive(self, truck):
        chance = random.Random(f"{SEED} {truck.id}")
        jobs = [self.move_a_sector, self.start_a_run, self.end_a_run, self.do_another_job]
        while not self.is_over.wait(chance.uniform(0, 1)):
            if self.may_send.is_set():
                with contextlib.suppress(OSError, http.client.HTTPException):  # it has crashed
                    chance.choices(jobs, [80, 5, 8, 1])[0](truck, chance)

    def tool(self, *words):
        return subprocess.run([self.program, *map(str, words)], cwd=self.folder, capture_output=True, text=True)

    def crash(self):
        lost = self.chance.sample(self.consoles[1:], 2)
        for truck in lost:
            truck.kill()
        time.sleep(self.chance.uniform(0, 2))
        for truck in lost:
            truck.start()

    def rezone(self):
        roster = self.folder / "nodes.csv"
        name = f"gate-{self.units[-1].id}"
        text = roster.read_text()
        roster.write_text(re.sub(f"{name},\\w+", f"{name},{'other' if f'{name},town' in text else 'town'}", text))
        eventually(lambda: self.tool("provision", roster, "--out", "bundles", "--rename", "--data",
                                     self.consoles[0].data).returncode == 0)

    def swap_a_unit(self):
        unit = self.chance.choice(self.units)
        self.acts[unit.id].kill()
        self.acts[unit.id].wait()
        unit.kill()
        self.former_moves.append(self.commands_obeyed(unit))
        (self.folder / f"moves-{unit.id}").write_text("")
        assert self.tool("provision", "nodes.csv", "--out", "bundles", "--replace", unit.id).returncode == 0
        shutil.rmtree(unit.data)
        shutil.rmtree(unit.data.with_suffix(".act"))
        unit.start()
        self.act(unit)

    def begin_an_incident(self):
        """It needs a moment in which nothing is logged, but cut-off consoles keep what they have queued."""
        def try_once():
            after = self.consoles[0].status()["delivered"]
            began = self.tool("new-incident", "--data", self.consoles[0].data, "--after", after, "--json")
            return began.returncode == 0 and json.loads(began.stdout)["incident_began_at"]

        self.may_send.clear()
        began_at = eventually(try_once)
        self.may_send.set()
        return began_at

    def await_more(self, *kinds):
        before = self.tally.copy()
        eventually(lambda: all(self.tally[kind] > before[kind] for kind in kinds))


def holders_by_the_manual(log, incidents):
    """Each sector after each of its steps that counts, by the step's index; and the last of each."""
    history, sectors, began_at = {}, {}, 0
    for entry in log:
        index, console = entry["index"], entry["console"]
        if index in incidents:
            sectors, began_at = {}, index
        if entry["subject"] != "sector" or entry["verdict"] != "applies":
            continue
        step, name, other, after = re.match(r"(\w+) (\w+)(?: \w+ (\d+))? after (\d+)", entry["text"]).groups()
        holder, offered, last = sectors.get(name, (None, None, began_at))
        other = other and int(other)
        is_allowed = holder == console or {"take": holder is None, "release": holder is None, "offer": False,
                                           "accept": offered == console, "seize": holder == other}[step]
        if is_allowed and int(after) >= last:
            sectors[name] = None if step == "release" else console, other if step == "offer" else None, index
            history[index] = name, sectors[name]
    return history, sectors


def as_in_history(sector):
    return sector["sector"], (sector["holder"], sector["offered_to"], sector["index"])


def test_no_sector_has_two_holders_and_no_step_is_carried_out_twice_or_after_its_call_off(emberline, tmp_path):
    with contextlib.closing(Race(emberline, tmp_path)) as race, ThreadPoolExecutor(TRUCKS) as pool:
        base, incidents = race.begin().consoles[0], []
        drivers = [pool.submit(race.drive, truck) for truck in race.consoles]
        try:
            for _ in range(ROUNDS):
                for fault in race.crash, race.rezone, race.crash, race.swap_a_unit:
                    race.await_more("/v1/runs")
                    fault()
                race.may_seize = False  # eleven crews would seize each sector before its new holder could offer it
                race.await_more("accept", "/v1/runs/call-off")
                race.may_seize = True
                incidents.append(race.begin_an_incident())
            race.await_more("take", "/v1/runs")
        finally:
            race.is_over.set()
        for driver in drivers:
            driver.result(PATIENCE_S)

        def is_settled():
            statuses = [truck.status() for truck in race.consoles]
            return all(each["caught_up"] and each["queued"] + each["pending"] == 0 and
                       each["delivered"] == statuses[0]["delivered"] for each in statuses)

        eventually(is_settled)
        log = base.call("GET", "/v1/log").lines
        history, sectors = holders_by_the_manual(log, incidents)
        for winner, told in race.answers:
            assert history.get(told["index"]) == as_in_history(told) and winner in (None, told["holder"])
        for truck in race.consoles:
            assert dict(map(as_in_history, truck.call("GET", "/v1/sectors").lines)) == sectors

        moves = race.former_moves + [race.commands_obeyed(unit) for unit in race.units]
        steps = [[line.split(": ")[1] for line in unit if ": run" in line and " stop" not in line] for unit in moves]
        assert any(steps) and all(len(unit) == len(set(unit)) for unit in steps), moves
        assert [(tmp_path / f"late-{unit.id}").read_text() for unit in race.units] == [""] * len(race.units)
        print(race.tally, len(log), "entries;", sum(map(len, steps)), "steps carried out")
