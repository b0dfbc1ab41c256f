"""Prepares a mesh, and plays one machine's part of the run: its nodes, their clients and their faults."""

import json
import subprocess
import threading
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from . import plan, readers
from .encores import set_missing_scenes
from .faults import Saboteur
from .mistakes import make_mistakes
from .part import Part
from .patience import Patience, time_run_s
from .plan import Offer, Settings
from .processes import ANY_PORT, LOOPBACK, Node, Process
from .quartermaster import Quartermaster, install
from .record import Recorder
from .revoker import revoke
from .senders import Sender
from .sensors import Sensors


@dataclass(frozen=True)
class Placement:
    """What differs between the machines of one run."""

    program: Path
    field: Path  # The folder that `prepare` wrote.
    data: Path
    out: Path
    nodes: range
    medium: str
    runs_medium: bool
    voter_disks: int
    patience_s: float
    start_at: float | None = None  # Unix time; by default, once the mesh has admitted this part's consoles.
    replacement: bool = False


def prepare(program: Path, settings: Settings, field: Path) -> None:
    field.mkdir(parents=True)
    radio_faults = [asdict(fault) for fault in plan.write_scenario(settings, field)]
    provision = [str(program), "provision", "nodes.csv", "--out", "bundles", "--json"]
    if settings.has_dictionary():
        plan.write_samples(settings, field / "samples.txt")
        provision += ["--samples", "samples.txt"]
    mesh = json.loads(subprocess.run(provision, cwd=field, check=True, capture_output=True).stdout)
    for node in settings.mover_ids():
        install(program, field, node, str(node))
    # A medium writes its key when it first starts.
    medium = make_medium(program, field, ANY_PORT, settings, field, Recorder(Path("/dev/null")))
    medium.power_on()
    medium.power_off()
    document = {"settings": asdict(settings), "mesh": mesh["mesh"], "founders": mesh["founders"], "radio": radio_faults}
    document["labels"] = asdict(plan.founding_labels(settings))
    (field / "audit.json").write_text(json.dumps(document))


def make_medium(program: Path, field: Path, listen: str, settings: Settings, out: Path, recorder: Recorder) -> Process:
    command = [str(program), "medium", str(field / "scenario.toml"), "--key", str(field / "medium.key"), "--json"]
    command += ["--speed", str(settings.speed), "--listen", listen]
    return Process("the medium", command, out / "medium.log", recorder)


