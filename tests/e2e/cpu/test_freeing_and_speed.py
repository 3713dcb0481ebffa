"""The price of freeing pages, of work under a lock, and of work at another speed."""

import pytest

from support.disk_figures import figures_of
from support.held_locks import CHAIN, share_of_held_time
from support.open_bugs import on_the_way, open_bug


@pytest.mark.parametrize("fill", ["os.posix_fallocate(fd, 0, 32 * MB)", "view[::4096]", "view[::4096] = bytes(8192)"])
@pytest.mark.parametrize("cpu", ["modelled", "measured"])
def test_freeing_a_memfds_pages_takes_time_however_they_came(simclock, fill, cpu):
    """Natively it takes about 7 ms."""
    script = f"""
        fd = os.memfd_create("pool")
        os.ftruncate(fd, 32 * MB)
        with mmap.mmap(fd, 0) as view:
            {fill}
        report(timed(os.ftruncate, fd, 0))
    """
    [took] = figures_of(simclock, script, cpu=cpu)
    assert took > 0.0005


def test_freeing_a_few_pages_at_a_time_takes_time(simclock):
    script = """
        fd, calls = os.memfd_create("pool"), 1000
        def cut(pages):
            os.pwrite(fd, bytes(4096 * pages * calls), 0)
            return timed(lambda: [os.ftruncate(fd, 4096 * pages * left) for left in reversed(range(calls))])
        report(cut(0), cut(3), cut(4))
    """
    none, three, four = figures_of(simclock, script, cpu="modelled")
    assert four - none > 0.0002
    assert three - none > (four - none) / 2


def test_work_under_a_spin_lock_gets_all_of_its_correction(simclock):
    share = share_of_held_time(simclock, CHAIN.replace("600", "1500"), spins=1, forks=0, calls=1)
    assert share > 0.95


@open_bug("chance decides which of its phases the samples meet")
def test_a_short_pipeline_takes_the_same_work_at_any_speed(simclock):
    script = "echo $EPOCHREALTIME; seq 300000 | tr 1 2 | sort | md5sum >&2; echo $EPOCHREALTIME"
    speeds = {f"at{round(speed * 100)}": speed for speed in (0.25, 0.9, 1, 1.05, 1.1, 8)}
    guests = {
        name: {"run": [{"command": ["bash", "-c", script]}], "cpu": {"speed": speed}} for name, speed in speeds.items()
    }
    with on_the_way():
        run = simclock.run({"duration": "10s", "guests": guests})
        times = {name: [float(word) for word in run.stdout(name).split()] for name in speeds}
        work = [(ended - began) * speeds[name] for name, (began, ended) in times.items()]
        assert max(work) < 1.5 * min(work)
    assert max(work) < 1.05 * min(work)
