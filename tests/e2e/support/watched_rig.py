"""A rig that gathers evidence for the checker: what is claimed and what is on the disks, many times a second."""

import json
import os
import subprocess
import threading
import time
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from checker.evidence import Evidence, Glimpse, Silence, read_disk, read_progress
from checker.tapes import NEVER, Library
from support.harness import BUILD, ROOT
from support.rig import PORT, Rig

WITNESS = ROOT / "tests/checker/witness.yaml"
# Only a relative path is sent to the hosts, where faults can reach it.
WITNESS_PROGRAM = "vars.witness=" + os.path.relpath(BUILD / "tests/checker/witness", WITNESS.parent)
# How long reports that were on their way may still arrive, once a host is silent.
SETTLING_SECONDS = 1.2
EXIT_PATIENCE = 60
SYNC_LOG = BUILD / "tests/checker/libsync_log.so"
PORT_SELECTORS = [("from", "sport"), ("to", "dport")]

# Nothing beyond `frontier` had been recorded when it happened. It need not be noticed before `epoch`.
Harm = namedtuple("Harm", "frontier epoch")
# `left_out` has the addresses of hosts without guests that were not members: the run goes on without those in one epoch.
Moment = namedtuple("Moment", "time folder line glimpse left_out")


class WatchedRig(Rig):
    def __init__(self, tool, hosts, sync_microseconds):
        self.library = Library()
        self.moments = []
        self.may_fail_together = []
        self._sync_microseconds = sync_microseconds
        self._folders = []
        self._damaged = {}
        self._dead = {}
        self._silences = []
        self._lock = threading.RLock()
        self._stopped = threading.Event()
        super().__init__(tool, hosts)
        self._watcher = ThreadPoolExecutor(1).submit(self._watch)

    def sync_file(self, host, kind):
        return self.tool.folder / f"sync-{kind}{host}"

    def _inside(self, node=None):
        if node is None:
            return super()._inside()
        self.sync_file(node, "log").touch()
        return [
            *super()._inside(node),
            "env",
            f"LD_PRELOAD={SYNC_LOG}",
            f"SYNC_LOG={self.sync_file(node, 'log')}",
            f"SYNC_BROKEN={self.sync_file(node, 'broken')}",
            f"SYNC_HUNG={self.sync_file(node, 'hung')}",
            f"SYNC_MICROSECONDS={self._sync_microseconds if node in self.hosts else 0}",
        ]

    def start_agent(self, host, wrapper=()):
        """What a wrapper preloads comes after the log of syncs, and not in its place."""
        with self._lock:
            self._dead.pop(host, None)
        super().start_agent(host, [word.replace("LD_PRELOAD=", f"LD_PRELOAD={SYNC_LOG} ") for word in wrapper])

    def unacknowledged(self, node):
        """For the port of each TCP connection of the node, closed ones too, the bytes that have yet to get through."""
        table = subprocess.check_output([*self._inside(node), "cat", "/proc/net/tcp"], text=True)
        rows = [line.split() for line in table.splitlines()[1:]]
        return {int(row[1].partition(":")[2], 16): int(row[4].partition(":")[0], 16) for row in rows}

    @contextmanager
    def holding_back(self, node, ports):
        """Cuts the node's connections that have these ports, and no others."""
        address = self.address(node)
        rules = [f"{side} {address} ipproto tcp {end} {port}" for port in ports for side, end in PORT_SELECTORS]
        self._shell(" && ".join(f"ip rule add {rule} blackhole" for rule in rules))
        yield
        self._shell(" && ".join(f"ip rule del {rule} blackhole" for rule in rules))

    def mend(self):
        for host in self.hosts:
            self.sync_file(host, "broken").unlink(missing_ok=True)
            self.sync_file(host, "hung").unlink(missing_ok=True)
        super().mend()

    def add_disk(self, number):
        """Like a host's, but for a results folder."""
        self._shell(self._disk(number))
        return self.data(number)

    def command(self, verb, subject, folder, **options):
        if verb != "collect" and folder not in self._folders:
            self._folders.append(folder)
        return super().command(verb, subject, folder, **options)

    def synced_sizes(self, host):
        rows = self.sync_file(host, "log").read_text().split("\n")[:-1]
        return dict(map(int, row.split()) for row in rows)

    def drop_unsynced(self, node, folder):
        sizes = self.synced_sizes(node)
        with self._lock:
            for file in folder.rglob("*"):
                if file.is_file() and (synced := sizes.get(file.stat().st_ino, 0)) < file.stat().st_size:
                    os.truncate(file, synced)

    def synced(self, host):
        sizes = self.synced_sizes(host)
        with self._lock:
            return read_disk(self.library, self.data(host), synced_size=lambda inode: sizes.get(inode, 0))

    def frontier(self):
        """How far any host has recorded."""
        with self._lock:
            for host in self.hosts:
                read_disk(self.library, self.data(host))
            return max((segment.until for segment in self.library.segments.values()), default=0)

    def kill_agent(self, host):
        super().kill_agent(host)
        with self._lock:
            self._dead[host] = self.frontier()

    @contextmanager
    def damaging(self, host, noticed_in_next_epoch=False):
        """The host is excused from holding its copies until something newer than the damage is called saved."""
        with self._lock:
            self.frontier()
            self._damaged[host] = Harm(NEVER, 0)
        yield
        with self._lock:
            epoch = max((line["epoch"] for folder in self._folders for line in read_progress(folder)), default=1)
            self._damaged[host] = Harm(self.frontier(), epoch + 1 if noticed_in_next_epoch else 0)

    def pause(self, host):
        super().pause(host)
        self._silences.append([host, time.monotonic(), float("inf")])

    def split(self, side, other_side):
        super().split(side, other_side)
        if len(side) == 1 and side[0] in self.hosts:
            self._silences.append([side[0], time.monotonic(), float("inf")])

    def _end_silences(self):
        for silence in self._silences:
            silence[2] = min(silence[2], time.monotonic())

    def unpause(self, host):
        self._end_silences()
        super().unpause(host)

    def heal(self):
        self._end_silences()
        super().heal()

    def _disks(self, saved_until, epoch):
        disks = {host: self.synced(host) for host in self.hosts}
        for host, harm in self._damaged.items():
            if saved_until <= harm.frontier or epoch < harm.epoch:
                disks[host] = set(self.library.segments)
        # Once a run has gone on without a host, its copies must have been made again.
        return {f"host{host}": held for host, held in disks.items() if saved_until <= self._dead.get(host, NEVER)}

    def glimpse(self, folder):
        """The claims are read first, so they were made before the disks are looked at."""
        with self._lock:
            started = time.monotonic()
            if not (progress := read_progress(folder)) or not (folder / "summary.json").exists():
                return
            summary = json.loads((folder / "summary.json").read_text())
            texts = {file.parent.name: file.read_bytes() for file in folder.glob("guests/*/stdout")}
            line = (read_progress(folder) or progress)[-1]
            saved_until = max(summary["saved_until_ns"], line["saved_until_ns"])
            claim = NEVER if summary["status"] == "completed" else saved_until
            shown = {name: (len(text), hash(text)) for name, text in texts.items()}
            glimpse = Glimpse(f"at {line['wall_seconds']:.2f} s", claim, self._disks(saved_until, line["epoch"]), shown)
            # It is not synced, so a loss of power empties it until the next plan.
            listing = folder / "hosts.json"
            hosts = json.loads(listing.exists() and listing.read_text() or "[]")
            left_out = {host["address"] for host in hosts if host["state"] != "member" and not host["guests"]}
            self.moments.append(Moment(started, folder, line, glimpse, left_out))

    def _watch(self):
        """Looks as soon as there is a new line of progress."""
        sizes = {}
        while not self._stopped.wait(0.005):
            for folder in list(self._folders):
                file = folder / "progress.jsonl"
                if file.exists() and sizes.get(folder) != (size := file.stat().st_size):
                    sizes[folder] = size
                    self.glimpse(folder)
                    time.sleep(0.05)

    def stop_watching(self):
        self._stopped.set()
        self._watcher.result()

    def silences(self, folder):
        moments = [moment for moment in self.moments if moment.folder == folder]
        for host, start, end in self._silences:
            epoch = max((moment.line["epoch"] for moment in moments if moment.time < start), default=1)
            quiet = [
                it for it in moments if start + SETTLING_SECONDS < it.time < end - 0.2 and it.line["epoch"] == epoch
            ]
            quiet = [it for it in quiet if f"{self.address(host)}:{PORT}" not in it.left_out]
            if len(quiet) >= 2:
                held = [set().union(*moment.glimpse.disks.values()) for moment in (quiet[0], quiet[-1])]
                yield Silence(f"host{host}", quiet[0].line, quiet[-1].line, *held)

    def start_stray_process(self):
        return self.tool.spawn(["600"], self._inside(0), program="sleep")

    def strangers(self):
        """The living processes in the rig, other than its agents and the one that keeps its namespaces."""
        ours = {self._hub.pid, *(agent.pid for agent in self.agents.values())}
        namespace, found = os.readlink(f"/proc/{self._hub.pid}/ns/user"), []
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if os.readlink(process / "ns/user") == namespace and int(process.name) not in ours:
                    found += [f"{process.name} {words}"] if (words := (process / "cmdline").read_bytes()) else []
            except OSError:
                continue  # It has ended, or is another user's.
        return found

    def leftovers(self):
        deadline = time.monotonic() + EXIT_PATIENCE
        while (found := self.strangers()) and time.monotonic() < deadline:
            time.sleep(0.05)
        return found

    def evidence(self, run):
        """About a coordinator that has ended."""
        with self._lock:
            self.glimpse(run.dir)
            evidence = Evidence(run.dir, self.library)
            evidence.glimpses = [moment.glimpse for moment in self.moments if moment.folder == run.dir]
            evidence.silences = list(self.silences(run.dir))
        evidence.may_fail_together = [[f"host{host}" for host in hosts] for hosts in self.may_fail_together]
        evidence.exit_status = run.status
        return evidence

    def close(self):
        try:
            self.stop_watching()
        finally:
            super().close()
