"""What the cases in this folder share: real agents, each in a network namespace of its own if asked. Not a case itself."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
SIMCLOCK = os.path.abspath(shutil.which(os.environ.get("SIMCLOCK", "simclock")) or "simclock")
CONTROL = "control" in sys.argv[1:]
os.environ["PATH"] += ":/usr/sbin:/sbin"


class NotSetUp(Exception):
    pass


def within(seconds, condition):
    """The condition's first true value, or None after that much wall time."""
    deadline = time.monotonic() + seconds
    while not (found := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.02)
    return found


def need(seconds, condition, what):
    if not (found := within(seconds, condition)):
        raise NotSetUp(f"waited {seconds} s for {what}")
    return found


def send(pid, number):
    """Signals a process and all below it."""
    tree = [pid]
    for parent in tree:
        try:
            for listing in Path(f"/proc/{parent}/task").glob("*/children"):
                tree += map(int, listing.read_text().split())
        except OSError:
            pass
    for each in tree:
        try:
            os.kill(each, number)
        except ProcessLookupError:
            pass


def read_json(path, otherwise):
    try:
        return json.loads(Path(path).read_text())
    except (OSError, ValueError):
        return otherwise


def last_line(folder):
    try:
        with open(Path(folder) / "progress.jsonl", "rb") as file:
            file.seek(max(0, os.fstat(file.fileno()).st_size - 8192))
            return json.loads(file.read().split(b"\n")[-2])
    except (OSError, ValueError, IndexError):
        return {"virtual_ns": 0, "saved_until_ns": 0, "checkpoint_ns": 0, "epoch": 0}


def ring(seconds=100000, guests=3):
    """Each guest pings the next, and prints every answer."""
    routers = [f"r{each}" for each in range(guests)]
    return {
        "duration": f"{seconds}s",
        "network": {
            "routers": routers,
            "links": [{"between": pair, "latency": "1ms"} for pair in zip(routers, routers[1:])],
        },
        "guests": {
            f"g{each}": {"at": routers[each], "expect": "running", "run": f"ping -n -i 0.002 g{(each + 1) % guests}"}
            for each in range(guests)
        },
    }


class Command:
    def __init__(self, cluster, words):
        self.words = [str(each) for each in words]
        self.log = tempfile.NamedTemporaryFile(dir=cluster.dir, prefix="said-", delete=False)
        self.process = subprocess.Popen(
            [SIMCLOCK, *self.words], stdin=subprocess.DEVNULL, stdout=self.log, stderr=self.log, cwd=cluster.dir
        )
        self.log.close()
        cluster.started.append(self.process)

    @property
    def status(self):
        """None while it goes on."""
        return self.process.poll()

    @property
    def said(self):
        return Path(self.log.name).read_text(errors="replace").strip()

    @property
    def tail(self):
        return " | ".join(self.said.splitlines()[-3:])

    def wait(self, seconds=60):
        within(seconds, lambda: self.status is not None)
        return self

    def must(self, seconds=60):
        if self.wait(seconds).status != 0:
            raise NotSetUp(f"`{' '.join(self.words[:4])}` gave status {self.status}: {self.tail}")
        return self


