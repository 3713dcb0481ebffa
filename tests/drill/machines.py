"""Machines that can be hurt. Each has its own network, name and disk, all inside this process's namespaces."""

import fcntl
import itertools
import os
import shutil
import signal
import struct
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

BUILD = Path(os.environ.get("SIMCLOCK_BUILD", Path(__file__).resolve().parents[2] / "build")).absolute()
SIMCLOCK = BUILD / "bin/simclock"
ROOT = Path("/run/drill")
KEY = ROOT / "key"
# No worker passes the instant that this file holds.
GATE = ROOT / "gate"
DISK_SIZE = "1G"
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
# In seconds, for anything that is promised to happen. The longest promise is a minute.
PATIENCE = 150
# Cuts may overlap, so each has rules of its own.
_PRIORITIES = itertools.count(1)


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True, timeout=PATIENCE)


def wait_for(condition: Callable[[], object]) -> bool:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def prepare_namespaces() -> None:
    """This process's own network routes between the machines."""
    assert os.getppid() == 1, "only the drill's command starts a trial, in namespaces of its own"
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    shell(f"mount -t tmpfs -o mode=755 none /run; mkdir {ROOT}; echo 1 >/proc/sys/net/ipv4/ip_forward")
    subprocess.run([SIMCLOCK, "keygen", KEY], check=True, capture_output=True)


class Command:
    """One simclock process."""

    def __init__(self, machine: "Machine", words: Iterable[object]) -> None:
        self.words = list(map(str, words))
        self.log = ROOT / f"{time.monotonic():.3f}-{machine}-{self.words[0]}.log"
        with self.log.open("wb") as log:
            command = [*machine.inside, *machine.environment, str(SIMCLOCK), *self.words]
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=ROOT)

    def is_running(self) -> bool:
        return self.process.poll() is None

    def wait(self) -> int | None:
        """The status, or None if it hangs."""
        wait_for(lambda: not self.is_running())
        return self.process.poll()

    def text(self) -> str:
        return self.log.read_text(errors="replace")


