"""Runs build/bin/simclock in a scratch folder, and reads what it leaves there."""

import contextlib
import csv
import glob
import io
import json
import os
import re
import signal
import subprocess
import textwrap
import time
from pathlib import Path

import yaml

from checker.evidence import read_guest_files, read_progress
from checker.tapes import INTERVAL

ROOT = Path(__file__).resolve().parents[3]
PROGRAMS = ROOT / "tests/e2e/programs"
SCENARIOS = ROOT / "tests/e2e/support"
BUILD = Path(os.environ.get("SIMCLOCK_BUILD", ROOT / "build")).absolute()
SIMCLOCK = BUILD / "bin" / "simclock"
# Only to end a test that hangs: no test is about speed.
PATIENCE = 300
# No fault of a host, and no load on this machine, explains a recovery with such a cause.
OWN_FAULT = re.compile("internal error|the replayed workers|killed by SIG(ABRT|SEGV|BUS|ILL|FPE)")
REPAIR = re.compile("a copy of .* has been made again on .*")


def wait_for(condition, what, patience=PATIENCE):
    """Returns the first true value of condition()."""
    deadline = time.monotonic() + patience
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.01)
    return value


def live_packs(folder):
    """The packs on disk that hold the live files of the guests of the agents under that folder."""
    return live_glob(folder, "**/runs/*/scratch/*/work/blocks-*/*")


def bytes_in(files):
    """Files may go meanwhile, and one with several names counts once."""
    sizes = {}
    for file in files:
        with contextlib.suppress(FileNotFoundError):
            status = file.stat()
            sizes[status.st_ino] = status.st_blocks * 512
    return sum(sizes.values())


def live_glob(folder, pattern):
    """Path.glob raises if a folder goes while it looks."""
    return [folder / name for name in sorted(glob.glob(pattern, root_dir=folder, recursive=True, include_hidden=True))]


def children_of(pid):
    found = []
    for file in glob.glob(f"/proc/{pid}/task/*/children"):
        with contextlib.suppress(OSError):
            found += map(int, Path(file).read_text().split())
    return found


def family_of(pid):
    """The process and all its descendants."""
    return [pid, *(member for child in children_of(pid) for member in family_of(child))]


