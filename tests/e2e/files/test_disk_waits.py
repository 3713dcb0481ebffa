"""What calls wait for at a guest's disk, and what its cache and its mounts hold."""

import json

import pytest
from pytest import approx

from support.disk_figures import MB, VOLUME, figures_of, scenario_of


@pytest.mark.parametrize("sync", ["os.fdatasync(fd)", "os.sync()"])
@pytest.mark.parametrize("reserved", [0, 64])
def test_a_sync_waits_only_for_what_was_dirty_as_it_began(simclock, sync, reserved):
    script = f"""
        fd = new("log")
        os.posix_fallocate(fd, 0, 1 + {reserved} * MB)
        def append():
            for _ in range(200):
                os.write(fd, b"x" * 200_000)
                time.sleep(0.01)
        threading.Thread(target=append).start()
        time.sleep(0.3)
        report(os.lseek(fd, 0, os.SEEK_CUR), timed(lambda: {sync}))
    """
    dirty, took = figures_of(simclock, script, disk={"bandwidth": "10MBps"})
    assert took == approx(dirty / 10e6, rel=0.05)


def test_a_sync_writes_the_pages_that_stores_have_changed(simclock):
    script = """
        fd = new("store")
        os.ftruncate(fd, 64 * MB)
        view = mmap.mmap(fd, 0)
        view[: 8 * MB] = b"z" * (8 * MB)
        figures = [timed(view.flush, 0, 2 * MB), timed(view.flush), timed(view.flush)]
        view[:: 64 << 10] = b"y" * 1024
        view.close()
        report(*figures, timed(os.fsync, fd))
    """
    figures = figures_of(simclock, script, disk={"bandwidth": "10MBps"})
    assert figures == approx([megabytes * MB / 10e6 for megabytes in (2, 6, 0, 4)], abs=0.005)


@pytest.mark.parametrize("then", ["pass", "view.close()"])
@pytest.mark.parametrize("memory, pause, left", [("16GiB", 20, 16), ("16GiB", 40, 0), ("64MiB", 10, 5.5)])
def test_stores_are_written_in_the_background(simclock, then, memory, pause, left):
    """After 30 s, or as far as they fill over a tenth of the cache."""
    script = f"""
        fd = new("store")
        os.ftruncate(fd, 16 * MB)
        view = mmap.mmap(fd, 0)
        time.sleep(12)
        view[::4096] = b"z" * 4096
        {then}
        time.sleep({pause})
        report(timed(os.fsync, fd))
    """
    [took] = figures_of(simclock, script, disk={"bandwidth": "10MBps"}, memory=memory)
    assert took * 10e6 / MB == approx(left, abs=0.5)


@pytest.mark.parametrize("cpu", ["free", "modelled"])
@pytest.mark.parametrize(
    "fill", ['view[::4096] = b"z" * 16384', "view[::4096] = bytes(16384)", 'open("/dev/zero", "rb", 0).readinto(view)']
)
def test_stores_cannot_outrun_the_disk(simclock, cpu, fill):
    script = f"""
        fd = new("store")
        os.ftruncate(fd, 64 * MB)
        view = mmap.mmap(fd, 0)
        def fill():
            {fill}
        report(timed(fill), timed(view.flush))
    """
    filling, syncing = figures_of(simclock, script, disk=VOLUME, memory="64MiB", cpu=cpu)
    # A fifth of the cache may be dirty.
    assert 52 * MB / 125e6 < filling < 80 * MB / 125e6 and syncing < 12 * MB / 125e6


def test_the_time_of_syncs_of_a_mapping_is_the_same_after_a_restore(simclock):
    script = """
        fd = new("store")
        os.ftruncate(fd, 64 * MB)
        view, chance = mmap.mmap(fd, 0), random.Random(1)
        for turn in range(1, 5):
            for _ in range(300):
                view[chance.randrange(64 * MB)] = turn
                os.pwrite(fd, b"x", chance.randrange(64 * MB))
                sync_range(fd, chance.randrange(64 * MB), MB, WRITE)
                time.sleep(0.01)
            report(timed(view.flush), os.statvfs(".").f_bfree)
    """
    scenario = scenario_of(script)
    simclock.check_crash_changes_nothing(scenario, simclock.start(scenario))


