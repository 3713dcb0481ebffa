"""Drawn steps on files that came from `files`, a mount or an image, with failing syncs, beside Linux's ext4 in a VM."""

import collections
import os
import random
import re
import struct

import pytest

from support.small_programs import c_source, compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")
SEEDS = range(7, 7 + int(os.environ.get("DRAWN_SEEDS", 1)))  # The first meets two faults of an unpatched ext4.
BOOTS, THREADS, FILES, PAGE = 6, 3, 3, 8
GIVEN = [9999] * (6 * PAGE)
KINDS = ["vm", "process"]
PLACES = {
    "files": ("/home/guest/data", {"files": {"data": "image/data"}}),
    "mount": ("/data", {"mounts": {"/data": "image/data"}}),
    "image": ("/data", {"image": "image"}),
}
WRITES, WIPES, SYNCS = ["write", "dsync", "direct"], ["punch", "wipe"], ["fsync", "fdatasync"]
Step = collections.namedtuple("Step", "thread kind file first count mark", defaults=[0] * 4)


def boots_of(simclock, seed, draw, disk, errors):
    """By place and kind, each boot's steps, log and what was left. The disk has errors from 500 to 700 ms of each."""
    for boot in range(BOOTS):
        (folder := simclock.folder / f"image/data/{boot}").mkdir(parents=True)
        for file in range(FILES):
            (folder / str(file)).write_bytes(b"".join(struct.pack("i", mark) * 128 for mark in GIVEN))
    program = compile_c(simclock, c_source("files/steps_on_disk.c"), "-static")
    os.link(simclock.folder / program, simclock.folder / "image/steps")
    guests, drawn = {}, {}
    for place, (parent, keys) in PLACES.items():
        drawn[place] = [list(draw(random.Random(f"{seed} {place} {boot}"))) for boot in range(BOOTS)]
        texts = [" ".join(str(word) for step in steps for word in step) for steps in drawn[place]]
        run = ["/steps" if place == "image" else program, parent, *texts]
        common = {
            "run": run,
            "user": "root",
            "cpu": "free",
            "expect": "running",
            "disk": {"failed_sync": "clean", **disk},
        }
        guests |= {f"{place}-{kind}": {"kind": kind, **common, **keys} for kind in KINDS}
    events = []
    for boot in range(BOOTS):
        events.append({"at": f"{boot}.5s", "guest": list(guests), "set": {"disk": {"errors": errors}}, "for": "200ms"})
        events.append({"at": f"{boot}.8s", "kill": list(guests), "for": "200ms"})
    run = simclock.run({"duration": f"{BOOTS}.5s", "seed": seed, "guests": guests, "events": events}, cores=3)
    found = collections.defaultdict(list)
    for name in guests:
        place, kind = name.split("-")
        for steps, text in zip(drawn[place], run.stdout(name).split("boot\n")[1:-1], strict=True):
            # ext4 may save a length without its bytes.
            lines = [re.sub("(found.*?)( 0)+$", r"\1", line).split() for line in text.splitlines()]
            log = [(words[0], int(words[1])) for words in lines if words[0] != "found"]
            left = {words[1]: (words[2], *map(int, words[3:])) for words in lines if words[0] == "found"}
            found[place, kind].append((steps, log, left))
    return found


def story_of(steps, log):
    return ", ".join(
        f"{word} {' '.join(map(str, steps[n]))}" for word, n in log if word != "begin" and steps[n].kind != "until"
    )


