"""The operator's side of a trial: the commands, and all that results folders show. It judges nothing."""

import itertools
import json
import shutil
import signal
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import Any

from drill.machines import GATE, KEY, ROOT, Command, Machine, cut_power, wait_for
from drill.record import Record, read_json, sums_of_outputs_in

SECOND = 10**9
INTERVAL = SECOND // 10
SUMMARY_KEYS = "status reason ended digest saved_until_ns virtual_seconds copies detached verdict warnings".split()


class GiveUp(Exception):
    """The trial cannot go on, and the journal says why."""


class Desk:
    def __init__(self, record: Record, hosts: list[Machine], dice: Random) -> None:
        self.plan, self.note, self.dice = record.plan, record.note, dice
        self.hosts = hosts
        self.outsiders: list[Machine] = []  # That were drained, or refused.
        self.machine = Machine(200, self.plan.has_real_disks)
        self.second_machine = Machine(201, False)
        self._folders = itertools.count()
        self.folder = self.new_folder(self.machine)
        self.is_detached = self.plan.detached
        self.run_id = ""
        self.saved = 0  # The most that any command has called saved.
        self.front: Command  # The `run`, `resume` or `attach` that writes `folder`.
        self._damaged: set[Path] = set()  # By a power cut. Their output need be right only once their command ends.
        self._looking = threading.RLock()
        self._last_seen: object = None
        self._gate = self._goal = 0

    def new_folder(self, machine: Machine) -> Path:
        return machine.disk / f"results{next(self._folders)}"

    def summary(self, folder: Path | None = None) -> Any:
        return read_json((folder or self.folder) / "summary.json", {})

    def brief(self, folder: Path | None = None) -> dict[str, Any]:
        return {key: value for key, value in self.summary(folder).items() if key in SUMMARY_KEYS}

    def listed(self) -> dict[str, Any]:
        return {host["address"]: host for host in read_json(self.folder / "hosts.json", [])}

    def look(self) -> None:
        with self._looking:
            with suppress(OSError, ValueError, IndexError), (self.folder / "progress.jsonl").open("rb") as progress:
                progress.seek(max(0, progress.seek(0, 2) - 4096))
                self.saved = max(self.saved, json.loads(progress.read().split(b"\n")[-2])["saved_until_ns"])
            summary = self.summary()
            seen = {key: summary.get(key) for key in ["saved_until_ns", "copies", "status", "coordinator"]}
            if summary and seen != self._last_seen:
                self._last_seen = seen
                self.saved = max(self.saved, summary["saved_until_ns"])
                self.note("seen", folder=self.folder.name, **seen)

    def keep_watch(self) -> None:
        """Also lets the run go on at the wall's pace, so that it meets every step on a machine of any speed."""

        def watch() -> None:
            while True:
                time.sleep(INTERVAL / SECOND)
                self.look()
                self.move_gate(min(self._gate + INTERVAL, self._goal))

        self.move_gate(INTERVAL)
        threading.Thread(target=watch, daemon=True).start()

    def let_run_until(self, nanoseconds: int) -> None:
        self._goal = max(self._goal, nanoseconds)

    def move_gate(self, nanoseconds: int) -> None:
        with self._looking:
            if nanoseconds > self._gate:
                self._gate = nanoseconds // INTERVAL * INTERVAL
                GATE.with_suffix(".new").write_text(str(self._gate))
                GATE.with_suffix(".new").rename(GATE)

    def cluster_file(self) -> Path:
        """The operator lists the hosts that the run has now."""
        entries = [{"address": host.address, "rack": host.rack} if host.rack else host.address for host in self.hosts]
        (ROOT / "next.yaml").write_text(
            json.dumps({"key_file": str(KEY), "copies": self.plan.copies, "hosts": entries})
        )
        return (ROOT / "next.yaml").rename(ROOT / "cluster.yaml")

    def naming(self) -> list[object]:
        return ["--cluster", self.cluster_file(), "--run", self.run_id]

    def finish(self, command: Command, *allowed: int) -> int:
        status = command.wait()
        self.note("command", words=command.words, status=status, allowed=allowed, text=command.text()[-900:])
        if status is None or status not in allowed:
            raise GiveUp
        return status

    def coordinate(self, *words: object) -> None:
        """Gives a `run` or `resume`, and follows it."""
        self.front = self.machine.start(*words, *["--detach"] * self.is_detached)
        if self.is_detached:
            self.finish(self.front, 0)
            self.front = self.machine.start("attach", self.folder)

    def resume(self, in_new_folder: bool = False) -> None:
        self.is_detached = self.plan.detached and self.dice.random() < 0.8
        if self.dice.random() < 0.3 or in_new_folder:
            with self._looking:
                self.folder = self.new_folder(self.machine)
        self.coordinate("resume", self.folder, *self.naming())

    def follow_again(self) -> None:
        self.front = self.machine.start("attach" if self.is_detached else "resume", self.folder, *self.naming())

    def await_that(self, condition: Callable[[], object]) -> None:
        """Or until the command that writes the folder ends."""
        if not wait_for(lambda: condition() or not self.front.is_running()):
            self.note("stuck", hosts=self.listed(), summary=self.brief())
            raise GiveUp

    def await_saving(self) -> None:
        """Of something that has yet to happen."""
        goal = self._gate + INTERVAL
        # A measured run saves only what its last checkpoint has settled.
        self.let_run_until(goal + 2 * INTERVAL)
        self.await_that(lambda: self.saved >= goal)

    def name_rack(self, host: Machine) -> None:
        self.finish(self.machine.start("hosts", self.folder, "add", host.address, "--rack", host.rack), 0)
        host.may_lack_rack = False
        self.await_that(lambda: self.listed().get(host.address, {}).get("rack") == host.rack)

    def settle(self, may_stop: bool = False) -> None:
        """Waits until every host is a member and more is saved. A run that has stopped is resumed."""

        def is_whole() -> bool:
            listed.update(self.listed())
            are_members = all(listed.get(host.address, {}).get("state") == "member" for host in self.hosts)
            return are_members and self.summary().get("copies") == self.plan.copies

        for _ in range(2):  # The first news of the hosts may be from before the fault.
            self.await_saving()
            listed: dict[str, Any] = {}
            self.await_that(is_whole)
        unsure = [host for host in self.hosts if host.may_lack_rack]
        if self.front.is_running() and unsure:
            for host in unsure:
                self.note("new disk", rack=host.rack, listed=listed[host.address]["rack"])
                self.name_rack(host)
            return self.settle(may_stop)
        if self.front.is_running():
            return self.note(
                "whole",
                racks={host.address: host.rack for host in self.hosts},
                outsiders=[host.address for host in self.outsiders],
                listed={address: {key: host[key] for key in ("state", "rack")} for address, host in listed.items()},
            )
        summary = self.brief()
        # Only `attach` may give up on a detached run.
        is_excused = may_stop and (not self.is_detached or summary.get("status") == "running")
        self.note("stopped", is_excused=is_excused, summary=summary, text=self.front.text()[-600:])
        if not is_excused:
            raise GiveUp
        self.follow_again()
        self.settle()

    def losses_to_outlast(self) -> list[list[Machine]]:
        racks = sorted({host.rack for host in self.hosts})
        losses = [[host] for host in self.hosts]
        if len(racks) > 1:
            losses = [[host for host in self.hosts if host.rack == rack] for rack in racks]
        if self.plan.copies == 3:
            losses += self.dice.sample([list(pair) for pair in itertools.combinations(self.hosts, 2)], 3)
        return losses

    def from_elsewhere(self, without: list[Machine], verb: str, *allowed: int) -> Path:
        """Gives a command in a new folder, on a machine that does not reach those hosts."""
        folder = self.new_folder(self.second_machine)
        reach_again = self.second_machine.shun(without + self.outsiders)
        self.finish(self.second_machine.start(verb, folder, *self.naming()), *allowed)
        reach_again()
        return folder

    def collect_without_each(self, losses: list[list[Machine]]) -> None:
        for lost in losses:
            self.look()
            saved = self.saved
            folder = self.from_elsewhere(lost, "collect", 0)
            self.note("collected", without=str(lost), saved=saved, summary=self.brief(folder))
            self.note("shown", outputs=sums_of_outputs_in(folder), until=self.summary(folder)["saved_until_ns"])
            shutil.rmtree(folder)

    def cut_power(self, *hosts: Machine) -> None:
        with self._looking:
            self.machine.send(signal.SIGSTOP)
            self.look()
            if self.folder not in self._damaged:
                self.note("shown", outputs=sums_of_outputs_in(self.folder), until=None)
            cut_power(self.machine, *hosts)
            self._damaged.add(self.folder)
            self.note("desk lost power", hosts=str(hosts))