def test_early_write_back_neither_floods_the_disk_nor_frees_the_writer(simclock):
    script = """
        index, table = new("index", 8), new("table")
        def write_all():
            for offset in range(0, 100 * MB, MB // 4):
                os.write(table, bytes(MB // 4))
                sync_range(table, offset, MB // 4, WRITE)
        times, reads = [], []
        threading.Thread(target=lambda: times.append(timed(write_all))).start()
        for page in random.Random(1).sample(range(2048), 60):
            time.sleep(0.005)
            reads.append(timed(os.pread, index, 4096, page * 4096))
        time.sleep(2)
        report(times[0], max(reads), timed(os.fsync, table))
    """
    writing, longest_read, last_sync = figures_of(simclock, script, disk=VOLUME, memory="128MiB")
    assert writing > 70 * MB / 125e6 and longest_read < 0.015 and last_sync < 0.01


def test_sync_file_range_waits_for_what_has_been_started(simclock):
    script = """
        fd, figures = new("table"), []
        for flags in [WAIT_BEFORE, WAIT_AFTER, WAIT_BEFORE | WRITE, WRITE | WAIT_AFTER]:
            os.pwrite(fd, bytes(16 * MB), 0)
            sync_range(fd, 0, 8 * MB, WRITE)
            figures += [timed(sync_range, fd, 0, 0, flags), time.sleep(1) or timed(os.fsync, fd)]
        report(*figures)
    """
    expected = [megabytes * MB / 125e6 for megabytes in (8, 8, 8, 8, 8, 0, 16, 0)]
    assert figures_of(simclock, script, disk=VOLUME) == approx(expected, abs=0.008)


@pytest.mark.parametrize("pages_a_call", [2000, 2])
def test_starting_many_scattered_writes_takes_time(simclock, pages_a_call):
    """A VM's Linux takes 0.33 s."""
    script = f"""
        fd, step = new("table"), {pages_a_call} * 4096
        for page in range(0, 2000, 2):
            os.pwrite(fd, bytes(4096), page * 4096)
        starting = timed(lambda: [sync_range(fd, at, step, WRITE) for at in range(0, 2000 * 4096, step)])
        report(starting, timed(sync_range, fd, 0, 0, WAIT_AFTER))
    """
    starting, waiting = figures_of(simclock, script, disk=VOLUME)
    assert starting > 0.28 and starting + waiting == approx(0.33, rel=0.05)


def test_a_scan_in_small_pieces_leaves_the_hot_pages_cached(simclock):
    script = """
        def scan(fd, step):
            os.lseek(fd, 0, os.SEEK_SET)
            while os.read(fd, step):
                pass
        hot, archive = new("hot", 8), new("archive", 80)
        scan(hot, MB), scan(hot, MB)
        scan(archive, 3000)
        report(timed(scan, hot, MB))
    """
    assert figures_of(simclock, script, disk=VOLUME, memory="64MiB")[0] < 0.004


def test_sequences_that_share_a_descriptor_are_read_at_the_disks_speed(simclock):
    script = """
        fd = new("log", 16)
        places = [at + part * 4 * MB for at in range(0, 4 * MB, 4096) for part in range(4)]
        report(timed(lambda: [os.pread(fd, 4096, at) for at in places]))
    """
    assert figures_of(simclock, script, disk=VOLUME) == approx([16 * MB / 125e6], rel=0.1)


@pytest.mark.parametrize(
    "places, descriptor",
    [
        ("[at + part * MB // 2 for at in range(0, MB // 2, 4096) for part in range(80)]", "fd"),
        ("range(0, 40 * MB, 4096)", "reopen()"),
    ],
    ids=["many", "opened for each read"],
)
def test_a_sequence_that_no_descriptor_remembers_is_read_ahead(simclock, places, descriptor):
    """A VM's Linux takes 0.3 to 0.5 s, and with no read-ahead it would be 6.5 s."""
    script = f"""
        fd = new("log", 40)
        reopen = lambda: os.close(fd) or os.open("log", os.O_RDONLY)
        report(timed(lambda: [os.pread({descriptor}, 4096, at) for at in {places}]))
    """
    assert 40 * MB / 125e6 < figures_of(simclock, script, disk=VOLUME)[0] < 1


@pytest.mark.parametrize("freeing", ['os.unlink, "old"', 'os.truncate, "old", 0'])
def test_freeing_cached_pages_takes_time(simclock, freeing):
    script = f"""
        fd = new("old")
        writing = timed(lambda: [os.write(fd, block) for block in [bytes(MB)] * 32])
        os.close(fd)
        report(writing, timed({freeing}))
    """
    writing, freeing = figures_of(simclock, script, cpu="modelled")
    assert writing / 10 < freeing < writing / 3


