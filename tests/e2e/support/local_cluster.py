"""A cluster of agents on loopback."""

import subprocess

from support.harness import flags


def start_agent(simclock, data, key):
    words = ["agent", *flags(dict(listen="127.0.0.1:0", data=data, key_file=key))]
    return simclock.spawn(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, umask=0)


def start_cluster(simclock, folder, hosts=1):
    if not (folder / "key").exists():
        simclock("keygen", folder / "key")
    agents = [start_agent(simclock, folder / f"data{host}", folder / "key") for host in range(hosts)]
    addresses = [agent.stdout.readline().split()[-1].decode() for agent in agents]
    return simclock.scenario_file({"key_file": str(folder / "key"), "hosts": addresses})