class Cluster:
    def __init__(self, folder, apart):
        self.dir, self.apart = Path(folder), apart
        self.started, self.agents, self.addresses = [], {}, {}
        self.do("keygen", "key").must()
        if apart:
            self.shell(
                "mount -t tmpfs none /run && mkdir /run/netns && ip link set lo up"
                " && echo 1 >/proc/sys/net/ipv4/ip_forward"
            )

    def shell(self, script):
        done = subprocess.run(["sh", "-c", script], capture_output=True, text=True)
        if done.returncode != 0:
            raise NotSetUp(f"{script}: {done.stderr.strip()}")

    def do(self, *words):
        return Command(self, words)

    def data(self, host):
        return self.dir / f"data{host}"

    def new_address(self, host):
        if self.apart:
            self.shell(
                f"ip netns add h{host} && ip link add to{host} type veth peer name eth0 netns h{host}"
                f" && ip address add 10.77.{host}.1/24 dev to{host} && ip link set to{host} up"
                f" && nsenter --net=/run/netns/h{host} sh -c 'ip address add 10.77.{host}.2/24 dev eth0"
                f" && ip link set eth0 up && ip link set lo up && ip route add default via 10.77.{host}.1'"
            )
            return f"10.77.{host}.2:7400"
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            return f"127.0.0.1:{probe.getsockname()[1]}"

    def start(self, *hosts, env={}):
        for host in hosts:
            if host not in self.addresses:
                self.addresses[host] = self.new_address(host)
            inside = ["nsenter", f"--net=/run/netns/h{host}"] if self.apart else []
            before = self.log(host).count("Listening")
            with open(self.dir / f"agent{host}.log", "a") as log:
                self.agents[host] = subprocess.Popen(
                    [
                        *inside,
                        SIMCLOCK,
                        "agent",
                        "--listen",
                        self.addresses[host],
                        "--data",
                        self.data(host),
                        "--key-file",
                        self.dir / "key",
                    ],
                    stdout=log,
                    stderr=log,
                    env={**os.environ, **env},
                )
            self.started.append(self.agents[host])
            need(20, lambda: self.log(host).count("Listening") > before, f"agent {host} to listen")

    def log(self, host):
        path = self.dir / f"agent{host}.log"
        return path.read_text(errors="replace") if path.exists() else ""

    def kill(self, *hosts):
        for host in hosts:
            if self.agents[host].poll() is None:
                send(self.agents[host].pid, signal.SIGKILL)
        for host in hosts:
            self.agents[host].wait()

    def cut(self, one, other, verb="add"):
        """Drops packets from one host to another. None stands for the machine on which commands run."""
        source = "iif lo" if one is None else f"from 10.77.{one}.2"
        self.shell(f"ip rule {verb} {source} to 10.77.{other}.2 blackhole")

    def file(self, hosts, name="cluster.json", **more):
        return self.write(name, {"key_file": "key", "hosts": [self.addresses[each] for each in hosts], **more})

    def write(self, name, document):
        (self.dir / name).write_text(json.dumps(document))
        return name

    def summary(self, folder="out"):
        return read_json(self.dir / folder / "summary.json", {})

    def run(self, scenario, cluster_file, *flags, out="out"):
        return self.do(
            "run", self.write("scenario.json", scenario), "--cluster", cluster_file, "--cores", 1, "--out", out, *flags
        )

    def detach(self, scenario, cluster_file, *flags):
        self.run(scenario, cluster_file, "--detach", *flags).must()
        return self.summary()["run"]

    def saved(self, run):
        """The most that any host, as the coordinator of a detached run, has called saved."""
        return max(
            last_line(self.data(host) / "runs" / run / "coordinator")["saved_until_ns"] for host in self.addresses
        )

    def saves_more(self, run, seconds):
        before = self.saved(run)
        return bool(within(seconds, lambda: self.saved(run) > before))

    def coordinator(self):
        """The agent that coordinates a detached run now, by its own log, or None."""
        for host, agent in self.agents.items():
            events = [line for line in self.log(host).splitlines() if "coordinating run" in line or "Listening" in line]
            if agent.poll() is None and events[-1].startswith("coordinating"):
                return host
        return None

    def slow_syncs(self, milliseconds):
        """The environment for an agent on whose disk each sync takes that much longer."""
        (self.dir / "slow.c").write_text(
            "#include <sys/syscall.h>\n#include <unistd.h>\n"
            + "".join(
                f"int {call}(int file) {{ usleep({milliseconds * 1000}); return syscall(SYS_{call}, file); }}\n"
                for call in ("fsync", "fdatasync")
            )
        )
        self.shell(f"cd {self.dir} && gcc -shared -fPIC -o slow.so slow.c")
        return {"LD_PRELOAD": str(self.dir / "slow.so")}

    def close(self):
        for process in self.started:
            if process.poll() is None:
                send(process.pid, signal.SIGKILL)
                process.wait()


def main(case, apart=False):
    """`case` takes a Cluster, and returns whether the product was right, and what it saw."""
    if apart and "CASE_IS_INSIDE" not in os.environ:
        inside = ["unshare", "--net", "--mount", *([] if os.geteuid() == 0 else ["--user", "--map-root-user"])]
        if subprocess.run([*inside, "true"]).returncode != 0:
            print("could not set up: no namespaces")
            sys.exit(2)
        os.execvpe("unshare", [*inside, sys.executable, "-B", *sys.argv], {**os.environ, "CASE_IS_INSIDE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder, cluster = tempfile.mkdtemp(), None
    try:
        cluster = Cluster(folder, apart)
        right, saw = case(cluster)
        status, saw = (0, "right: " + saw) if right else (1, "WRONG: " + saw)
    except NotSetUp as error:
        status, saw = 2, f"could not set up: {error}"
    except Exception:
        status, saw = 2, f"could not set up: {traceback.format_exc()}"
    finally:
        if cluster:
            cluster.close()
        shutil.rmtree(folder, ignore_errors=True)
    print(saw)
    sys.exit(status)