@pytest.mark.parametrize("folder", ["/dev/shm", "/run"])
def test_a_mount_in_memory_holds_half_of_it(simclock, folder):
    script = f"""
        def error_of(action, *arguments):
            try:
                action(*arguments)
            except OSError as error:
                return error.strerror
        def free():
            return os.statvfs("{folder}").f_bfree * 4096 / MB
        os.write(os.memfd_create("apart"), bytes(MB))
        figures = [free()]
        pool, log = new("{folder}/pool"), new("{folder}/log")
        os.posix_fallocate(pool, 0, 31 * MB)
        figures += [error_of(os.posix_fallocate, pool, 0, 33 * MB), os.write(log, bytes(2 * MB)) / MB]
        figures += [error_of(os.write, log, b"x"), error_of(os.write, pool, b"x")]
        os.ftruncate(pool, MB)
        os.unlink("{folder}/log")
        report(*figures, free(), os.close(log) or free())
    """
    full = "No space left on device"
    assert figures_of(simclock, script, memory="64MiB", user="root") == [32, full, 1, full, None, 30, 31]


@pytest.mark.parametrize("folder", ["/dev/shm", "/tmp"])
def test_a_hole_made_through_a_mapping_gives_its_room_back(simclock, folder):
    script = f"""
        fd, before = new("{folder}/pool"), os.statvfs("{folder}").f_bfree
        os.write(fd, b"x" * 8 * MB)
        mmap.mmap(fd, 6 * MB, offset=2 * MB).madvise(mmap.MADV_REMOVE, MB, 3 * MB)
        os.fsync(fd)
        report((before - os.statvfs("{folder}").f_bfree) * 4096 / MB, *os.pread(fd, 8 * MB, 0)[::MB])
    """
    assert figures_of(simclock, script) == [5, *b"xxx\0\0\0xx"]


def test_stores_to_a_hole_in_memory_take_room(simclock):
    script = """
        fd, before = new("/dev/shm/pool"), os.statvfs("/dev/shm").f_bfree
        os.ftruncate(fd, 8 * MB)
        mmap.mmap(fd, 0)[:MB] = b"x" * MB
        report((before - os.statvfs("/dev/shm").f_bfree) * 4096 / MB)
    """
    assert figures_of(simclock, script) == [1]


def test_stores_to_more_runs_of_pages_than_the_host_has_mappings(simclock):
    script = """
        fd, before = new("/dev/shm/pool"), os.statvfs("/dev/shm").f_bfree
        os.ftruncate(fd, 36000 * 8192)
        view = mmap.mmap(fd, 0)
        view[::8192] = b"x" * 36000
        view[::8192] = b"y" * 36000
        report(before - os.statvfs("/dev/shm").f_bfree, view[::8192].count(b"y"))
    """
    assert figures_of(simclock, script) == [36000, 36000]


CODE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the host reads code with no regard for faults")


@pytest.mark.parametrize(
    "use",
    [
        "mmap.mmap(fd, 0)[:MB]",
        'mmap.mmap(fd, 0, mmap.MAP_PRIVATE)[:MB] = b"x" * MB',
        'os.write(new("copy"), memoryview(mmap.mmap(fd, 0, prot=mmap.PROT_READ))[:MB])',
        "mmap.mmap(fd, MB, mmap.MAP_SHARED | mmap.MAP_POPULATE)",
        'mmap.mmap(fd, 0, prot=7)[:MB] = b"x" * MB',
        pytest.param("mmap.mmap(fd, 0, prot=7)[:MB]", marks=CODE),
    ],
)
def test_these_uses_of_a_hole_in_memory_take_room(simclock, use):
    script = f"""
        fd, before = new("/dev/shm/pool"), os.statvfs("/dev/shm").f_bfree
        os.ftruncate(fd, 8 * MB)
        {use}
        report((before - os.statvfs("/dev/shm").f_bfree) * 4096 / MB)
    """
    assert figures_of(simclock, script) == [1]


@pytest.mark.parametrize("kind", ["vm", "process"])
@pytest.mark.parametrize("dirtying", ["os.pwrite(fd, bytes(4096), 0)", 'other = mmap.mmap(fd, 0); other[:1] = b"y"'])
def test_a_store_to_a_page_that_a_write_made_dirty_sets_the_files_times(simclock, vm_kernel, kind, dirtying):
    script = f"""
        fd = new("/tmp/data", 1)
        view = mmap.mmap(fd, 0)
        {dirtying}
        before = os.fstat(fd).st_mtime_ns
        time.sleep(0.1)
        view[:6] = b"stored"
        report(os.fstat(fd).st_mtime_ns > before)
    """
    assert figures_of(simclock, script, kind=kind) == [True]


