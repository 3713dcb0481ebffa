"""fio through io_uring, against the disk's arithmetic and a VM's Linux."""

import json

import pytest
from pytest import approx


def fio(kind, options):
    job = f"fio --name=job --ioengine=io_uring --thread --size=4M --bs=4k --output-format=json {options}"
    return {"kind": kind, "run": job, "disk": {"latency": "500us", "iops": 20_000}, "cpu": "free"}


def figures_of(run, guest):
    return json.loads(run.stdout(guest))["jobs"][0]


@pytest.mark.parametrize("depth, iops", [(1, 2000), (4, 8000), (32, 20_000)])
def test_reads_in_flight_overlap_as_in_a_vm(simclock, vm_kernel, depth, iops):
    options = f"--rw=randread --direct=1 --iodepth={depth} --fixedbufs --registerfiles"
    run = simclock.run({"duration": "60s", "guests": {kind: fio(kind, options) for kind in ("process", "vm")}})
    assert figures_of(run, "process")["read"]["iops"] == approx(iops, rel=0.1)
    assert figures_of(run, "process")["read"]["iops"] == approx(figures_of(run, "vm")["read"]["iops"], rel=0.1)


def test_requests_in_flight_go_through_a_hosts_crash(simclock):
    options = "--rw=randwrite --direct=1 --iodepth=8 --fsync=16 --verify=crc32c --loops=4"
    scenario = {"duration": "60s", "guests": {"a": fio("process", options) | {"cpu": "modelled", "count": 2}}}
    plain = simclock.run(scenario)
    assert figures_of(plain, "a0")["error"] == 0
    assert figures_of(plain, "a0")["read"]["io_bytes"] == 4 << 22
    simclock.check_crash_changes_nothing(scenario, plain)
