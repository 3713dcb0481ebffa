"""Hosts' folders of a run that was stopped."""


from support.harness import wait_for


def folder_of(rig, host, run):
    return rig.data(host) / "runs" / run.summary["run"]


def killed_at_the_gate(rig, scenario):
    run = rig.start(scenario, checkpoint_every="1h", host_timeout="1h")
    wait_for(lambda: any(line["saved_until_ns"] == 1e9 for line in run.progress), "the gate")
    run.process.kill()
    return run.wait(None)