@pytest.mark.parametrize(
    "change", ['os.pwrite(fd, b"new", 0)', 'mmap.mmap(fd, 0)[:3] = b"new"', 'os.ftruncate(fd, 0), os.write(fd, b"new")']
)
def test_a_shared_mapping_of_a_given_file_shows_later_changes_in_every_process(simclock, change):
    (simclock.folder / "data").write_bytes(b"old".ljust(65536))
    script = f"""
        view = mmap.mmap(os.open("data", os.O_RDONLY), 0, mmap.MAP_SHARED, mmap.PROT_READ)
        assert view[:3] == b"old"
        if os.fork() == 0:
            time.sleep(2)
            os._exit(view[:3] == b"new")
        time.sleep(1)
        fd = os.open("data", os.O_RDWR)
        {change}
        report(view[:3].decode(), os.WEXITSTATUS(os.wait()[1]))
    """
    assert figures_of(simclock, script, files=["data"]) == ["new", 1]


def test_a_private_mapping_of_a_given_file_shows_later_writes(simclock):
    (simclock.folder / "data").write_bytes(b"old")
    script = """
        fd = os.open("data", os.O_RDWR)
        view = mmap.mmap(fd, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
        os.write(fd, b"new")
        report(view[:].decode())
    """
    assert figures_of(simclock, script, files=["data"]) == ["new"]


@pytest.mark.parametrize("cpu", ["modelled", "free", "measured"])
def test_mapped_code_that_has_made_calls_shows_later_writes(simclock, cpu):
    script = """
        fd = new("code")
        # push $1; getppid; compare its result as libc does; pop %rax; ret
        os.write(fd, bytes.fromhex("6a01 b86e000000 0f05 483d00f0ffff 58 c3"))
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        code = ctypes.CFUNCTYPE(ctypes.c_int)(libc.mmap(0, 4096, mmap.PROT_READ | mmap.PROT_EXEC, mmap.MAP_PRIVATE, fd, 0))
        before = [code() for _ in range(50)]
        os.pwrite(fd, bytes([2]), 1)
        report(before[-1], code())
    """
    assert figures_of(simclock, script, cpu=cpu) == [1, 2]


@pytest.mark.parametrize("cpu", ["modelled", "free", "measured"])
@pytest.mark.parametrize(
    "change", ["os.pwrite(fd, bytes([value]), 1)", "view = view or mmap.mmap(fd, 0); view[1] = value"]
)
@pytest.mark.parametrize("folder", ["/tmp", "/dev/shm"])
def test_rewritten_code_follows_its_file_in_every_process(simclock, cpu, change, folder):
    script = f"""
        fd, view = new("{folder}/code"), None
        # push $1; getppid as above; xgetbv, which gets a stand-in; pop %rax; ret
        os.write(fd, bytes.fromhex("6a01 b86e000000 0f05 483d00f0ffff 31c9 0f01d0 58 c3"))
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        code = ctypes.CFUNCTYPE(ctypes.c_int)(libc.mmap(0, 4096, mmap.PROT_READ | mmap.PROT_EXEC, mmap.MAP_PRIVATE, fd, 0))
        is_child, seen = os.fork() == 0, []
        for value in range(2, 6):
            seen += set(code() for _ in range(50))
            time.sleep(2 if is_child else 1)
            if not is_child:
                {change}
                time.sleep(1)
        if is_child:
            os._exit(sum(seen))
        report(*seen, os.WEXITSTATUS(os.wait()[1]))
    """
    assert figures_of(simclock, script, cpu=cpu) == [1, 2, 3, 4, 10]


@pytest.mark.parametrize("cpu", ["modelled", "free", "measured"])
@pytest.mark.parametrize("at_first", [3, 7])
def test_code_that_was_given_to_mprotect_shows_later_writes(simclock, cpu, at_first):
    """Unless the program has written to it, as it does to the second page."""
    script = f"""
        fd = new("code")
        os.write(fd, bytes.fromhex("6a01 b86e000000 0f05 483d00f0ffff 58 c3").ljust(4096) * 2)
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        address = libc.mmap(0, 8192, {at_first}, mmap.MAP_PRIVATE, fd, 0)
        ctypes.memset(address + 4097, 9, 1)
        codes = [ctypes.CFUNCTYPE(ctypes.c_int)(address + page) for page in (0, 4096)]
        assert libc.mprotect(ctypes.c_void_p(address), 8192, mmap.PROT_READ | mmap.PROT_EXEC) == 0
        before = [code() for _ in range(50) for code in codes]
        os.pwrite(fd, bytes([2]), 1), os.pwrite(fd, bytes([2]), 4097)
        report(*before[-2:], *(code() for code in codes))
    """
    assert figures_of(simclock, script, cpu=cpu) == [1, 9, 2, 9]


