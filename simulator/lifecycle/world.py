"""One seed's story: random events, and then a recovery that every server must follow."""

from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from random import Random

import msgspec

from simulator.lifecycle.operator import JOB, Operator
from simulator.lifecycle.referee import Broken, Referee
from simulator.lifecycle.server import SERVERS, Server
from simulator.lifecycle.stores import Folder, MemoryRegistry
from splitlap.errors import UserError
from splitlap.protocol.lifecycle.recovery import NoServerHas
from splitlap.protocol.lifecycle.state import Commit, Reference, copy_name
from splitlap.storage.commit import HEAD_KEY, JOB_KEY, read_commit

EVENTS = 120


class World:
    def __init__(self, seed: int, has_one_clock: bool = False) -> None:
        self.rng, self.registry, self.referee = Random(seed), MemoryRegistry(), Referee()
        self.tier: list[Server] = []
        self.tier += (Server(x, self.tier, self.registry, self.referee, self.rng) for x in SERVERS)
        self.operator = operator = Operator(self.tier, self.registry, self.referee, self.rng)
        self._has_one_clock, self.registry.clock = has_one_clock, self._registry_time
        self.registry.put(HEAD_KEY, msgspec.json.encode(Commit(model="m")))
        self.registry.put(JOB_KEY, msgspec.json.encode(JOB))
        self._snapshots = [(dict(self.registry.entries), self.registry.knows)]
        self._images: list[Folder] = []  # of servers' disks
        self._hidden: list[tuple[Server, str, Reference]] = []
        self.referee.first_loss *= self.rng.choice([1, 1, 2])
        usual: dict[Callable[[], None], int] = {self.train: 30, self.look: 10, self.start: 6}
        usual |= {operator.resume: 6, self.recover: 3, self.mount: 2}
        rare = [
            operator.stop,
            operator.dismiss,
            operator.approve,
            operator.submit,
            operator.back_up,
        ]
        rare += [self.crash, self.lose_disk, self.damage, self.take_images, self.usurp]
        rare += [self.restore_registry, self.lose_registry]
        rare += [self.unmount, self.add_office, operator.change_folder]
        # Each seed leaves some kinds out, so that the others get deep.
        self._weights = usual | {each: self.rng.choice([0, 1, 3]) for each in rare}

    def step(self) -> str:
        """Runs one event, and returns its name."""
        rng, registry = self.rng, self.registry
        (event,) = rng.choices([*self._weights], [*self._weights.values()])
        if registry.leases and rng.random() < 0.2:
            event = self.recover
        self.operator.tick += 1
        is_cut, is_raced = rng.choices([(0, 0), (1, 0), (0, 1)], [8, 1, 1])[0]
        registry.writes_left = rng.randint(1, 4) if is_cut else -1
        rival = self.command if event in (self.train, self.usurp) else self.train
        registry.before_swap = [rival] * is_raced
        with suppress(UserError, NoServerHas):
            event()
        return event.__name__

    def settle(self) -> None:
        """Brings every server up. If any waits, one recovery from all folders must end that."""
        self.registry.writes_left, self.registry.before_swap = -1, []
        self.operator.tick += 1
        for each in self.tier:
            each.is_up = True
        if self._all_follow():
            return
        folders = [x for x in (*(x.folder for x in self.tier), self.operator.backup) if x.jobs]
        numbers = sorted({copy.number for x in folders for copy in _copies(x)}, reverse=True)
        for number in None, *numbers:
            with suppress(UserError, NoServerHas):
                self.operator.recover(folders, number)
                if not self._all_follow():
                    raise Broken("a recovery did not end the wait: servers still report more")
                return
        self.referee.counts["nothing to recover from"] += 1

    def train(self) -> None:
        leaders = [each for each in self.tier if each.own]
        if leaders:
            self.rng.choice(leaders).lead(self.operator.tick)
        else:
            self.usurp()

    def usurp(self) -> None:
        if (server := self.rng.choice(self.tier)).is_up:
            server.lead(self.operator.tick)

    def command(self) -> None:
        with suppress(UserError):
            self.rng.choice([self.operator.stop, self.operator.resume, self.operator.dismiss])()

    def look(self) -> None:
        for each in self.rng.sample(self.tier, self.rng.randint(1, len(self.tier))):
            if each.is_up:
                each.look()

    def start(self) -> None:
        self.rng.choice(self.tier).is_up = True

    def crash(self) -> None:
        self.rng.choice(self.tier).go_down()

    def lose_disk(self) -> None:
        """A server comes back with an empty disk, or an old one."""
        (server := self.rng.choice(self.tier)).go_down()
        server.folder = self.rng.choice([Folder(), *self._images[-1:]])

    def damage(self) -> None:
        if copies := _copies(self.rng.choice(self.tier).folder):
            copy = self.rng.choice(copies)
            for each in self.rng.sample(self.tier, self.rng.choice([1, len(self.tier)])):
                each.folder = each.folder.without(copy)

    def unmount(self) -> None:
        """Every disk goes out of sight. Servers write their newest copy again, from memory."""
        for server in self.tier:
            for job, copies in server.folder.copies.items():
                for copy in sorted(copies, key=copy_name)[:-1]:
                    server.folder = server.folder.without(copy)
                    self._hidden.append((server, job, copy))

    def mount(self) -> None:
        while self._hidden:
            server, job, copy = self._hidden.pop()
            server.folder = server.folder.with_copy(job, copy)

    def add_office(self) -> None:
        if read_commit(self.registry)[0].final:
            self.referee.newcomers = (f"new-{self.operator.tick}",)
            self.operator.resume()

    def take_images(self) -> None:
        self._snapshots.append((dict(self.registry.entries), self.registry.knows))
        self._images.append(self.rng.choice(self.tier).folder)

    def restore_registry(self) -> None:
        self.lose_registry()
        entries, self.registry.knows = self.rng.choice(self._snapshots[-2:])
        self.registry.entries = dict(entries)

    def lose_registry(self) -> None:
        self.registry.entries, self.registry.leases, self.registry.knows = {}, {}, frozenset()
        self.referee.brought = set()
        for each in self.tier:
            each.was_away = True

    def recover(self) -> None:
        rng = self.rng
        known = [*(each.folder for each in self.tier), *self._images[-1:], self.operator.backup]
        if folders := [each for each in rng.sample(known, rng.randint(1, 3)) if each.jobs]:
            numbers = [copy.number for copy in _copies(folders[0])]
            goes_back = numbers and rng.random() < 0.3
            self.operator.recover(folders, rng.choice(numbers) if goes_back else None)

    def _registry_time(self) -> float:
        """etcd's members each have a clock, and any may answer."""
        return self.operator.time + (0 if self._has_one_clock else self.rng.choice([0, 1]))

    def _all_follow(self) -> bool:
        for each in self.tier:  # so that every report is fresh
            each.look()
        return all([each.look() for each in self.tier])


def _copies(folder: Folder) -> list[Reference]:
    return sorted((each for copies in folder.copies.values() for each in copies), key=copy_name)


def simulate(seed: int, has_one_clock: bool = False) -> Counter[str]:
    """Returns how often each thing happened. Raises `Broken`."""
    world = World(seed, has_one_clock)
    for _ in range(EVENTS):
        world.step()
    world.settle()
    return world.referee.counts
