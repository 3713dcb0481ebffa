"""Real agents, each with its own data folder, and on request its own network namespace, user, limits and disk."""
import json, os, signal, subprocess, sys, tempfile, time
from pathlib import Path

SIMCLOCK = os.environ.get("SIMCLOCK", "simclock")
PROGRAMS = Path(__file__).resolve().parents[3] / "programs"


def give_up(why):
    print("could not set the case up:", why)
    sys.exit(2)


def sh(command):
    if subprocess.run(command, shell=True).returncode:
        give_up(command)


def enter_namespaces():
    if os.environ.get("IN_OWN_NAMESPACE") != "1":
        command = ["unshare", "--mount", "--net"] + ([] if os.geteuid() == 0 else ["--user", "--map-root-user"])
        if subprocess.run([*command, "true"]).returncode:
            give_up("no namespaces")
        os.execvpe("unshare", [*command, sys.executable, "-B", *sys.argv], dict(os.environ, IN_OWN_NAMESPACE="1"))
    sh("ip link set lo up")


def family(pid):
    found = [pid]
    for each in found:
        try:
            for children in Path(f"/proc/{each}/task").glob("*/children"):
                found += map(int, children.read_text().split())
        except OSError:
            pass
    return found


def send(pids, number):
    for pid in pids:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass


class Rig:
    """`wrappers` maps a host to the words that go before its agent's command, and `disks` to options of a tmpfs."""

    def __init__(self, hosts, wrappers={}, disks={}, own_networks=False):
        self.folder = Path(tempfile.mkdtemp())
        self.folder.chmod(0o755)
        self.hosts, self.agents, self.commands, self.mounts = range(hosts), {}, [], []
        self.wrappers, self.own_networks, self.holders = wrappers, own_networks, {}
        self.key = self.folder / "key"
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        subprocess.run([SIMCLOCK, "keygen", self.key], check=True, capture_output=True)
        if own_networks:
            sh("ip link add hub type bridge && ip addr add 10.9.0.100/24 dev hub && ip link set hub up")
        for host in self.hosts:
            self.disk(host).mkdir()
            if host in disks:
                sh(f"mount -t tmpfs -o mode=755,{disks[host]} none {self.disk(host)}")
                self.mounts.append(self.disk(host))
            if own_networks:
                self.make_network(host)
            self.start_agent(host)
        self.cluster = self.write(
            "cluster.yaml", {"key_file": str(self.key), "hosts": [self.address(h) for h in self.hosts]}
        )
        deadline = time.time() + 20
        while time.time() < deadline and not all("Listening" in self.log(f"agent{host}") for host in self.hosts):
            time.sleep(0.05)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in [*self.commands, *self.agents.values(), *self.holders.values()]:
            if process.poll() is None:
                send(family(process.pid), signal.SIGKILL)
                process.wait()
        time.sleep(0.3)
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount])
        subprocess.run(["rm", "-rf", self.folder])

    def make_network(self, host):
        holder = self.holders[host] = subprocess.Popen(["unshare", "--net", "sleep", "100000"])
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        sh(f"ip link add to{host} type veth peer name card netns {holder.pid} && ip link set to{host} master hub up")
        sh(
            f"nsenter -n -t {holder.pid} sh -c 'ip link set lo up && ip addr add 10.9.0.{host + 1}/24 dev card && ip link set card up'"
        )

    def limit_link(self, host, mbit, up=True, down=True, queue="50ms"):
        shaper = f"root tbf rate {mbit}mbit burst 64kb latency {queue}"
        if down:
            sh(f"tc qdisc replace dev to{host} {shaper}")
        if up:
            sh(f"nsenter -n -t {self.holders[host].pid} tc qdisc replace dev card {shaper}")

    def disk(self, host):
        return self.folder / f"disk{host}"

    def address(self, host):
        return f"10.9.0.{host + 1}:7400" if self.own_networks else f"127.0.0.1:{7400 + host}"

    def write(self, name, document):
        (self.folder / name).write_text(json.dumps(document))
        return self.folder / name

    def compile(self, source):
        if subprocess.run(
            ["cc", "-O2", "-w", PROGRAMS / source, "-o", self.folder / Path(source).stem, "-lpthread"]
        ).returncode:
            give_up("no C compiler")

    def start_agent(self, host):
        command = [
            *self.wrappers.get(host, []),
            SIMCLOCK,
            "agent",
            "--listen",
            self.address(host),
            "--data",
            self.disk(host) / "data",
            "--key-file",
            self.key,
        ]
        if self.own_networks:
            command = ["nsenter", "-n", "-t", str(self.holders[host].pid), *command]
        log = open(self.folder / f"agent{host}.log", "a")
        self.agents[host] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_agent(self, host):
        agent = self.agents.pop(host)
        send(family(agent.pid), signal.SIGKILL)
        agent.wait()

    def command(self, *words, name="command"):
        log = open(self.folder / f"{name}.log", "a")
        process = subprocess.Popen([SIMCLOCK, *map(str, words)], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.commands.append(process)
        return process

    def run(self, scenario, name, *flags):
        return self.command(
            "run",
            self.write(f"{name}.yaml", scenario),
            "--cluster",
            self.cluster,
            "--out",
            self.folder / name,
            *flags,
            name=name,
        )

    def read(self, name, file="summary.json"):
        try:
            return json.loads((self.folder / name / file).read_text())
        except (OSError, ValueError):
            return {}

    def log(self, name, lines=3):
        return "\n".join(line[:400] for line in (self.folder / f"{name}.log").read_text().splitlines()[-lines:])

    def follow(self, name, process, seconds, fault=None, after=0.1):
        """Waits for the command, and strikes `fault` once a checkpoint at `after` seconds or later counts."""
        start = time.time()
        while process.poll() is None and time.time() < start + seconds:
            if fault and self.read(name).get("checkpoint_ns", 0) >= after * 1e9:
                print(f"fault after {time.time() - start:.1f} s", flush=True)
                fault = fault() and None
            time.sleep(0.05)
        return dict(self.read(name), took=round(time.time() - start, 1), exit=process.poll())


def tell(summary):
    causes = [each["cause"][:160] for each in summary.get("recoveries", [])]
    return (
        f"{summary.get('status')} (exit {summary.get('exit')}) after {summary.get('took')} s, at {summary.get('virtual_seconds')} s, "
        f"checkpoint {summary.get('checkpoint_ns')}, digest {str(summary.get('digest'))[:8]}, {len(causes)} recoveries {causes[:6]}: {summary.get('reason', '')[:500]}"
    )
