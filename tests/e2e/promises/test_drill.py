"""Runs the drill, and shows that its judge sees each promise broken."""

import json
import re
import shutil
from dataclasses import replace

import pytest

from drill.command import try_plan
from drill.judge import Judge, Promise
from drill.plan import draw
from drill.record import Record


def assert_holds(judge):
    assert judge.breaches == {} and judge.is_whole


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_drawn_faults_and_commands_break_no_promise(tmp_path, vm_kernel, seed):
    assert_holds(try_plan(draw(seed, steps=3), tmp_path / "record"))


def in_last(kind, change):
    def plant(record):
        entries = [json.loads(line) for line in record.journal.read_text().splitlines()]
        entry = [each for each in entries if each["kind"] == kind][-1]
        entry.update(change(entry) if callable(change) else change)
        record.journal.write_text("".join(json.dumps(each) + "\n" for each in entries))

    return plant


def in_results(name, pattern, replacement, runs=("hurt",)):
    def plant(record):
        for run in runs:
            file = record.folder / run / name
            text, count = re.subn(pattern, replacement, file.read_text(), count=1)
            assert count == 1
            file.write_text(text)

    return plant


def in_both(name, pattern, replacement):
    """A wrong answer that repeats."""
    return in_results(name, pattern, replacement, ("calm", "hurt"))


def deliver_a_packet_late(record):
    for trace in record.calm / "trace.csv", record.hurt / "trace.csv":
        header, *rows = (line.split(",") for line in trace.read_text().splitlines())
        next(row for row in rows if "delivered" in row)[header.index("delivered_ns")] += "0"
        trace.write_text("".join(",".join(row) + "\n" for row in [header, *rows]))


CLIENT = "guests/client0/stdout"
VIOLATIONS = [
    (Promise.STATUS, in_last("command", {"status": 1})),
    (Promise.STATUS, in_last("interrupted", {"summary": {"status": "running"}})),
    (Promise.STATUS, in_results("summary.json", '"completed"', '"failed"')),
    (Promise.NO_HANG, in_last("command", {"status": None})),
    (Promise.NO_HANG, in_last("whole", {"kind": "stuck"})),
    (Promise.GOES_ON, in_last("whole", {"kind": "stopped", "is_excused": False})),
    (Promise.HOSTS, in_last("whole", lambda entry: {"racks": dict(list(entry["racks"].items())[1:])})),
    (Promise.SAVED, in_last("collected", lambda entry: {"summary": {"virtual_seconds": entry["saved"] / 1e9 - 0.1}})),
    (Promise.SAVED, in_last("shown", {"outputs": {"client0": [0, 0]}})),
    (Promise.SAVED, in_results("summary.json", r'("saved_until_ns": ?\d+)0', r"\1")),
    (Promise.NOT_TAKEN_BACK, in_last("seen", {"saved_until_ns": 0})),
    (Promise.NOT_TAKEN_BACK, in_last("shown", {"outputs": {"client0": [100, 1]}})),
    (Promise.NOT_TAKEN_BACK, in_results("progress.jsonl", r'"packets": ?\d+', '"packets": 99999999')),
    (Promise.SAME_RESULT, in_results("summary.json", r'"digest": ?"', '"digest": "0')),
    (Promise.SAME_RESULT, in_results("guests/redis0/stdout", "Redis", "redis")),
    (Promise.SAME_RESULT, in_results("files.txt", r"\d", "")),
    (Promise.PACKETS, deliver_a_packet_late),
    (Promise.CLOCKS, in_both(CLIENT, r"overslept \d+", "overslept 2000000000")),
    (Promise.STATE, in_both(CLIENT, "memory 32", "memory 31")),
    (Promise.STATE, in_both(CLIENT, r"(byte \d+) \d+", r"\1 -1")),
    (Promise.ANSWERS, in_both(CLIENT, "answer 9\n", "answer 2\n")),
    (Promise.DISKS, in_both("guests/store0/stdout", r"(found /dev/sdb [1-9]\d*)", r"\g<1>1")),
    (Promise.DISKS, in_both("guests/store1/stdout", r"(found /wal/counter) [1-9]\d*", r"\1 0")),
    (Promise.OUTAGES, in_both("guests/store1/stdout", " found ", " lost ")),
    (Promise.OUTAGES, in_both("trace.csv", r",7000(,\d+,partition)", r",7001\1")),
    (Promise.OUTAGES, in_both("trace.csv", r"(?m)^\d+(.*,link_down)", r"1\1")),
    (Promise.VERDICT, in_results("summary.json", r'("verdict": ?)"passed"', r'\1"inconclusive"')),
    (Promise.VERDICT, in_last("interrupted", {"summary": {"status": "interrupted", "verdict": "passed"}})),
]


def test_the_judge_sees_each_violation_that_is_planted(tmp_path):
    plan = replace(draw(1, steps=0), racks=[""] * 3, copies=2, detached=True, guests="process", steps=["stop"])
    assert_holds(try_plan(plan, tmp_path / "sound"))
    assert {promise for promise, _ in VIOLATIONS} == set(Promise)
    for number, (promise, plant) in enumerate(VIOLATIONS):
        record = Record(shutil.copytree(tmp_path / "sound", tmp_path / str(number)))
        plant(record)
        assert promise in Judge(record).breaches, number
