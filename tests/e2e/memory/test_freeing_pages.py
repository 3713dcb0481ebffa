"""Giving up a file's pages takes time, wherever they lie and however they go."""

import pytest

from support.disk_figures import figures_of
from support.small_programs import c_source, compile_c

IN_SHM = 'os.open("/dev/shm/old", os.O_RDWR | os.O_CREAT)'
MEMFD = 'os.memfd_create("old")'
WAYS = {
    "unlink in memory": (IN_SHM, '(os.close(fd), os.unlink("/dev/shm/old"))'),
    "truncate in memory": (IN_SHM, "os.ftruncate(fd, 0)"),
    "close a memfd": (MEMFD, "os.close(fd)"),
    "truncate a memfd": (MEMFD, "os.ftruncate(fd, 0)"),
    "drop from the cache": ('new("old")', "os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)"),
}


@pytest.mark.parametrize("way", WAYS)
def test_it_takes_a_part_of_what_writing_them_did(simclock, way):
    opening, freeing = WAYS[way]
    script = f"""
        fd = {opening}
        writing = timed(lambda: [os.write(fd, block) for block in [bytes(MB)] * 32])
        os.fsync(fd)
        report(writing, timed(lambda: {freeing}))
    """
    writing, freeing = figures_of(simclock, script, cpu="modelled")
    assert writing / 10 < freeing < writing / 3


def test_the_pages_that_a_kill_takes_do_not_delay_the_next_start(simclock):
    source = c_source("memory/pages_kill_takes_do_not.c")
    program = compile_c(simclock, source)
    guests = {"small": {"run": f"{program} 1"}, "large": {"run": f"{program} 512"}}
    events = [{"at": "1s", "kill": list(guests), "for": "1ms"}]
    run = simclock.run({"duration": "5s", "guests": guests, "events": events})
    [_, small], [_, large] = (map(float, run.stdout(name).split()) for name in guests)
    assert large == pytest.approx(small, abs=0.0001)
