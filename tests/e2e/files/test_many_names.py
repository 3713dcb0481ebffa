"""Files with many hard links, on the host and among a guest's final files."""

import contextlib
import ctypes
import os
import random
import struct

import pytest

IN_CLOSE_NOWRITE, IN_OPEN = 0x10, 0x20


@contextlib.contextmanager
def openings_of(folder):
    """Yields a list, which afterwards has an item for each time that any process has opened the folder itself."""
    libc = ctypes.CDLL(None)
    openings = []
    with open(libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC), "rb") as events:
        # Linux merges equal events in a row, and the closings part them.
        assert libc.inotify_add_watch(events.fileno(), bytes(folder), IN_OPEN | IN_CLOSE_NOWRITE) > 0
        yield openings
        while header := events.read(16):
            _, mask, _, length = struct.unpack("iIII", header)
            if not events.read(length) and mask & IN_OPEN:
                openings.append(mask)


@pytest.mark.parametrize("links", ["to a backup", "to each other"])
def test_a_folder_of_the_host_is_searched_for_hard_links_once(simclock, shared, links):
    def searches_among(count):
        folder, backup = shared / f"files{count}", shared / f"backup{count}"
        for each in folder, backup:
            each.mkdir()
        (folder / "0").touch()
        for name in map(str, range(1, count)):
            if links == "to a backup":
                (folder / name).touch()
                os.link(folder / name, backup / name)
            else:
                os.link(folder / "0", folder / name)
        guest = {"cpu": "free", "user": "root", "run": ["sh", "-c", f"stat -c %h {folder}/* | uniq"]}
        with openings_of(folder) as openings:
            run = simclock.run({"duration": "10s", "guests": {"a": guest}}, cores=1, checkpoint_every="1h")
        assert run.stdout("a").split() == ["1" if links == "to a backup" else str(count)]
        return len(openings)

    assert searches_among(200) == searches_among(2) > 0


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_each_name_of_a_final_file_has_all_its_bytes(simclock, request, kind):
    if kind == "vm":
        request.getfixturevalue("vm_kernel")
    sizes = {"large": (1 << 20) + 5, "small": 9, "empty": 0}
    script = f"""
import os, random
os.mkdir("many")
for name, size in {sizes}.items():
    open(name, "wb").write(random.Random(1).randbytes(size))
    os.link(name, name + "-too")
    for number in range(20):
        os.link(name, f"many/{{number}}-{{name}}")
"""
    # The first name of a file is not always among those that are kept.
    guest = {"kind": kind, "cpu": "free", "keep": ["*-too", "many"], "run": ["python3", "-c", script]}
    files = simclock.run({"duration": "1000s", "guests": {"a": guest}}, cores=1).files("a")
    for name, size in sizes.items():
        for path in f"{name}-too", *(f"many/{number}-{name}" for number in range(20)):
            assert (files / path).read_bytes() == random.Random(1).randbytes(size), path
