"""`resume` goes on from the results folder's bookmark, and still mends and checks all that lies before it."""

import re
import shutil
from pathlib import Path

import pytest

from support.recovering import until

MB = 1 << 20
# With its output in guests/, that is more than `resume` checks before it goes on.
MUCH = 10 * MB


def scenario(size, script, cpu="free"):
    bulk = {"run": ["head", "-c", str(size), "/dev/urandom"], "cpu": "free"}
    return {"duration": "5s", "guests": {"bulk": bulk, "a": {"run": ["sh", "-c", script], "cpu": cpu}}}


def ticking(size, **more):
    return scenario(size, "for tick in $(seq 45); do sleep 0.1; echo $tick; done", **more)


def killed_past_a_bookmark(simclock, scenario):
    with simclock.held_at(2) as gate:
        run = simclock.start(scenario, hosts=2, checkpoint_every="100ms")
        until(run, lambda line: line["checkpoint_ns"] == 2e9)
        gate.move_to(3 * 10**9)
        until(run, lambda line: line["checkpoint_ns"] == 3e9 and (run.dir / "records/bookmark").exists())
        run.process.kill()
        return run.wait(None)


def test_resume_reads_no_log_and_decodes_no_record_from_before_the_bookmark(simclock):
    def bytes_read(folder):
        with simclock.held_at(4):
            resumed = until(simclock.start_resume(folder), lambda line: line["saved_until_ns"] == 4e9)
            read = int(re.search(r"rchar: (\d+)", Path(f"/proc/{resumed.process.pid}/io").read_text())[1])
        assert resumed.wait().digest == plain.digest and not (folder / "records/bookmark").exists()
        assert resumed.everything_guests_left() == plain.everything_guests_left()
        return read

    plain, run = simclock.run(ticking(MUCH)), killed_past_a_bookmark(simclock, ticking(MUCH))
    without = shutil.copytree(run.dir, simclock.fresh_path("results"), ignore=shutil.ignore_patterns("scratch"))
    (without / "records/bookmark").unlink()
    assert bytes_read(run.dir) < bytes_read(without) - 0.9 * MUCH


@pytest.mark.parametrize(
    "pattern, size, cpu",
    [
        ("records/*.tape", MUCH, "free"),
        ("records/*.tape", MUCH, "measured"),
        ("records/*.tape", MB, "free"),
        ("guests/bulk/stdout", MUCH, "free"),
        ("records/bookmark", MB, "free"),
    ],
)
def test_what_is_damaged_before_the_bookmark_is_mended(simclock, pattern, size, cpu):
    run = killed_past_a_bookmark(simclock, ticking(size, cpu=cpu))
    printed = (run.dir / "guests/bulk/stdout").read_bytes()
    file = max(run.dir.glob(pattern), key=lambda each: each.stat().st_size)
    with file.open("r+b") as opened:
        opened.seek(file.stat().st_size // 2)
        opened.write(b"damaged")
    resumed = simclock.start_resume(run.dir).wait()
    resumed.verify()
    assert (run.dir / "guests/bulk/stdout").read_bytes() == printed
    assert resumed.stdout("a").split() == [str(tick) for tick in range(1, 46)]


def test_a_look_up_from_before_the_bookmark_still_binds_the_run(simclock, shared):
    script = f"test -e {shared}/new; sleep 4; test -e {shared}/new && echo seen"
    run = killed_past_a_bookmark(simclock, scenario(MB, f"(for tick in $(seq 39); do sleep 0.1; done) & {script}"))
    (shared / "new").touch()
    resumed = simclock.start_resume(run.dir).wait(1)
    assert f"{shared}/new" in resumed.summary["reason"] and resumed.stdout("a") == ""