@pytest.mark.parametrize("cpu", ["modelled", "free", "measured"])
def test_code_that_has_made_calls_runs_after_mremap_has_moved_it(simclock, cpu):
    script = """
        fd = new("code")
        os.write(fd, bytes.fromhex("6a01 b86e000000 0f05 483d00f0ffff 58 c3").ljust(4096))
        libc = ctypes.CDLL(None)
        libc.mmap.restype = libc.mremap.restype = ctypes.c_void_p
        old, place = (libc.mmap(0, 4096, mmap.PROT_READ | mmap.PROT_EXEC, mmap.MAP_PRIVATE, fd, 0) for _ in range(2))
        if os.fork() == 0:
            assert all(ctypes.CFUNCTYPE(ctypes.c_int)(old)() == 1 for _ in range(50))
            assert libc.mremap(ctypes.c_void_p(old), 4096, 4096, 3, ctypes.c_void_p(place)) == place
            os._exit(ctypes.CFUNCTYPE(ctypes.c_int)(place)() + 6)
        report(os.waitstatus_to_exitcode(os.wait()[1]))
    """
    assert figures_of(simclock, script, cpu=cpu) == [7]


@pytest.mark.parametrize("restored_after", [2, 6], ids=["before the change", "after it"])
def test_a_shared_mapping_of_a_given_file_follows_it_through_a_restore(simclock, restored_after):
    (simclock.folder / "data").write_bytes(bytes(65536))
    script = """
        view = mmap.mmap(os.open("data", os.O_RDONLY), 0, mmap.MAP_SHARED, mmap.PROT_READ)
        if os.fork() == 0:
            time.sleep(9)
            os._exit(view[0])
        for turn in range(100):
            time.sleep(0.1)
            if turn >= 50:
                os.pwrite(os.open("data", os.O_RDWR), bytes([turn]), 0)
                assert view[0] == turn
        assert os.WEXITSTATUS(os.wait()[1]) > 80
    """
    scenario = scenario_of(script, files=["data"])
    simclock.check_crash_changes_nothing(scenario, simclock.start(scenario), after=restored_after)


@pytest.mark.parametrize(
    "call, settings",
    [
        ('os.write(new("copy"), view)', {}),
        ("os.readv(sparse, [view])", {}),
        ('os.writev(new("copy"), [memoryview(view)[at : at + 65536] for at in range(0, 16 * MB, 65536)])', {}),
        ("(view.madvise(mmap.MADV_REMOVE, 0, 14 * MB), os.readv(sparse, [view]))", {"memory": "32MiB"}),
    ],
)
def test_a_call_on_a_cold_mapping_is_slow_only_while_the_disk_is(simclock, call, settings):
    script = f"""
        view, sparse = mmap.mmap(new("data", 16), 0), new("sparse")
        os.ftruncate(sparse, 16 * MB)
        time.sleep(1.1)
        report(timed(lambda: {call}))
    """
    events = [{"at": "1s", "guest": "a", "set": {"disk": {"bandwidth": "1MBps"}}, "for": "1s"}]
    [took] = json.loads(simclock.run({**scenario_of(script, **settings), "events": events}).stdout("a"))
    assert 0.5 < took < 1.5


@pytest.mark.parametrize(
    "slow, quick", [({"bandwidth": "1MBps"}, {"bandwidth": "1GBps"}), ({"iops": 9}, {"iops": 9000})]
)
def test_requests_that_are_queued_get_the_speed_of_a_later_event(simclock, slow, quick):
    script = """
        view, sparse = mmap.mmap(new("data", 24), 0), new("sparse")
        os.ftruncate(sparse, 24 * MB)
        view.madvise(mmap.MADV_REMOVE, 0, 14 * MB)
        time.sleep(1.1)
        report(timed(os.readv, sparse, [view]))
    """
    events = [{"at": at, "guest": "a", "set": {"disk": disk}} for at, disk in (("1s", slow), ("2s", quick))]
    [took] = json.loads(simclock.run({**scenario_of(script, memory="32MiB"), "events": events}).stdout("a"))
    assert 0.5 < took < 1.5
