"""Carries a plan out on real agents. Each step begins with a whole run, and leaves one."""

import itertools
import json
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from random import Random

from drill.desk import SECOND, Desk, GiveUp
from drill.faults import FAULTS, LOSSY_FAULTS, inflict
from drill.machines import BUILD, ROOT, SIMCLOCK, Command, Machine, cut, prepare_namespaces, shell
from drill.plan import SECONDS_PER_STEP, SENT_FILE, scenario_of
from drill.record import Record

HOST_TIMEOUT = 3


class Trial:
    def __init__(self, record: Record) -> None:
        self.record, self.plan, self.dice = record, record.plan, Random(record.plan.seed)
        self._numbers = itertools.count()
        self.hosts = [self.new_host(rack) for rack in self.plan.racks]
        self.desk = Desk(record, self.hosts, self.dice)

    def new_host(self, rack: str) -> Machine:
        host = Machine(next(self._numbers), self.plan.has_real_disks, self.plan.sync_microseconds, rack)
        host.states_rack = bool(rack) and self.dice.random() < 0.5
        host.boot()
        return host

    def victim(self) -> Machine:
        coordinating = [host for host in self.hosts if host.address == self.desk.summary().get("coordinator")]
        with_guests = [host for host in self.hosts if self.desk.listed().get(host.address, {}).get("guests")]
        hosts = self.dice.choice([coordinating, with_guests, self.hosts]) or self.hosts
        return hosts[int(self.dice.random() * len(hosts))]

    def hurt(self, host: Machine, *faults: str) -> ExitStack:
        """With one of them. Closing the result mends it."""
        fault = self.dice.choice(faults)
        self.record.note("fault", host=str(host), fault=fault)
        return inflict(fault, host, [*self.all_but(host), self.desk.machine], self.dice)

    def all_but(self, host: Machine) -> list[Machine]:
        return [other for other in self.hosts if other is not host]

    def rest(self) -> None:
        time.sleep(self.dice.uniform(0, self.dice.choice([0.1, 0.5, 1.5]) * HOST_TIMEOUT))

    def cut_all_power(self) -> None:
        self.desk.cut_power(*self.hosts)
        for host in self.dice.sample(self.hosts, len(self.hosts)):
            host.boot()

    def one_host(self) -> None:
        with self.hurt(self.victim(), *FAULTS, *LOSSY_FAULTS):
            self.dice.choice([self.rest, self.desk.await_saving])()
        self.desk.settle()

    def rack_or_pair(self) -> None:
        losses = [lost for lost in self.desk.losses_to_outlast() if 2 * len(lost) < len(self.hosts)]
        fault = self.dice.choice(["kill", "power", "pause", "wipe"])
        with ExitStack() as mending:
            for host in self.dice.choice(losses or [[self.victim()]]):
                mending.enter_context(self.hurt(host, fault))
            self.desk.await_saving()
        self.desk.settle()

    def fault_in_recovery(self) -> None:
        first = self.victim()
        with self.hurt(first, "kill", "power", "pause", "worker"):
            self.rest()
            with self.hurt(self.dice.choice(self.all_but(first)), "power"):
                self.rest()
        self.desk.settle(may_stop=True)

    def blackout(self) -> None:
        losses = self.desk.losses_to_outlast()
        self.cut_all_power()
        self.desk.collect_without_each([[host] for host in self.hosts] if self.desk.is_detached else losses)
        self.desk.follow_again()
        self.desk.settle()

    def flicker(self) -> None:
        """Blackouts in quick succession, which land in elections, restores and repairs."""
        for _ in range(self.dice.randint(2, 5)):
            self.cut_all_power()
            self.desk.follow_again()
            time.sleep(self.dice.random())
        self.desk.settle()

    def storm(self) -> None:
        """Overlapping faults, more than a run is promised to outlast."""
        hurt: dict[Machine, ExitStack] = {}
        for _ in range(12):
            host = self.dice.choice([self.victim(), *hurt])
            if host in hurt:
                hurt.pop(host).close()
            else:
                hurt[host] = self.hurt(host, *FAULTS)
            self.rest()
        for mending in hurt.values():
            mending.close()
        self.desk.settle(may_stop=True)

    def desk_fault(self) -> None:
        self.desk.cut_power()
        self.rest()
        self.desk.follow_again()
        self.desk.settle()

    def after_change(self) -> None:
        """It must hold as soon as it is reported."""
        sequels: list[Callable[[], None]] = [self.desk.settle, self.one_host, self.blackout]
        self.dice.choice(sequels)()

    def start_drain(self, host: Machine) -> Command:
        return self.desk.machine.start("hosts", self.desk.folder, "drain", host.address)

    def count_as_drained(self, host: Machine) -> None:
        self.hosts.remove(host)
        self.desk.outsiders.append(host)
        if self.dice.random() < 0.5:
            host.wipe()

    def drain(self) -> None:
        if len(self.hosts) <= self.plan.copies + 1:
            self.add()
        host = self.victim()
        self.desk.finish(self.start_drain(host), 0)
        self.count_as_drained(host)
        self.after_change()

    def fault_in_drain(self) -> None:
        if len(self.hosts) <= self.plan.copies + 1:
            self.add()
        host = self.victim()
        command = self.start_drain(host)
        time.sleep(self.dice.uniform(0, 0.6))
        with self.hurt(self.dice.choice([host, self.victim()]), "power", "kill", "pause"):
            self.rest()
        if self.desk.finish(command, 0, 2) == 0:
            self.count_as_drained(host)
        self.desk.settle()

    def add(self) -> None:
        is_known = self.dice.random() < 0.6 and self.desk.outsiders
        host = self.desk.outsiders.pop() if is_known else self.new_host("")
        host.kill()
        host.rack = self.dice.choice(self.plan.racks)
        host.boot()
        rack = ["--rack", host.rack] if host.rack else []
        self.desk.finish(self.desk.machine.start("hosts", self.desk.folder, "add", host.address, *rack), 0)
        self.hosts.append(host)
        self.after_change()

    def other_rack(self) -> None:
        """A host is carried to another rack, or an empty machine of that rack gets its address."""
        host, desk = self.victim(), self.desk
        is_replaced = self.dice.random() < 0.5
        self.record.note("fault", host=str(host), fault="replaced" if is_replaced else "carried")
        host.kill()
        desk.await_that(lambda: desk.listed().get(host.address, {}).get("state") == "lost")
        desk.await_saving()
        host.rack = self.dice.choice(self.plan.racks)
        host.states_rack = bool(host.rack) and (not is_replaced or self.dice.random() < 0.5)
        if is_replaced:
            host.wipe()
        host.boot()
        if not is_replaced:
            desk.name_rack(host)
        desk.settle()

    def swap(self) -> None:
        """Two hosts come back at each other's addresses."""
        one = self.victim()
        other = self.dice.choice(self.all_but(one))
        self.record.note("fault", host=f"{one} {other}", fault="swapped")
        one.swap_with(other)
        for host in self.dice.sample([one, other], 2):
            host.boot()
            self.rest()
        self.desk.settle(may_stop=True)

    def refused_add(self) -> None:
        """Of a host that only the coordinator reaches, if that is no host."""
        host = self.new_host("")
        mend = cut([host], self.hosts)
        self.desk.finish(self.desk.machine.start("hosts", self.desk.folder, "add", host.address), 2)
        mend()
        self.desk.outsiders.append(host)
        self.one_host()

    def refused_commands(self) -> None:
        """None may disturb the run."""
        desk = self.desk
        mistaken = ["resume", desk.new_folder(desk.second_machine), *desk.naming(), "--host-timeout", "soon"]
        desk.finish(desk.second_machine.start(*mistaken), 2)
        for verb in "resume", "stop":
            desk.from_elsewhere(self.all_but(self.victim()), verb, 1, 2)
        desk.settle()

    def sigterm(self) -> None:
        host = self.victim()
        assert host.agent
        self.record.note("fault", host=str(host), fault="SIGTERM")
        host.agent.process.terminate()
        self.desk.finish(host.agent, 0)
        with self.hurt(host, "kill", "wipe"):
            self.rest()
        self.desk.settle()

    def stop(self) -> None:
        desk = self.desk
        if desk.is_detached:
            desk.finish(desk.machine.start("stop", *desk.naming()), 0)
        else:
            desk.front.process.send_signal(self.dice.choice([signal.SIGINT, signal.SIGTERM]))
        desk.finish(desk.front, 1)
        self.record.note("interrupted", summary=desk.brief())
        if self.dice.random() < 0.5:
            self.cut_all_power()
        desk.finish(desk.machine.start("verify", desk.folder), 0)
        desk.collect_without_each(desk.losses_to_outlast())
        desk.resume()
        desk.settle()

    def take_back(self) -> None:
        """A `resume` elsewhere, while the run goes on."""
        first, was_detached = self.desk.front, self.desk.is_detached
        self.desk.resume(in_new_folder=True)
        if was_detached:
            first.process.send_signal(signal.SIGINT)
        self.desk.finish(first, *([0, 1] if was_detached else [1]))
        self.desk.settle()

    def begin(self) -> None:
        desk, scenario = self.desk, ROOT / "scenario.yaml"
        client, store = (Path(shutil.copy(BUILD / f"tests/drill/drill_{name}", ROOT)) for name in ["client", "store"])
        (ROOT / "sent.bin").write_bytes(SENT_FILE)
        scenario.write_text(json.dumps(scenario_of(self.plan, client, store, ROOT / "sent.bin")))
        if self.plan.guests != "measured":
            desk.finish(desk.machine.start("run", scenario, "--cores", 1, "--out", ROOT / "calm"), 0)
            keep_results(ROOT / "calm", self.record.calm)
        desk.keep_watch()
        flags = ["--placement", self.plan.placement, "--cores", 1, "--host-timeout", f"{HOST_TIMEOUT}s"]
        flags += ["--checkpoint-every", "1s"]
        desk.coordinate("run", scenario, "--cluster", desk.cluster_file(), "--out", desk.folder, *flags)
        desk.await_that(desk.summary)
        desk.run_id = desk.summary().get("run", "")
        desk.settle()

    def end(self) -> None:
        """One more fault comes in the last two seconds, and is not mended."""
        desk, end = self.desk, self.plan.seconds * SECOND
        desk.move_gate(end - self.dice.randrange(SECOND // 2, 2 * SECOND))
        desk.await_saving()
        desk.let_run_until(2 * end)
        with self.hurt(self.victim(), *FAULTS):
            desk.move_gate(2 * end)
            desk.finish(desk.front, 0)
        self.cut_all_power()
        desk.finish(desk.machine.start("verify", desk.folder), 0)
        keep_results(desk.folder, self.record.hurt)
        desk.collect_without_each([[host] for host in self.hosts])

    def carry_out(self) -> None:
        self.begin()
        for number, step in enumerate(self.plan.steps):
            self.record.note("step", name=step)
            self.dice.seed(f"{self.plan.seed} {number}")
            self.desk.let_run_until(self.desk.saved + SECONDS_PER_STEP * SECOND // 2)
            getattr(self, step)()
        self.dice.seed(f"{self.plan.seed} end")
        self.end()
        self.record.note("done")


def keep_results(folder: Path, kept: Path) -> None:
    shutil.copytree(folder, kept, symlinks=True, ignore=shutil.ignore_patterns("records", "agents", "files"))
    shell(f"cd {folder}; find guests -path '*/files/*' -type f | sort | xargs -r cksum >{ROOT}/files.txt")
    shutil.copy(ROOT / "files.txt", kept)
    with (kept / "trace.csv").open("w") as trace:
        subprocess.run([SIMCLOCK, "trace", folder], stdout=trace, check=True)


def main() -> None:
    prepare_namespaces()
    record = Record(Path(sys.argv[1]))
    try:
        Trial(record).carry_out()
    except GiveUp:
        record.note("gave up")
    finally:
        (record.folder / "logs").mkdir()
        for log in ROOT.glob("*.log"):
            shutil.copy(log, record.folder / "logs")


if __name__ == "__main__":
    main()
