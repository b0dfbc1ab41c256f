"""A site with trucks, sirens and gates, whose units run `emberline act`."""

from live_mesh import LiveMesh, eventually

PLANS = """plan,to,action,start_s
evacuate-east,zone:canyon,sound,
evacuate-east,zone:ridge,sound,8
evacuate-east,zone:town,close,12
slow,zone:canyon,sound,
slow,zone:ridge,sound,3000
slow,zone:town,close,3000
"""
UNITS = [("siren", "canyon"), ("siren", "ridge"), ("gate", "town"), ("gate", "town")]
# A loaded machine makes anything late.
ACTS = {"gate": ["--actions", "open,close", "--safe", "close"],
        "siren": ["--actions", "sound,stop", "--safe", "stop", "--once"]}
LENIENT = ["--late", 3600, "--within", 3600]


class CrewSite(LiveMesh):
    """The trucks are truck-1 and so on, and the units that follow them siren-ID and gate-ID. The rest are relays."""

    def __init__(self, program, folder, trucks=2, relays=1):
        rows = [("console", "")] * trucks + UNITS + [("relay", "")] * relays
        names = {node: f"{kind.replace('console', 'truck')}-{node},{zone}" for node, (kind, zone) in enumerate(rows, 1)}
        self.kinds = {node: kind for node, (kind, _) in enumerate(rows, 1)}
        super().__init__(program, folder, trucks, len(rows) - trucks, labels=names, kinds=self.kinds)
        self.units = self.relays[:len(UNITS)]
        self.acts = {}
        self.plans = folder / "plans.csv"
        self.plans.write_text(PLANS)
        for truck in self.consoles:
            truck.options = ["--plans", self.plans]

    def begin(self):
        self.start_medium(speed=3)
        self.start()
        eventually(lambda: all(node.status()["caught_up"] for node in self.nodes))
        for unit in self.units:
            self.act(unit)
        return self

    def act(self, unit, *options):
        """Each move adds its whole command to the unit's file."""
        kind = self.kinds[unit.id]
        (self.folder / f"moves-{unit.id}").touch()
        self.acts[unit.id] = self.spawn("act", kind, *ACTS[kind], *LENIENT, *options, "--data", unit.data, "--",
                                        "sh", "-c", f'echo "$(cat)" >> moves-{unit.id}')

    def commands_obeyed(self, unit):
        return (self.folder / f"moves-{unit.id}").read_text().splitlines()

    def moves(self):
        """The actions at each unit."""
        return [[line.split(":")[0].split(" *")[0].split()[-1] for line in self.commands_obeyed(unit)]
                for unit in self.units]


def table_of(run, part="steps"):
    return [{unit["name"]: unit["state"] for unit in step["units"]} for step in run[part]]


def await_run(console, state, **query):
    def probe():
        runs = console.call("GET", "/v1/runs", stale="true", **query).lines
        return runs and runs[0].get("state") == state and runs[0]

    return eventually(probe)
