"""A mapping waits for the disk as it is used, for the pages that are not cached."""

import pytest
from pytest import approx

from support.disk_figures import MB, VOLUME, figures_of, scenario_of
from support.small_programs import c_source, compile_c

PAGE_READ = 600e-6 + 4096 / 125e6
ROUND_READ = 600e-6 + 32 * 4096 / 125e6
CPU_MODELS = pytest.mark.parametrize("cpu", ["free", "modelled"])

# Two processes of two threads read, copy, store and write through mappings that are larger than the cache.
CHURN = c_source("files/churn.c")


@CPU_MODELS
@pytest.mark.parametrize("access", ["ACCESS_READ", "ACCESS_WRITE"])
def test_a_mapping_pays_for_the_pages_that_are_read(simclock, cpu, access):
    script = f"""
        fd, views = new("store", 32), []
        mapping = timed(lambda: views.append(mmap.mmap(fd, 0, access=mmap.{access})))
        report(mapping, *(timed(lambda: views[0][MB :: 16 * MB] == b"xx" or 1 / 0) for _ in range(2)))
    """
    assert figures_of(simclock, script, disk=VOLUME, cpu=cpu) == approx([0, 2 * ROUND_READ, 0], abs=0.0003)


def test_scattered_reads_of_more_than_the_memory_go_on_waiting(simclock):
    script = """
        view, chance = mmap.mmap(new("store", 96), 0), random.Random(1)
        view.madvise(mmap.MADV_RANDOM)
        def scatter():
            for _ in range(24000):
                view[chance.randrange(96 * MB)]
        scatter()
        report(timed(scatter))
    """
    [took] = figures_of(simclock, script, disk=VOLUME, memory="48MiB")
    # The cache has seven eighths of the memory.
    assert took == approx(24000 * (1 - 42 / 96) * PAGE_READ, rel=0.05)


@pytest.mark.parametrize("scan", ["view[::4096]", "view[:]", "os.write(new('/dev/shm/copy'), view)"])
def test_a_scan_goes_at_the_disks_speed_each_time_that_it_is_cold(simclock, scan):
    script = f"""
        fd = new("store", 16)
        view, scan = mmap.mmap(fd, 0), lambda: {scan}
        report(timed(scan), timed(scan), os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED) or timed(scan))
    """
    cold = 16 * MB / 125e6
    assert figures_of(simclock, script, disk=VOLUME) == approx([cold, 0, cold], abs=cold / 10)


def test_pages_that_were_asked_for_ahead_need_no_wait(simclock):
    script = """
        view = mmap.mmap(new("store", 16), 0)
        report(timed(view.madvise, mmap.MADV_WILLNEED), time.sleep(1) or timed(lambda: view[::4096]))
    """
    assert figures_of(simclock, script, disk=VOLUME) == approx([0, 0], abs=0.001)


def test_a_page_that_the_disk_cannot_read_is_a_bus_error(simclock):
    script = """
        view = mmap.mmap(new("store", 1), 0)
        time.sleep(2)
        if os.fork() == 0:
            os._exit(view[0])
        report(os.WTERMSIG(os.wait()[1]))
    """
    events = [{"at": "1s", "guest": "a", "set": {"disk": {"errors": "100%"}}}]
    assert simclock.run(scenario_of(script) | {"events": events}).stdout("a") == "[7]\n"


@CPU_MODELS
def test_the_waits_are_the_same_after_a_restore(simclock, cpu):
    guest = {"run": compile_c(simclock, CHURN), "cpu": cpu, "memory": "16MiB", "disk": VOLUME}
    scenario = {"duration": "200s", "guests": {"a": guest}}
    plain = simclock.run(scenario)
    assert plain.summary["virtual_seconds"] > 1
    simclock.check_crash_changes_nothing(scenario, plain)


def test_a_private_writable_mapping_pays_for_the_pages_that_are_read(simclock):
    script = """
        fd = new("store", 32)
        report(timed(lambda: mmap.mmap(fd, 0, access=mmap.ACCESS_COPY)[:: 16 * MB]))
    """
    assert figures_of(simclock, script, disk=VOLUME)[0] < 0.02


@pytest.mark.parametrize("folder", ["/tmp", "/dev/shm"])
def test_looking_at_pages_that_are_not_ready_changes_nothing(simclock, folder):
    script = f"""
        fd = new("{folder}/store", 1)
        os.ftruncate(fd, 2 * MB)
        view = mmap.mmap(fd, 0, mmap.MAP_PRIVATE)
        time.sleep(2)
        def pass_unread(offset):
            path, bad_flags = ctypes.byref(ctypes.c_char.from_buffer(view, offset)), -1
            ctypes.CDLL(None).unlinkat(fd, path, bad_flags)
        report(timed(pass_unread, 0), timed(pass_unread, MB), os.fstatvfs(fd).f_bfree)
    """
    plain = simclock.run(scenario_of(script))
    assert simclock.run(scenario_of(script), strace="a").stdout("a") == plain.stdout("a")
    assert simclock.run(scenario_of(script, core_at="1s")).stdout("a") == plain.stdout("a")