class Run:
    """Used in a `with`, which ends every process."""

    def __init__(self, placement: Placement) -> None:
        document = json.loads((placement.field / "audit.json").read_text())
        placement.out.mkdir(parents=True, exist_ok=True)
        placement.data.mkdir(parents=True, exist_ok=True)
        settings, recorder = Settings(**document["settings"]), Recorder(placement.out / "record.jsonl")
        recorder.write("part", **document)
        self._placement = placement
        self._part = Part(settings, document["mesh"], recorder, {}, set(document["founders"]))
        self._consoles = [node for node in settings.console_ids() if node in placement.nodes]
        self._kept = [node for node in settings.kept_ids() if node in placement.nodes]
        self._applications = {node: readers.Application(self._part, node) for node in placement.nodes}
        self._medium: Process | None = None
        self._stage = "founding"

    def __enter__(self) -> "Run":
        return self

    def __exit__(self, *_: object) -> None:
        self._part.stopping.set()
        for process in [*self._part.nodes.values(), *([self._medium] if self._medium else [])]:
            process.power_off()
        for node in self._part.nodes.values():
            node.wake_original()  # Its power is off, so this ends it.

    def play(self) -> None:
        self._boot()
        story = self._part.spawn(self._story)
        lead_s = max((self._placement.start_at or 0) - time.time(), 0)
        story.join(lead_s + self._part.settings.seconds)
        patience = Patience(self._placement.patience_s, lambda: time_run_s(self._placement.field))
        while story.is_alive() and not patience.is_over():
            story.join(1)
        if story.is_alive():
            self._part.recorder.write("stuck", stage=self._stage)
        threads = [self._part.spawn(readers.read_orders, self._part, console) for console in self._consoles]
        for thread in threads + [self._part.spawn(readers.read_whole_log, self._part, node) for node in self._kept]:
            thread.join(self._placement.patience_s / len(self._part.nodes) + 10)

    def _boot(self) -> None:
        place, part = self._placement, self._part
        address = self._start_medium() if place.runs_medium else place.medium
        command = [str(place.program), "node", "--medium", address, "--medium-key", str(place.field / "medium.key")]
        movers = part.settings.mover_ids()
        for number in place.nodes:
            bundle = place.field / ("units" if number in movers else "bundles") / str(number)
            data, output = place.data / str(number), place.out / f"node-{number}.log"
            part.nodes[number] = node = Node(number, command + self._links(number), bundle, data, output, part.recorder)
            if place.replacement:
                (bundle / "founder-entry").unlink(missing_ok=True)
                node.replace_disk(None)
        part.gather([part.spawn(node.power_on) for node in part.nodes.values()])
        for number, application in self._applications.items():
            part.spawn(application.follow)
            part.spawn(readers.poll_status, part, number)
            part.spawn(readers.poll_log, part, number)
            part.spawn(readers.count_frames, part, number)
        for console in self._consoles:
            part.spawn(readers.watch_commands, part, console)
        for member in set(part.settings.zone_members()) & set(part.nodes):
            part.spawn(readers.give_states, part, member)
        for target in {*part.settings.gate_ids(), *part.settings.zone_members(), *movers} & set(self._kept):
            part.spawn(readers.read_inbox, part, target)
        if (watcher := part.settings.console_ids()[-1]) in part.nodes:
            part.spawn(readers.watch_units, part, watcher)
        part.spawn(readers.roam, part)
        part.spawn(make_mistakes, part)

    def _links(self, node: int) -> list[str]:
        """Only within one part."""
        linked = self._part.settings.linked_ids()
        if node not in linked or linked[0] not in self._placement.nodes:
            return []
        return ["--peer-listen" if node == linked[0] else "--peer", f"{LOOPBACK}:7700"]

    def _start_medium(self) -> str:
        place, part = self._placement, self._part
        self._medium = make_medium(place.program, place.field, place.medium, part.settings, place.out, part.recorder)
        self._medium.power_on()
        if not self._medium.greeting:
            raise SystemExit(f"the medium did not start: see {place.out / 'medium.log'}")
        address: str = self._medium.greeting["listening"]
        self._medium.command[-1] = address  # Its successors must take the port that it was given.
        return address.replace("0.0.0.0", "127.0.0.1")

    def _story(self) -> None:
        part = self._part
        while not self._placement.start_at and not all(readers.read_status(part, c)["source"] for c in self._consoles):
            part.sleep()
        start = self._placement.start_at or time.time()
        has_register = part.settings.console_ids()[0] in self._consoles
        technicians = [part.spawn(self._change_the_mesh, start)] if has_register else []
        sensors = Sensors(part)
        sensing = part.spawn(sensors.play, start)
        senders = self._load_under_faults(start)
        self._stage = "revoking the stolen units and changing the roster"
        part.gather(technicians)
        while not all(readers.read_status(part, console)["orders"]["key"] for console in self._consoles):
            part.sleep()
        if not self._placement.start_at:
            self._stage = "setting the scenes that had not come about"
            set_missing_scenes(part, self._consoles[0])
        self._stage = "emptying the consoles' queues"
        part.gather([part.spawn(self._send_last, console) for console in self._consoles])
        # No console has anything left once its last command is in the log, so all parts agree on the end.
        self._stage = "delivering the last commands everywhere"
        last_names = {f"last-{console}" for console in part.settings.console_ids()}
        while not all(last_names <= self._applications[node].cursor.names for node in self._kept):
            part.sleep()
        if (thief := part.settings.stolen_console()) in part.nodes:
            Sender(part, Offer(0, "too-late", thief, b"too-late|"), 0).try_once()
        self._stage = "asking after every command"
        for sender in senders:
            sender.ask_again()
        self._stage = "awaiting the events"
        part.gather([sensing])
        sensors.finish()
        self._stage = "exporting the record"
        for console in self._consoles:
            readers.export_record(part, console)

    def _change_the_mesh(self, start: float) -> None:
        """A part that is started again knows neither the labels nor the units that it left, so it only revokes."""
        part, place = self._part, self._placement
        threads = [part.spawn(revoke, part, place.program, place.field, start)]
        if place.start_at and place.start_at < time.time():
            part.gather(threads)
            return
        quartermaster = Quartermaster(part, place.program, place.field.resolve())
        threads.append(part.spawn(quartermaster.relabel, start))
        if not place.start_at:
            threads.append(part.spawn(quartermaster.swap, start, place.data))
        part.gather(threads)
        quartermaster.retire()

    def _load_under_faults(self, start: float) -> list[Sender]:
        """A part that is started again leaves out what was due before."""
        part = self._part
        missed_s = time.time() - start if self._placement.start_at else 0
        self._stage = "settling every command"
        saboteur = Saboteur(part, self._medium, self._placement.data, self._placement.voter_disks)
        part.sleep_until(start)
        while not (voters := readers.read_status(part, min(part.nodes))["voters"]):
            part.sleep()
        faults = [fault for fault in plan.process_faults(part.settings, voters) if fault.at_s >= missed_s]
        saboteurs = [part.spawn(saboteur.play, fault, start) for fault in faults]
        calm = threading.Event()
        senders, threads = [], []
        for offer in plan.offers(part.settings):
            if offer.console in part.nodes and offer.at_s >= missed_s:
                part.sleep_until(start + offer.at_s)
                sender = Sender(part, offer, self._applications[offer.console].cursor.index)
                if offer.console in self._consoles:
                    senders.append(sender)
                    threads.append(part.spawn(sender.see_through_and_doubt, calm))
                else:
                    threads.append(part.spawn(sender.try_once))
        part.sleep_until(start + part.settings.seconds)
        part.gather(saboteurs)
        calm.set()
        part.gather(threads)
        return senders

    def _send_last(self, console: int) -> None:
        while (status := readers.read_status(self._part, console))["queued"] or status["pending"]:
            self._part.sleep()
        name = f"last-{console}"
        while name not in self._applications[console].cursor.names:  # A disk that was full may refuse for a moment.
            Sender(self._part, Offer(0, name, console, f"{name}|".encode()), 0).see_through()
            self._part.sleep()
