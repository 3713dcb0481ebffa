"""fio through io_uring, against the disk's arithmetic and a VM's Linux."""

import json

from pytest import approx


def fio(kind, options):
    job = (
        f"fio --ioengine=io_uring --thread --clocksource=clock_gettime --size=4M --bs=4k --output-format=json {options}"
    )
    return {"kind": kind, "run": job, "disk": {"latency": "500us", "iops": 20_000}, "cpu": "free"}


def jobs_of(run, guest):
    return json.loads(run.stdout(guest))["jobs"]


def test_reads_in_flight_overlap_as_in_a_vm(simclock, vm_kernel):
    jobs = " ".join(f"--name=depth{depth} --iodepth={depth}" for depth in (1, 4, 32))
    options = f"--rw=randread --direct=1 --fixedbufs --registerfiles --filename=data --stonewall {jobs}"
    run = simclock.run({"duration": "60s", "guests": {kind: fio(kind, options) for kind in ("process", "vm")}})
    ours, linux = ([job["read"]["iops"] for job in jobs_of(run, kind)] for kind in ("process", "vm"))
    assert ours == approx([2000, 8000, 20_000], rel=0.1)
    assert ours == approx(linux, rel=0.1)


def test_requests_in_flight_go_through_a_hosts_crash(simclock):
    options = "--name=job --rw=randwrite --direct=1 --iodepth=8 --fsync=16 --verify=crc32c --loops=4"
    scenario = {"duration": "60s", "guests": {"a": fio("process", options) | {"cpu": "modelled", "count": 2}}}
    plain = simclock.run(scenario)
    assert jobs_of(plain, "a0")[0]["error"] == 0
    assert jobs_of(plain, "a0")[0]["read"]["io_bytes"] == 4 << 22
    simclock.check_crash_changes_nothing(scenario, plain)
