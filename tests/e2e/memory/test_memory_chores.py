"""Bounds on the work that a guest's use of memory gives its worker."""

import json

SPARSE_TABLE = """
import mmap, os
table = mmap.mmap(-1, 20_000 << 13, mmap.MAP_PRIVATE)
for index in range(20_000):
    table[(index * 7919 % 20_000) << 13] = 1
    os.getppid()
"""

PRIVATE_FILE = """
import mmap
with open("archive", "w+b") as file:
    file.write(b"a" * (5_000 << 12))
    archive = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)
for page in range(%d):
    archive[page << 12] = 1
"""


def chores_of(simclock, script):
    guest = {"run": [{"command": ["/usr/bin/python3", "-c", script]}], "isolate": True}
    run = simclock.run({"duration": "10s", "guests": {"a": guest}})
    return json.loads((run.dir / "usage.json").read_text())["guests"][0]["chores"]


def test_scattered_first_touches_are_not_counted_every_few_pages(simclock):
    assert chores_of(simclock, SPARSE_TABLE)["page_counts"] < 1000


def test_first_stores_all_along_a_private_file_seldom_stop_the_thread(simclock):
    few, many = (chores_of(simclock, PRIVATE_FILE % pages)["host_signals"] for pages in (10, 5_000))
    assert 0 < many - few < 200