def steps_in_turn(chance):
    """Threads take turns, so both kinds must agree exactly. The disk fails only overwrites, which need no journal."""
    marks = iter(range(1, 999))

    def spell(start_ms, kinds, pages):
        for turn in range(chance.randint(1, 6)):
            thread, kind = chance.randrange(THREADS), chance.choice(kinds)
            first, count = chance.randrange(*pages) * PAGE, PAGE
            if kind in WRITES and first < 3 * PAGE:
                count = chance.randint(1, PAGE)
                first += chance.randint(0, PAGE - count)
            yield Step(thread, "until", mark=(start_ms + 10 * turn) * 1000)
            yield Step(thread, kind, chance.randrange(FILES - 1), first, count, next(marks))

    anything = [*WRITES, *SYNCS, "punch", "cut", "early", "commit", "make", "mode"]
    yield from spell(300, [*WRITES, "early"], (0, 3))
    yield from spell(550, ["write", "dsync", "fdatasync", "early"], (0, 3))
    yield from spell(620, ["direct"], (3, 6))
    # On Linux a sync that only tells of an old failure has saved its pages, which no program can count on.
    for turn in range(THREADS * FILES):
        yield Step(turn // FILES, "until", mark=701_000 + 2000 * turn)
        yield Step(turn // FILES, "early", turn % FILES)
    yield from spell(720, anything, chance.choice([(0, 3), (3, 8)]))
    # A VM's disk has no cache to lose, so it is like ours only after a flush.
    yield Step(0, "until", mark=780_000)
    yield Step(0, "dsync", FILES - 1, 0, PAGE, next(marks))


@pytest.mark.parametrize("seed", SEEDS)
def test_failing_syncs_answer_and_leave_what_those_of_ext4_do(simclock, seed):
    found = boots_of(simclock, seed, steps_in_turn, {}, "100%")
    failures = 0
    for place in PLACES:
        for (steps, linux_log, linux_left), (_, log, left) in zip(found[place, "vm"], found[place, "process"]):
            story = f"{place}: {story_of(steps, linux_log)}"
            assert sorted(log) == sorted(linux_log), story
            assert left == linux_left, story
            failures += sum(word == "failed" for word, _ in log)
    assert failures > BOOTS


def steps_at_once(chance):
    """Each thread changes a file of its own, and syncs any. The power goes while they are at it, or soon after."""
    start = chance.choice([480_000, 670_000, 750_000])
    kinds = [*WRITES, "write", "fdatasync", "early"] + chance.choice([[], [*WIPES, "fsync", "cut", "commit"]])
    yield from (Step(thread, "until", mark=start) for thread in range(THREADS))
    for mark in range(1, 70):
        thread, kind = chance.randrange(THREADS), chance.choice(kinds)
        file = chance.randrange(FILES) if kind in [*SYNCS, "early"] else thread
        first = chance.randrange((7 if "cut" in kinds else 4) * PAGE)
        yield Step(thread, kind, file, first, chance.randint(1, 2 * PAGE), mark)


def may_be_left(steps, log):
    """For each file and sector, its marks since the last that a sync confirmed. Past the end, the mark is 0."""
    begun = {number: at for at, (word, number) in enumerate(log) if word == "begin"}
    done = {number: at for at, (word, number) in enumerate(log) if word == "done"}
    failures = [(at, steps[number]) for at, (word, number) in enumerate(log) if word == "failed"]

    def confirms(sync, change):
        by = steps[sync]
        covers = by.kind == "dsync" if sync == change else by.kind in SYNCS and done[change] < begun[sync]
        heard = [at for at, step in failures if (step.thread, step.file) == (by.thread, by.file)]
        return covers and by.file == steps[change].file and not any(begun[change] < at < done[sync] for at in heard)

    allowed = [[{mark} for mark in GIVEN + [0] * (3 * PAGE)] for _ in range(FILES)]
    for number in begun:
        step = steps[number]
        if step.kind in [*WRITES, *WIPES, "cut"]:
            is_sure = number in done and any(confirms(sync, number) for sync in done)
            for marks in allowed[step.file][step.first : None if step.kind == "cut" else step.first + step.count]:
                if is_sure:
                    marks.clear()
                marks.add(step.mark if step.kind in WRITES else 0)
    return allowed


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("crash", ["ext4", "torn"])
def test_threads_lose_nothing_that_a_sync_confirmed(simclock, seed, crash):
    found = boots_of(simclock, seed, steps_at_once, {"crash": crash, "latency": "1ms", "fsync": "2ms"}, "5%")
    for guest, boots in found.items():
        confirmed = 0
        for steps, log, left in boots:
            for file, allowed in enumerate(may_be_left(steps, log)):
                story = story_of(steps, [(word, number) for word, number in log if steps[number].file == file])
                for sector, (marks, mark) in enumerate(zip(allowed, left[str(file)][1:] + (0,) * len(allowed))):
                    assert mark in marks, f"{guest}, sector {sector}: {story}"
                    confirmed += marks.isdisjoint({0, *GIVEN})
        assert confirmed > 100, guest
