"""Runs that are down to one copy."""

import json
import os
from pathlib import Path

from support.harness import wait_for
from support.host_folders import folder_of, killed_at_the_gate
from support.talkers import talkers


def checkpointed_at_the_gate(rig, scenario):
    """No patrol comes, and the clock stands at the checkpoint."""
    run = rig.start(scenario, checkpoint_every="50ms", host_timeout="1h")
    wait_for(lambda: any(line["checkpoint_ns"] == 2e9 for line in run.progress), "a checkpoint at the gate")
    return run


def stopped_at_a_checkpoint(rig, scenario):
    with rig.tool.held_at(2):
        run = checkpointed_at_the_gate(rig, scenario)
        run.process.kill()
        run.wait(None)
    for host in rig.hosts:
        rig.kill_agent(host)
    return run


def pieces_on(rig, hosts, run):
    """Those that are being pruned may be gone by the time they are opened."""
    folders = [folder_of(rig, host, run) / "checkpoints" for host in hosts]
    found = [os.path.join(top, name) for folder in folders for top, _, names in os.walk(folder) for name in names]
    return [Path(file) for file in found if os.path.basename(file).startswith(("pack-", "network-"))]


def forget_outlines(run):
    """The results folder can then give no log back."""
    for outline in run.dir.glob("records/*.outline"):
        outline.unlink()


def spread(**guest):
    scenario = talkers(**guest)
    for each in scenario["guests"].values():
        del each["host"]
    return scenario


def without_host0s_log_or_the_file_that_g1_read(simclock, rig, shared):
    scenario = talkers()
    scenario["guests"]["g1"]["run"] = ["sh", "-c", f"read word <{shared}/data; sleep 2; echo $word; sleep 9"]
    with simclock.held_at(1):
        run = killed_at_the_gate(rig, scenario)
    for host in rig.hosts:
        rig.kill_agent(host)
        (log,) = folder_of(rig, host, run).glob("records/*host0.log")
        log.unlink()
        rig.start_agent(host)
    forget_outlines(run)
    (shared / "data").write_text("other\n")
    return run


def check_that_only_the_loss_fails(simclock, folder):
    verified = simclock("verify", folder, status=1)
    assert "`collect` found them only up to" in verified.stdout + verified.stderr
    summary = json.loads((folder / "summary.json").read_text())
    del summary["lost_until_ns"]
    (folder / "summary.json").write_text(json.dumps(summary))
    simclock("verify", folder)
