"""A cluster on this machine that can be hurt: each agent has its own network namespace and its own small disk.

Everything lies inside one user namespace, so it needs no root and touches nothing of the machine's own network. A hub
routes between the nodes, and a cut is a rule there that drops packets without telling anyone.
"""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from support.harness import Run, children_of, flags, signal_family, wait_for

PORT = 7400
DISK_SIZE = "4g"
# Coordinators run on these nodes, beside the hosts 0, 1, 2...
DESKS = (200, 201)


class Rig:
    def __init__(self, tool, hosts):
        self.tool = tool
        self.hosts = list(range(hosts))
        self.agents = {}
        self._cuts = set()
        self._hub = self._start_hub()
        self._shell("mount -t tmpfs none /run && mkdir /run/netns && echo 1 >/proc/sys/net/ipv4/ip_forward")
        self._shell(" && ".join([*map(self._wiring, [*self.hosts, *DESKS]), *map(self._disk, self.hosts)]))
        self.key = tool.fresh_path("key")
        tool("keygen", self.key)
        self.file = self.cluster_file(self.hosts)
        for host in self.hosts:
            self.start_agent(host)

    def _start_hub(self):
        command = ["unshare", "--user", "--map-root-user", "--net", "--mount", "sh", "-c", "echo ready; exec cat"]
        hub = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not hub.stdout.readline():
            pytest.skip("this machine allows no user namespaces")
        return hub

    def _inside(self, node=None):
        hub = ["nsenter", "-t", str(self._hub.pid), "--user", "--net", "--mount", "--preserve-credentials", "--wd"]
        on_node = ["nsenter", f"--net=/run/netns/n{node}", "setpriv", "--pdeathsig", "KILL"]
        return hub if node is None else hub + on_node

    def _shell(self, script, check=True):
        environment = dict(os.environ, PATH=os.environ["PATH"] + ":/usr/sbin:/sbin")
        return subprocess.run([*self._inside(), "sh", "-c", script], check=check, env=environment).returncode

    @staticmethod
    def address(node):
        return f"10.7.{node}.2"

    def _wiring(self, node):
        return (
            f"ip netns add n{node} && ip link add v{node} type veth peer name eth0 netns n{node}"
            f" && ip address add 10.7.{node}.1/24 dev v{node} && ip link set v{node} up"
            f" && printf '%s\\n' 'address add {self.address(node)}/24 dev eth0' 'link set eth0 up' 'link set lo up'"
            f" 'route add default via 10.7.{node}.1' | nsenter --net=/run/netns/n{node} ip -batch -"
        )

    @staticmethod
    def _disk(host):
        return f"mkdir /run/disk{host} && mount -t tmpfs -o size={DISK_SIZE} none /run/disk{host}"

    @staticmethod
    def _resize(host, size):
        # Unless we are root, the old options name a uid that means nothing inside the namespace.
        return f"mount --options-mode ignore -o remount,size={size} /run/disk{host}"

    def cluster_file(self, hosts, spares=(), racks=None, **more):
        def entry(host):
            address = f"{self.address(host)}:{PORT}"
            return {"address": address, "rack": racks[host]} if racks else address

        lists = {"hosts": hosts, "spares": spares}
        addresses = {key: [*map(entry, each)] for key, each in lists.items() if each}
        return self.tool.scenario_file({"key_file": str(self.key), **addresses, **more})

    def data(self, host):
        return Path(f"/proc/{self._hub.pid}/root/run/disk{host}/data")

    def start_agent(self, host, wrapper=(), rack=None, **keywords):
        options = dict(
            rack=rack, listen=f"{self.address(host)}:{PORT}", data=f"/run/disk{host}/data", key_file=self.key
        )
        wrapper = [*self._inside(host), *wrapper]
        agent = self.tool.spawn(["agent", *flags(options)], wrapper, stdout=subprocess.PIPE, **keywords)
        assert agent.stdout.readline().startswith(b"Listening on")
        self.agents[host] = agent

    def kill_agent(self, host):
        """Just the agent: its workers must die by themselves."""
        agent = self.agents.pop(host)
        agent.kill()
        agent.communicate()

    def workers(self, host):
        return children_of(self.agents[host].pid)

    def most_read(self, host, sender):
        """How many bytes the host's agent has taken from its busiest connection with the sender."""
        listing = subprocess.check_output([*self._inside(host), "ss", "-HOtin", "dst", self.address(sender)], text=True)
        counts = re.findall(r"^ESTAB +(\d+) .* bytes_received:(\d+)", listing, re.MULTILINE)
        return max((int(received) - int(unread) for unread, received in counts), default=0)

    def limit_rate_to(self, node, megabits):
        self._shell(f"tc qdisc replace dev v{node} root tbf rate {megabits}mbit burst {megabits * 4}kb limit 4mb")

    def pause(self, host):
        signal_family(self.agents[host].pid, signal.SIGSTOP)

    def unpause(self, host):
        signal_family(self.agents[host].pid, signal.SIGCONT)

    def cut(self, senders, receivers):
        """One way only."""
        new = {(one, other) for one in senders for other in receivers if one != other} - self._cuts
        self._cuts |= new
        self._change_rules("add", new)

    def split(self, side, other_side):
        self.cut(side, other_side)
        self.cut(other_side, side)

    def heal(self):
        self._change_rules("del", self._cuts)
        self._cuts = set()

    def _change_rules(self, verb, pairs):
        rules = [f"rule {verb} from {self.address(one)} to {self.address(other)} blackhole" for one, other in pairs]
        self._shell("ip -batch - <<END\n" + "\n".join(rules) + "\nEND")

    def narrow(self, sender, receiver, most_bytes):
        """Larger packets vanish, as with a wrong MTU: the hub drops them, and its word of that is lost. One way only."""
        source, target, table = self.address(sender), self.address(receiver), self._table(sender, receiver)
        self._shell(
            f"ip rule add iif lo ipproto icmp to {source} blackhole"
            f" && ip route add {target} dev v{receiver} mtu lock {most_bytes} table {table}"
            f" && ip rule add from {source} to {target} table {table}"
        )

    def widen(self, sender, receiver):
        self._shell(f"ip rule del table {self._table(sender, receiver)}")

    @staticmethod
    def _table(sender, receiver):
        return 1000 + 256 * sender + receiver

    def everyone_but(self, host):
        return [node for node in [*self.hosts, *DESKS] if node != host]

    def fill_disk(self, host):
        def shrink():
            used = shutil.disk_usage(self.data(host).parent).used
            return self._shell(self._resize(host, max(used, 4096)) + " 2>/dev/null", check=False) == 0

        wait_for(shrink, "the disk to shrink to what is on it")

    def resize_disk(self, host, size):
        self._shell(self._resize(host, size))

    def free_disk(self, host):
        self.resize_disk(host, DISK_SIZE)

    def mend(self):
        self.heal()
        for host in self.hosts:
            self.free_disk(host)
            if host not in self.agents:
                self.start_agent(host)

    def command(self, verb, subject, folder, desk=DESKS[0], **options):
        words = [verb, subject, *flags({"cluster": self.file, **options})]
        return Run(self.tool, folder, words, self._inside(desk))

    def start(self, scenario, **options):
        out = self.tool.fresh_path("results")
        options = {"out": out, "cores": 1, "placement": "spread", **options}
        return self.command("run", self.tool.scenario_file(scenario), out, **options)

    def resume(self, folder, **options):
        return self.command("resume", folder, folder, **options)

    def collect(self, folder, **options):
        return self.command("collect", folder, folder, **options)

    def close(self):
        for host in list(self.agents):
            self.kill_agent(host)
        self._hub.communicate()
