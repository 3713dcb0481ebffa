"""Giving up a file's pages takes time, wherever they lie and however they go."""

import pytest

from test_disk_waits import figures_of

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