def signal_family(pid, number):
    for member in family_of(pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(member, number)


def flags(options):
    """hosts=2, set=["a=1", "b=2"] and as_new_run=True become --hosts 2 --set a=1 --set b=2 --as-new-run."""
    words = []
    for name, values in options.items():
        flag = "--" + name.replace("_", "-")
        for value in values if isinstance(values, list) else [values]:
            if value is True:
                words.append(flag)
            elif value is not None:
                words += [flag, str(value)]
    return words


class Run:
    """A results folder, and the command that is or was writing to it."""

    def __init__(self, tool, folder, words, wrapper=()):
        self.tool = tool
        self.dir = folder
        if folder is not None:
            tool.results.add(Path(tool.folder, folder))
        self._log = tool.fresh_path("log")
        tool.logs.append(self._log)
        with self._log.open("wb") as log:
            self.process = tool.spawn(words, wrapper, stdout=log, stderr=subprocess.STDOUT)

    def wait(self, status=0, timeout=PATIENCE):
        """Checks the exit status, unless `status` is None."""
        self.process.wait(timeout)
        assert status in (None, self.status), f"exit status {self.status}:\n{self.said}{self._guest_errors()}"
        return self

    def _guest_errors(self):
        files = [file for file in sorted(self.dir.glob("guests/*/std*")) if file.stat().st_size][:6]
        return "".join(f"\n--- {file}\n{file.read_text(errors='replace')[-1500:]}" for file in files)

    @property
    def status(self):
        return self.process.poll()

    @property
    def said(self):
        """What the command printed, on both streams."""
        return self._log.read_text(errors="replace")

    @property
    def summary(self):
        return json.loads((self.dir / "summary.json").read_text())

    def earliest_restart_since_loss_of(self, host):
        """In nanoseconds. A very busy machine may have starved any host before this one was lost for good."""
        recoveries = self.summary["recoveries"]
        losses = [at for at, each in enumerate(recoveries) if host in each["lost"].split(", ")]
        assert losses, recoveries
        return min(each["resumed_from_ns"] for each in recoveries[losses[-1] :])

    def chores(self, guest):
        usage = json.loads((self.dir / "usage.json").read_text())
        return next(each["chores"] for each in usage["guests"] if each["name"] == guest)

    @property
    def digest(self):
        return self.summary["digest"]

    @property
    def warnings(self):
        """Those that do not depend on how fast this machine is."""
        return [warning for warning in self.summary["warnings"] if "real CPU time" not in warning]

    @property
    def hosts(self):
        return json.loads((self.dir / "hosts.json").read_text())

    @property
    def progress(self):
        return read_progress(self.dir)

    def stdout(self, guest):
        return (self.dir / "guests" / guest / "stdout").read_text()

    def stderr(self, guest):
        return (self.dir / "guests" / guest / "stderr").read_text()

    def files(self, guest):
        return self.dir / "guests" / guest / "files"

    def everything_guests_left(self):
        return read_guest_files(self.dir)

    def trace(self, guest=None, format="csv"):
        """A dict for each row, with numbers as numbers."""
        text = self.tool("trace", self.dir, guest=guest, format=format).stdout
        rows = csv.DictReader(io.StringIO(text))
        return [{key: int(cell) if cell.isdigit() else cell for key, cell in row.items()} for row in rows]

    def verify(self):
        return self.tool("verify", self.dir)


class Gate:
    """The instant that no worker may pass."""

    def __init__(self, file, nanoseconds):
        self.file = file
        self.move_to(nanoseconds)

    def move_to(self, nanoseconds):
        self.nanoseconds = nanoseconds
        draft = self.file.with_suffix(".new")  # A worker that found it empty would run to the end.
        draft.write_text(str(nanoseconds))
        draft.rename(self.file)


class Simclock:
    def __init__(self, folder):
        self.folder = folder
        self._paths = 0
        self._processes = []
        self.results = set()
        self.expects_own_faults = False  # For a test that spoils a worker from within.
        self.expects_repairs = False  # For a test that leaves an ended run's lost or damaged copies to `collect`.
        self.logs = []
        self._errors = []

    def __call__(self, *words, status=0, **options):
        """Runs any command to its end, and checks its exit status unless `status` is None."""
        command = [SIMCLOCK, *map(str, words), *flags(options)]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=PATIENCE)
        self._errors.append(done.stderr)
        assert status in (None, done.returncode), f"exit status {done.returncode}:\n{done.stdout}{done.stderr}"
        return done

    def run(self, scenario, status=0, timeout=PATIENCE, **options):
        """`scenario` is YAML text, a dict or a Path. Options become flags; `cores` is 2 unless given."""
        return self.start(scenario, **options).wait(status, timeout)

    def start(self, scenario, out=None, cores=2, **options):
        """Like run, but returns at once."""
        out = out or self.fresh_path("results")
        return Run(self, out, ["run", self.scenario_file(scenario), *flags(dict(options, out=out, cores=cores))])

    @contextlib.contextmanager
    def held_at(self, seconds):
        """Runs that start inside the block go no further than this instant until the block ends."""
        gate = Gate(self.folder / "gate", int(seconds * 1e9) // INTERVAL * INTERVAL)
        try:
            yield gate
        finally:
            gate.file.unlink()

    def check_crash_changes_nothing(self, scenario, plain, after=None, status=0, **options):
        """Runs it on four hosts, kills one after a checkpoint in mid-run, and compares the result with `plain`."""
        length = plain.wait(status).summary["virtual_seconds"]
        after = after or length * 0.4
        with self.held_at(after + min(length * 0.2, 10)):
            crashed = self.start(scenario, hosts=4, cores=1, checkpoint_every="50ms", host_timeout="2s", **options)
            wait_for(lambda: any(line["checkpoint_ns"] >= after * 1e9 for line in crashed.progress), "a checkpoint")
            victim = next(host for host in crashed.hosts if host["guests"])
            os.kill(victim["pid"], signal.SIGKILL)
        crashed.wait(status)
        assert crashed.earliest_restart_since_loss_of(victim["name"]) >= after * 1e9 > 0
        assert crashed.digest == plain.digest
        assert crashed.everything_guests_left() == plain.everything_guests_left()
        return crashed

    def start_resume(self, folder, **options):
        return Run(self, folder, ["resume", folder, *flags(options)])

    def scenario_file(self, scenario):
        """Relative paths in a scenario that is not a Path are relative to `folder`."""
        if isinstance(scenario, Path):
            return scenario
        file = self.fresh_path("scenario").with_suffix(".yaml")
        is_text = isinstance(scenario, str)
        file.write_text(textwrap.dedent(scenario) if is_text else yaml.safe_dump(scenario, sort_keys=False))
        return file

    def fresh_path(self, stem):
        self._paths += 1
        return self.folder / f"{stem}{self._paths}"

    def spawn(self, words, wrapper=(), program=SIMCLOCK, **keywords):
        """Starts a command that is killed when the test ends."""
        command = [*wrapper, program, *map(str, words)]
        environment = dict(os.environ, SIMCLOCK_GATE=str(self.folder / "gate"))
        process = subprocess.Popen(command, cwd=self.folder, env=environment, stdin=subprocess.DEVNULL, **keywords)
        self._processes.append(process)
        return process

    def end_all(self):
        for process in self._processes:
            process.kill()
            process.wait()

    def unexplained_recoveries(self):
        """A run that recovers has the right result, and so would hide the bug that made it recover."""
        causes = []
        for folder in [] if self.expects_own_faults else self.results:
            for name in glob.glob("summary.json", root_dir=folder) + glob.glob("*/summary.json", root_dir=folder):
                # Tests damage summaries too.
                with contextlib.suppress(OSError, ValueError, KeyError, TypeError):
                    if (folder / name).is_file():
                        causes += [each["cause"] for each in json.loads((folder / name).read_text())["recoveries"]]
        return list(filter(OWN_FAULT.search, causes))

    def unexpected_repairs(self):
        """`collect` makes missing copies before it counts them, and so would hide the bug that left them out."""
        said = self._errors + [log.read_text(errors="replace") for log in self.logs if log.exists()]
        return [] if self.expects_repairs else REPAIR.findall("\n".join(said))
