"""Damage that changes neither size nor times."""

import shutil

from support.talkers import talkers


def noisy():
    """Each log has several MiB."""
    scenario = talkers(2, run=["sh", "-c", "while sleep 0.1; do head -c 300000 /dev/urandom; done"])
    for guest in scenario["guests"].values():
        del guest["host"]
    return scenario


def zero(file, at, length):
    with file.open("r+b") as opened:
        opened.seek(at)
        opened.write(bytes(length))


def with_anothers_log(simclock):
    """Returns a run, its two copies of a log, and the same log of a run with less output."""
    longer = talkers(1, run=["sh", "-c", "while sleep 0.1; do head -c 9000 /dev/urandom; done"])
    runs = [simclock.run(each, hosts=2) for each in (longer, talkers(1))]
    logs = [sorted(run.dir.glob("agents/*/runs/*/records/*-host0.log")) for run in runs]
    for name in "records", "guests":
        shutil.rmtree(runs[0].dir / name)
    return runs[0], logs[0], logs[1][0]


def parity_of(log):
    return log.parent.with_name("parity") / log.stem


def collected_from_another_logs_frames(simclock, edit=lambda frames: frames):
    run, copies, other = with_anothers_log(simclock)
    copies[0].unlink()
    parity_of(copies[1]).unlink()
    copies[1].write_bytes(edit(other.read_bytes()))
    simclock("collect", run.dir, status=1)
    return "".join(file.read_text() for file in run.dir.glob("guests/g0/stdout"))