class Machine:
    def __init__(self, number: int, has_real_disk: bool, sync_microseconds: int = 0, rack: str = "") -> None:
        self.number, self.rack = number, rack
        self.states_rack = False  # Its agent has `--rack`.
        self.may_lack_rack = False  # Its disk is new, and the run has not been told where that is.
        self.ip = f"10.77.{number}.2"
        self.address = f"{self.ip}:7400"
        self.disk, self.image = ROOT / f"disk{number}", ROOT / f"image{number}" if has_real_disk else None
        self.data = self.disk / "data"
        # Syncs fail, or hang, while these exist.
        self.syncs_fail, self.syncs_hang = ROOT / f"syncs-fail{number}", ROOT / f"syncs-hang{number}"
        self.environment = [
            f"LD_PRELOAD={BUILD}/tests/checker/libsync_log.so",
            "SYNC_LOG=/dev/null",
            f"SYNC_BROKEN={self.syncs_fail}",
            f"SYNC_HUNG={self.syncs_hang}",
            f"SYNC_MICROSECONDS={sync_microseconds}",
            f"SIMCLOCK_GATE={GATE}",
        ]
        self.agent: Command | None = None
        script = f"hostname machine{number}; echo; exec sleep infinity"
        self._holder = subprocess.Popen(["unshare", "--net", "--uts", "sh", "-ec", script], stdout=subprocess.PIPE)
        assert self._holder.stdout and self._holder.stdout.readline()
        self.inside = ["nsenter", "-t", str(self._holder.pid), "--net", "--uts", "env", "--default-signal"]
        self._network = os.readlink(f"/proc/{self._holder.pid}/ns/net")
        self._ip_inside = " ".join([*self.inside, "ip"])
        shell(
            f"""ip link add port{number} type veth peer name eth0 netns {self._holder.pid}
            ip address add 10.77.{number}.1/24 dev port{number}; ip link set port{number} up
            printf '%s\\n' 'address add {self.ip}/24 dev eth0' 'link set eth0 up' 'link set lo up' \\
              'route add default via 10.77.{number}.1' | {self._ip_inside} -batch -
            mkdir {self.disk}"""
        )
        if self.image:
            shell(f"truncate -s {DISK_SIZE} {self.image}; mkfs.ext4 -q -m0 {self.image}")
        self._mount()

    def __repr__(self) -> str:
        return f"machine{self.number}"

    def _mount(self) -> None:
        real, in_memory = f"-o loop,discard,noinit_itable {self.image}", f"-t tmpfs -o size={DISK_SIZE},mode=755 none"
        shell(f"mount {real if self.image else in_memory} {self.disk}")

    def start(self, *words: object) -> Command:
        return Command(self, words)

    def is_up(self) -> bool:
        return self.agent is not None and self.agent.is_running()

    def boot(self) -> None:
        if not self.is_up():
            flags = ["--listen", self.address, "--data", self.data, "--key-file", KEY]
            agent = self.agent = self.start("agent", *flags, *["--rack", self.rack] * self.states_rack)
            wait_for(lambda: agent.text() or not agent.is_running())

    def send(self, number: signal.Signals, program: str = "") -> bool:
        """To each of its processes whose program's path has that text. Returns whether there was any."""
        has_sent = False
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with suppress(OSError):
                is_here = pid != self._holder.pid and os.readlink(f"/proc/{pid}/ns/net") == self._network
                if is_here and program in os.readlink(f"/proc/{pid}/exe"):
                    os.kill(pid, number)
                    has_sent = True
        return has_sent

    def kill(self) -> None:
        wait_for(lambda: not self.send(signal.SIGKILL) and not self.is_up())

    def wipe(self) -> None:
        self.kill()
        self.may_lack_rack = bool(self.rack) and not self.states_rack
        shutil.rmtree(self.data, ignore_errors=True)

    def swap_with(self, other: "Machine") -> None:
        """Switches both off. Each address then leads to the other's data, in the other's rack."""
        self.kill()
        other.kill()
        shell(
            f"""mv {self.data} {ROOT}/carried; mv {other.data} {self.data}; mv {ROOT}/carried {other.data}
            sync -f {self.disk} {other.disk}"""
        )
        self.rack, other.rack = other.rack, self.rack
        self.states_rack, other.states_rack = other.states_rack, self.states_rack

    def fail_disk(self) -> None:
        """A real one drops whatever ext4 has not committed, and gives errors until `restart_disk`."""
        if self.image:
            descriptor = os.open(self.disk, os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(descriptor)

    def restart_disk(self) -> None:
        self.kill()
        if self.image:
            assert wait_for(lambda: subprocess.run(["umount", self.disk], capture_output=True).returncode == 0)
            self._mount()

    def shun(self, others: Iterable["Machine"]) -> Callable[[], None]:
        """Its calls to them fail at once. Returns what ends that."""
        return _add_rules(self._ip_inside, [f"to {other.ip} prohibit" for other in others])


def _add_rules(ip: str, rules: list[str]) -> Callable[[], None]:
    def change(verb: str) -> None:
        lines = "".join(f"rule {verb} {rule} priority {priority}\n" for rule in rules)
        subprocess.run([*ip.split(), "-batch", "-"], input=lines, text=True, check=True)

    priority = next(_PRIORITIES)
    change("add")
    return lambda: change("del")


def cut(senders: Iterable[Machine], receivers: list[Machine]) -> Callable[[], None]:
    """Drops packets in that direction without a word. Returns what ends that."""
    return _add_rules("ip", [f"from {one.ip} to {other.ip} blackhole" for one in senders for other in receivers])


def cut_power(*machines: Machine) -> None:
    """Of all at one instant. Their disks then come back, but no process."""
    for machine in machines:
        machine.send(signal.SIGSTOP)
    for machine in machines:
        machine.fail_disk()
    for machine in machines:
        machine.restart_disk()
