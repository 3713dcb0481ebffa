"""Hosts that several runs share."""

import json
import os

# It goes on for as long as the test lets it, on one core.
ENDLESS = "{duration: 3000h, guests: {g: {run: [sh, -c, 'while sleep 0.01; do :; done']}}}"


def one_core_hosts(make_rig, count):
    rig = make_rig(count)
    cpus = sorted(os.sched_getaffinity(0))
    for host in rig.hosts:
        rig.kill_agent(host)
        rig.start_agent(host, wrapper=["taskset", "--cpu-list", str(cpus[host % len(cpus)])])
    return rig


def busy_addresses(folder):
    path = folder / "hosts.json"
    return {host["address"] for host in json.loads(path.read_text()) if host["guests"]} if path.exists() else set()
