"""The examples that give a figure. Those of Ceph need an image that is too large to make here."""

import shutil

from support.harness import ROOT
from support.images import folder, programs_layer, tar_of


def test_an_upgrade_that_kills_the_leader_stalls_writes_for_an_election_timeout_and_loses_none(simclock):
    image = simclock.folder / "etcd.tar"
    image.write_bytes(tar_of([folder("tmp", 0o1777), *programs_layer(shutil.which("etcd"))]))
    settings = [f"vars.old={image}", f"vars.new={image}", "vars.signal=SIGKILL", "vars.timeout=1000"]
    run = simclock.run(ROOT / "examples/figures/upgrade.yaml", set=settings, cores=1)
    metrics = run.summary["metrics"]
    assert metrics["lost"] == 0 and 2700 < metrics["writes"] < 3300
    # The last heartbeat came up to a tenth of the timeout before the kill, and writes are about 10 ms apart.
    assert metrics["before_p99_ms"] < 20 and 800 < metrics["longest_ms"] < 6000
