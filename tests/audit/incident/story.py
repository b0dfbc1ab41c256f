"""The incident's three acts: faults at the peak, a new incident, and the loss of most voters."""

import asyncio
import signal

from .crews import SECTORS, Crews
from .field import Fact, Field, Stuck

LOAD = [(10, 3), (15, 10), (10, 30), (20, 4), (10, 30), (15, 3)]  # Seconds, and commands a second.
PEAKS_S = (29, 59)  # Each is four seconds into a peak.
VOTERS_AWAY_MAX = 4
TIMED_S = 90
FOR_GOOD_S = 100000


class Story:
    def __init__(self, field: Field) -> None:
        self._field = field
        self._crews = Crews(field)
        self._base = field.consoles[0]
        self._harmed: set[int] = set()

    async def play(self) -> None:
        field, readers = self._field, []
        field.note("field", consoles=field.consoles, gates=field.gates, speed=field.settings.speed)
        try:
            await field.provision()
            field.start_medium()
            await field.switch_on(field.places)
            readers = [asyncio.create_task(self._crews.follow(node)) for node in field.places]
            await field.until("the mesh is founded", self._is_level)
            for act in self._peak, self._new_incident, self._go_on:
                field.note("act", name=act.__name__.strip("_"))
                await act()
                await self._rest()
            for node in field.places:
                entries = [line for line in (await field.ask(node, "/v1/log")).lines if "index" in line]
                field.note("final", node=node, versions=[self._crews.version(node, entry) for entry in entries])
        except Stuck as stuck:
            field.note("stuck", what=str(stuck), statuses=await self._statuses())
        finally:
            for reader in readers:
                reader.cancel()

    async def _statuses(self) -> list[Fact]:
        return await asyncio.gather(*map(self._field.status, self._field.running))

    async def _is_level(self) -> bool:
        field = self._field
        consoles = await asyncio.gather(*map(field.status, field.consoles))
        if not all(one.get("source") and not (one["pause"] or one["queued"] or one["pending"]) for one in consoles):
            return False
        ends = {one["delivered"] for one in consoles} | {self._crews.read_to.get(node, 0) for node in field.running}
        return len(ends) == 1 and all(one.get("caught_up") for one in await self._statuses())

    async def _rest(self) -> None:
        """Every client ends, every log gets level, and the gates get time to move."""
        field = self._field
        await self._crews.finish()
        await field.until("every node has the whole log", self._is_level)
        await field.sleep(8 * field.settings.speed)
        await asyncio.gather(*map(self._crews.review, field.consoles))
        field.note("rest", index=self._crews.read_to[self._base],
                   sectors=[await self._crews.sectors(console) for console in field.consoles],
                   histories=sorted({one["history"]["name"] for one in await self._statuses() if one}))

    async def _peak(self) -> None:
        """The first peak meets a cut, and kills of consoles and voters. The second may meet a power cut."""
        field, chance = self._field, self._field.chance
        began, size, cuts = field.now(), len(field.places), []
        for at_s in 8, PEAKS_S[0], 45:
            side = field.near(chance.choice(field.consoles), chance.choice([1, size // 20 + 1, size // 6, size // 3]))
            cuts.append((began + at_s, chance.choice([4, 10]), side))
            field.note("fault", what="cut", nodes=side, t=began + at_s, until=began + at_s + cuts[-1][1])
        field.start_medium(cuts)
        self._crews.take_off()
        await asyncio.gather(self._crews.offer(LOAD), self._harm(began))

    async def _harm(self, began: float) -> None:
        field, chance, faults = self._field, self._field.chance, []
        for at_s in 5, 14, 21, PEAKS_S[0], PEAKS_S[0] + 1, PEAKS_S[0] + 3, 41:
            await field.sleep(began + at_s - field.now())
            free = [node for node in field.running if node not in self._harmed]
            voters = (await field.status(chance.choice(free))).get("voters") or free
            patch = field.near(chance.choice(free), len(field.places) // 40 + 1)
            choices = [field.consoles, voters] * 2 + [field.gates, patch]
            pool = {PEAKS_S[0]: field.consoles, PEAKS_S[0] + 1: voters}.get(at_s) or chance.choice(choices)
            nodes = [node for node in (patch if pool is patch else chance.sample(pool, chance.choice([1, 2])))
                     if node not in self._harmed]
            if nodes and len(set(voters) & (self._harmed | set(nodes))) <= VOTERS_AWAY_MAX:
                what = chance.choice(["kill", "kill", "pause", "empty" if len(nodes) < 3 else "kill"])
                self._harmed |= set(nodes)
                faults.append(asyncio.create_task(self._strike(what, nodes, chance.choice([0.5, 3, 8]))))
        await field.sleep(began + PEAKS_S[1] - field.now())
        await asyncio.gather(*faults)
        if field.settings.seed % 3:
            await self._strike("power cut", list(field.places), 3)
        else:
            await self._strike("kill", field.consoles[1:], 3)

    async def _strike(self, what: str, nodes: list[int], seconds: float) -> None:
        field = self._field
        fault = field.note("fault", what=what, nodes=nodes)
        if what == "pause":
            field.signal(nodes, signal.SIGSTOP)
            await field.sleep(seconds)
            field.signal(nodes, signal.SIGCONT)
        else:
            field.switch_off(nodes)
            for node in nodes if what == "empty" else []:
                field.empty(node)
                self._crews.read_to[node] = 0
            await field.sleep(seconds)
            await self._restart(nodes)
        fault["until"] = field.now()
        await field.sleep(10)
        self._harmed -= set(nodes)

    async def _restart(self, nodes: list[int]) -> None:
        async def restart(node: int) -> None:
            read_to = self._crews.read_to[node]
            await self._field.switch_on([node])
            delivered = (await self._field.status(node)).get("delivered")
            self._field.note("restart", node=node, disk=self._field.disks[node], had=read_to, has=delivered)

        await asyncio.gather(*map(restart, nodes))

    async def _new_incident(self) -> None:
        """One gate is open, one has a timed command, and one is off. A cut-off console has commands waiting."""
        field, crews, base = self._field, self._crews, self._base
        opened, timed, off, *_ = field.gates
        absent = field.consoles[-1]
        await crews.step(absent, "drill", "take")
        await crews.submit(crews.draft(base, "open", str(opened), (opened,)), base, "confirmed")
        field.switch_off([off])
        field.start_medium([(field.now(), FOR_GOOD_S, [absent])])
        fault = field.note("fault", what="cut", nodes=[absent])
        for gate, action in (off, "open"), (timed, f"open *={TIMED_S}"):
            await crews.submit(crews.draft(base, action, str(gate), (gate,), expiry_s="never"), base, "accepted")
        starts = field.now() + TIMED_S
        waiting = [crews.draft(absent, action, str(gate), (gate,), action == "close", "never")
                   for gate, action in ((opened, "close"), (timed, "open"))]
        for command in waiting:
            await crews.submit(command, absent, "queued")
        await crews.step(absent, SECTORS[0], "seize", 1, reason="late")
        await field.sleep(2)
        words = ["new-incident", "--data", field.data(base), "--timeout", 600]
        answer = await field.tool(*words, "--after", (await field.tool(*words)).get("after", 0))
        if answer["code"]:
            raise Stuck("a new incident begins")
        field.note("incident", index=answer["incident_began_at"], waiting=[command["name"] for command in waiting])
        field.start_medium()
        fault["until"] = field.now()
        field.switch_off([opened])
        await self._restart([opened, off])
        for command in waiting:
            crews.start(self._until_settled(command, absent))
        await field.sleep(starts + 10 - field.now())

    async def _until_settled(self, command: Fact, console: int) -> None:
        while (await self._crews.submit(command, console, "accepted")).body.get("error") == "timed_out":
            pass

    async def _go_on(self) -> None:
        """Five voters are lost under load, and return after the `go-on`. On odd seeds of a small field they were only
        cut off, with a console, and have gone on working."""
        field, crews, base = self._field, self._crews, self._base
        voters = (await field.status(base))["voters"]
        lost = sorted(set(voters) - {base}, key=lambda voter: (voter in field.consoles, field.chance.random()))[:5]
        is_split = field.settings.seed % 2 == 1 and len(field.places) < 40
        crews.in_reach = [console for console in field.consoles if console not in lost]
        if not is_split:
            crews.take_off()
        await crews.offer([(8, 8)])
        if is_split:
            lost = sorted({*lost, field.consoles[-1]})
            field.start_medium([(field.now(), FOR_GOOD_S, lost)])
        else:
            field.switch_off(lost)
        fault = field.note("fault", what="split" if is_split else "burnt", nodes=lost)
        await crews.offer([(8, 3)])
        words, preview = ["go-on", "--data", field.data(base), "--timeout", 600], {}

        async def names_the_lost() -> bool:
            preview.update(await field.tool(*words))
            return set(preview.get("gone", [])) >= set(lost) & set(voters)

        await field.until("go-on names the lost voters", names_the_lost)
        answer = await field.tool(*words, "--view", preview["view"], "--gone", ",".join(map(str, preview["gone"])))
        if answer["code"]:
            raise Stuck("go-on ends with 0")
        fault["most_answered"] = 2 * answer["answered"] > len(field.places)
        await crews.offer([(10, 5)])
        if is_split:
            field.start_medium()
        else:
            await field.switch_on(lost)
        fault["until"] = field.now()
        await crews.offer([(10, 3)])
        await self._mend(fault)

    async def _mend(self, loss: Fact) -> None:
        """One side follows or halts. If too few answered the `go-on`, that is the base's, which then insists.
        Halted units are emptied, as the manual says."""
        field, base = self._field, self._base

        async def working() -> dict[int, str]:
            return {one["node"]: one["history"]["name"] for one in await self._statuses() if one and not one["halted"]}

        async def one_works() -> bool:
            return len(set((await working()).values())) == 1

        await field.until("one history works", one_works)
        if (rival := (await field.status(base))["history"]["halted_by"]) and not loss["most_answered"]:
            loss["nodes"] = sorted({*loss["nodes"], *await working()})
            if (await field.tool("go-on", "--data", field.data(base), "--abandon-mesh", rival))["code"]:
                raise Stuck("go-on abandons the other history")
            await field.until("only the base's history works", one_works)
        await field.sleep(5)
        halted = [one["node"] for one in await self._statuses() if one.get("halted")]
        field.note("halted", nodes=halted)
        field.switch_off(halted)
        for node in halted:
            field.empty(node)
        await field.switch_on(halted)
