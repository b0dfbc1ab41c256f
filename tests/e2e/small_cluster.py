"""A small scenario for the process cluster, and ways to look at its processes and its record."""

import csv
import json
import subprocess
from pathlib import Path

CONSOLES = [1, 2]
NODES = list(range(1, 13))
# A command every half second, from each console in turn.
LOAD = [(0.25 + step / 2, CONSOLES[step % 2]) for step in range(40)]


def write_scenario(folder, faults=(), duration_s=60):
    """Twelve nodes in two rows, three hops long."""
    folder.mkdir()
    (folder / "nodes.csv").write_text("id,role,x_m,y_m\n" + "".join(
        f"{node},{'console' if node in CONSOLES else 'relay'},{200 * (node % 6)},{200 * (node % 2 + node // 7)}\n"
        for node in NODES))
    (folder / "commands.csv").write_text("t_s,console,bytes\n" + "".join(f"{at},{by},60\n" for at, by in LOAD))
    tables = "".join("[[fault]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fault.items())
                     for fault in faults)
    (folder / "scenario.toml").write_text(
        f'seed = 1\nwarmup_s = 45\nduration_s = {duration_s}\n[radio]\nmodel = "disc"\nrange_m = 520\nloss = 0.1\n'
        f'[field]\nnodes = "nodes.csv"\n[load]\ncommands = "commands.csv"\n{tables}')
    return folder


def rows_of(table):
    with open(table, newline="") as lines:
        return list(csv.DictReader(lines))


def deliveries_of(record, node):
    """(time, boot, index) of each."""
    return [(float(row["t_s"]), int(row["boot"]), int(row["index"]))
            for row in rows_of(record / "deliveries.csv") if row["node"] == str(node)]


def assert_right_answers(report):
    """Catch-up times and cost are left to the benchmarks."""
    assert report["safe"] and report["complete"], report["promises"]


def processes_naming(text):
    """Each live process with `text` in its command line: its arguments, by its id."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):  # a deeper pattern raises if a process ends meanwhile
        try:
            arguments = (process / "cmdline").read_text(errors="replace").split("\0")
        except OSError:
            continue
        if any(str(text) in argument for argument in arguments):
            found[int(process.name)] = arguments
    return found


class Background:
    """Starts programs, and kills whichever still run at the end."""

    def __init__(self, program, folder):
        self.program = program
        self.folder = folder
        self.processes = []

    def __call__(self, *arguments, stderr=None):
        self.processes.append(subprocess.Popen([self.program, *map(str, arguments), "--json"], cwd=self.folder,
                                               text=True, stdout=subprocess.PIPE, stderr=stderr))
        return self.processes[-1]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.communicate()
