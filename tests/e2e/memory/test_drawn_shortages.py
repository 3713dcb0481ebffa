"""Processes that take and give back drawn amounts of memory, beside Linux in a VM. DRAWN_SEEDS asks for more seeds."""

import os
import random

import pytest

from support.python_guests import python

pytestmark = pytest.mark.usefixtures("vm_kernel")

# Its workers obey it one step at a time. After each step it prints which of them the OOM killer has taken.
PROGRAM = """
MIB = 1 << 20
PRIVATE = mmap.MAP_PRIVATE | 0x4000  # With MAP_NORESERVE, or a VM refuses a piece that is larger than its memory.
def obey(pieces, deed, size):
    if deed == "take":
        pieces.append(mmap.mmap(-1, size * MIB, PRIVATE))
        for page in range(0, size * MIB, 4096):
            pieces[-1][page] = 1
    elif deed == "read in":
        pieces.append(mmap.mmap(-1, size * MIB, PRIVATE))
        open("/dev/zero", "rb", 0).readinto(pieces[-1])
    elif deed == "populate":
        pieces.append(mmap.mmap(-1, size * MIB, PRIVATE | mmap.MAP_POPULATE))
    elif deed == "only read":
        mmap.mmap(-1, size * MIB, PRIVATE).find(b"x")
    elif deed == "fill the cache":
        with open("file", "wb", 0) as file:
            [file.write(bytes(MIB)) for _ in range(size)]
    elif deed == "unmap":
        pieces.pop().close()
    elif deed == "give back":
        kept.append(pieces.pop()), kept[-1].madvise(mmap.MADV_DONTNEED)
    elif deed == "fork and wait":
        os.waitpid(os.fork() or time.sleep(0.1) or os._exit(0), 0)
def start():
    ours, its = socket.socketpair()
    if (pid := os.fork()) == 0:
        pieces = []
        while (order := json.loads(its.recv(99)))[0] != "exit":
            obey(pieces, *order), its.send(b"+")
        os._exit(0)
    its.close()
    return pid, ours
kept = []
workers = [start() for _ in range(WORKERS)]
for worker, *order in STEPS:
    workers[worker][1].send(json.dumps(order).encode()), workers[worker][1].recv(1), time.sleep(0.5)
    ended = {number: os.waitpid(pid, os.WNOHANG) for number, (pid, _) in enumerate(workers)}
    print([number for number, (pid, status) in ended.items() if pid and status == 9], flush=True)
    workers = [start() if ended[number][0] else each for number, each in enumerate(workers)]
"""
MEMORY, WORKERS = 256, 3
# A VM's kernel takes a share, so no step ends between these, and a victim holds this much more than any other.
FITS, BURSTS, LEAD = 160, 290, 30
TAKING = ["take", "read in", "populate"]


def draw_steps(draw, count):
    """Gives the steps, and who is killed in each by arithmetic."""
    held, steps, victims = [[] for _ in range(WORKERS)], [], []
    while len(steps) < count:
        worker, size = draw.randrange(WORKERS), draw.choice([10, 30, 60, 140, 300])
        deed = draw.choice(TAKING * 2 + ["only read", "fill the cache", "unmap", "give back", "fork and wait", "exit"])
        sums, killed = [sum(each) for each in held], []
        if deed in TAKING and sum(sums) + size >= BURSTS:
            # Whenever the memory runs out, the same process must hold most.
            leaders = {largest(sums, worker, total - sum(sums)) for total in (FITS + 30, MEMORY)}
            victim = leaders.pop()
            if victim is None or leaders or (victim != worker and sum(sums) + size - sums[victim] > FITS):
                continue
            held[worker].append(size)
            held[victim], killed = [], [victim]
        elif deed in TAKING and sum(sums) + size <= FITS:
            held[worker].append(size)
        elif deed in ("unmap", "give back") and held[worker]:
            held[worker].pop()
        elif deed == "exit":
            held[worker] = []
        elif deed not in ("only read", "fill the cache", "fork and wait"):
            continue
        steps.append((worker, deed, size))
        victims.append(str(killed))
    return steps, victims


def largest(sums, worker, more):
    sums = [size + more * (number == worker) for number, size in enumerate(sums)]
    second, first = sorted(sums)[-2:]
    return sums.index(first) if first >= second + LEAD else None


@pytest.mark.parametrize("seed", range(int(os.environ.get("DRAWN_SEEDS", 2))))
def test_the_oom_killer_takes_whom_linuxs_takes(simclock, seed):
    steps, victims = draw_steps(random.Random(seed), 12)
    script = f"import json, socket\nWORKERS, STEPS = {WORKERS}, {steps}\n{PROGRAM}"
    guest = {"cpu": "free", "run": python(script), "memory": f"{MEMORY}MiB"}
    run = simclock.run({"duration": "600s", "guests": {kind: guest | {"kind": kind} for kind in ("process", "vm")}})
    for kind in "vm", "process":
        assert list(zip(steps, run.stdout(kind).splitlines())) == list(zip(steps, victims)), kind


@pytest.mark.parametrize("kind", ["vm", "process"])
@pytest.mark.parametrize("own, is_file_first, status", [(40, False, 0), (170, False, 9), (170, True, 9)])
def test_files_in_memory_count(simclock, kind, own, is_file_first, status):
    script = f"""
if os.fork():
    print(os.wait()[1], flush=True), os._exit(0)
steps = [lambda: b"x" * ({own} << 20), lambda: [os.write(file, bytes(1 << 20)) for _ in range(100)]]
file = os.open("/dev/shm/file", os.O_CREAT | os.O_WRONLY)
kept = [(step(), time.sleep(1)) for step in steps[:: {-1 if is_file_first else 1}]]
"""
    guest = {"kind": kind, "cpu": "free", "run": python(script), "memory": f"{MEMORY}MiB"}
    assert simclock.run({"duration": "60s", "guests": {"a": guest}}).stdout("a") == f"{status}\n"
