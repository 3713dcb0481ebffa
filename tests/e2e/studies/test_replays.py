"""`replay` and `at`, which work from a results folder alone."""

import hashlib
import shutil

import pytest

from support.images import busybox_image
from support.local_cluster import start_cluster
from support.printing import shell
from support.projects import both_kinds
from support.small_programs import compile_c

# It is too large to travel with the scenario, so only the run's hosts keep it.
DICE = """
#include <stdio.h>
#include <sys/random.h>
#include <unistd.h>
char ballast[1 << 20] = {1};
int seconds_passed;
int main(void) {
  for (unsigned drawn; seconds_passed < 3; ++seconds_passed, sleep(1)) {
    getrandom(&drawn, sizeof drawn, 0);
    printf("%u %p\\n", drawn, (void*)main);
    fflush(stdout);
  }
}
"""
COUNTING = "i=0; while true; do i=$((i + 1)); echo $i > count; echo tick; sleep 1; done"


def contents_of(folder):
    files = (file for file in folder.rglob("*") if file.is_file())
    return {file: (hashlib.sha256(file.read_bytes()).digest(), file.stat().st_mtime_ns) for file in files}


def run_dice(simclock, **options):
    shutil.copy(compile_c(simclock, DICE, "-g", "-O0"), simclock.folder / "dice")
    (simclock.folder / "small").write_text("sent")
    return simclock.run({"duration": "9s", "guests": {"g": {"run": "./dice", "files": ["small"]}}}, **options)


def test_a_run_repeats_after_its_program_has_changed_and_its_folder_has_moved(simclock):
    run = run_dice(simclock)
    digest, printed = run.digest, run.stdout("g")
    moved = run.dir.rename(simclock.folder / "moved")
    (simclock.folder / "dice").write_text("#!/bin/sh\n")
    (simclock.folder / "small").unlink()
    before = contents_of(moved)
    assert digest in simclock("replay", moved, cores=1).stdout
    simclock("replay", moved, hosts=2, cores=1, out="again", strace="g", trace="full")
    assert (simclock.folder / "again/guests/g/stdout").read_text() == printed
    assert "getrandom" in (simclock.folder / "again/guests/g/strace").read_text()
    simclock("verify", "again")
    assert "outside" in simclock("replay", moved, out=moved / "inner", status=2).stderr
    assert contents_of(moved) == before
    simclock("discard", moved, yes=True)
    assert "dice has changed or gone since, and `discard`" in simclock("replay", moved, status=2).stderr


def test_a_clusters_hosts_supply_what_only_they_have_kept(simclock):
    cluster = start_cluster(simclock, simclock.folder, hosts=2)
    run = run_dice(simclock, cluster=cluster)
    simclock("replay", run.dir, cores=1)
    (simclock.folder / "dice").unlink()
    assert "replay it there, with --cluster" in simclock("replay", run.dir, status=2).stderr
    assert run.digest in simclock("replay", run.dir, cluster=cluster, cores=1).stdout
    assert simclock("at", run.dir, "1s", "g", "--cluster", cluster, "--", "cat", "small").stdout == "sent"


def test_a_replay_that_is_another_run_fails_and_says_why(simclock, shared):
    program = shared / "program"
    program.write_text("#!/bin/sh\nsleep 1; echo one; sleep 1\n")
    program.chmod(0o755)
    run = simclock.run({"duration": "9s", "guests": {"g": {"run": str(program)}}})
    program.write_text("#!/bin/sh\nsleep 1; echo two; sleep 1\n")
    for command in ["replay", run.dir], ["at", run.dir, "1.5s", "g", "--", "true"]:
        assert f"from 1.000000000 s: {program} has changed since" in simclock(*command, status=1).stderr
    program.unlink()
    assert f"took {program} from their host, and that is gone" in simclock("replay", run.dir, status=2).stderr


def test_a_replay_that_ends_otherwise_fails_though_its_digest_is_the_same(simclock, shared):
    program = shared / "program"

    def write(word, status):
        program.write_text(f"#!/bin/sh\nsleep 1; echo {word} > file; exit {status}\n")
        program.chmod(0o755)

    write("one", 3)
    run = simclock.run({"duration": "9s", "guests": {"g": {"run": str(program)}}}, status=1)
    assert "warning" not in simclock("replay", run.dir, cores=1).stderr
    assert "exited with status 3" in simclock("replay", run.dir, reseed="500ms=1", cores=1, status=1).stdout
    for status, ending in (0, "it completed and"), (4, "exited with status 4"):
        write("one", status)
        said = simclock("replay", run.dir, cores=1, status=1).stderr
        assert "the same digest" in said and ending in said and f"{program} has changed since" in said
    write("two", 3)
    for command in ["replay", run.dir], ["at", run.dir, "1.05s", "g", "--", "cat", "file"]:
        assert f"warning: {program} has changed since" in simclock(*command).stderr


def test_what_cannot_be_replayed_is_refused(simclock):
    measured = simclock.run({"duration": "1s", "guests": {"g": {"run": "true", "cpu": "measured"}}})
    assert "cpu: measured" in simclock("replay", measured.dir, status=2).stderr
    study = simclock.run({"duration": "1s", "guests": {"g": {"run": "true"}}}, seeds="1..2")
    assert "holds a study" in simclock("replay", study.dir, status=2).stderr
    simclock("replay", study.dir / "seed-2", cores=1)
    (study.dir / "seed-2/records/replay").write_text("damaged")
    assert "missing or damaged" in simclock("replay", study.dir / "seed-2", status=2).stderr


def test_a_reseeded_replay_parts_there_and_keeps_a_scenario_that_repeats_it(simclock):
    run = run_dice(simclock)
    simclock("replay", run.dir, reseed="1.5s=7", out="other", cores=1)
    first, other = run.stdout("g").splitlines(), (simclock.folder / "other/guests/g/stdout").read_text().splitlines()
    assert first[:2] == other[:2] and first[2] != other[2]
    assert simclock.run(simclock.folder / "other/records/scenario.yaml").stdout("g").splitlines() == other


@both_kinds
def test_a_command_sees_its_guest_as_it_was_at_that_instant(simclock, kind):
    guest = shell(COUNTING, kind=kind, image=busybox_image(simclock), expect="running", env={"MINE": "kept"})
    events = [{"at": "4600ms", "kill": "g", "for": "1s"}]
    run = simclock.run({"duration": "6s", "guests": {"g": guest}, "events": events})
    shutil.rmtree(simclock.folder / guest["image"])
    before = contents_of(run.dir)

    def at(time, *command, status=0, **options):
        return simclock("at", run.dir, time, "g", "--cores=1", *options.get("flags", []), "--", *command, status=status)

    assert at("2.9s", "cat", "count").stdout == "3\n"
    # The kill does not strike under it, and its output is not mixed with the guest's own.
    done = at("4599ms", "sh", "-c", "echo $MINE; sleep 2; cat count >&2; exit 7", status=7)
    assert (done.stdout, done.stderr.splitlines()[-1]) == ("kept\n", "7")
    assert "g is off then: it was killed at 4.6s" in at("5s", "true", status=2).stderr
    assert "unknown program 'nonesuch'" in at("1s", "nonesuch", status=2).stderr
    assert "before the end" in at("6s", "true", status=2).stderr
    assert "had not ended after 1 s" in at("1s", "sleep", "9", status=1, flags=["--timeout=1s"]).stderr
    if kind == "vm":
        assert "kind: vm" in simclock("at", run.dir, "1s", "g", gdb=True, status=2).stderr
    assert contents_of(run.dir) == before


def test_a_command_outlasts_the_failure_that_ended_the_run(simclock):
    guests = {"g": shell("echo state > file; sleep 1; exit 3"), "peer": shell("sleep 99", expect="running")}
    events = [{"at": "500ms", "pause": "peer", "for": "100ms"}]
    run = simclock.run({"duration": "9s", "guests": guests, "events": events}, status=1)
    assert simclock("at", run.dir, "990ms", "g", "--", "sh", "-c", "sleep 2; cat file").stdout == "state\n"
    assert "paused since 500ms" in simclock("at", run.dir, "550ms", "peer", "--", "true", status=2).stderr


@pytest.mark.parametrize("time, passed", [("500ms", 1), ("2.5s", 3)])
def test_gdb_shows_a_process_at_that_instant(simclock, time, passed):
    run = run_dice(simclock)
    (simclock.folder / "dice").unlink()
    said = simclock(
        "at", run.dir, time, "g", "--gdb", "--", "-batch", "-ex", "print seconds_passed", "-ex", "bt"
    ).stdout
    assert f"$1 = {passed}\n" in said and " in main " in said


def test_a_saved_state_takes_settings_that_only_observe(simclock):
    scenario = {"duration": "4s", "guests": {"g": shell(COUNTING, expect="running")}}
    simclock.run(scenario, until="1500ms", save="state")
    watched = {"set": "guests.g.core_at=2500ms", "strace": "g"}
    cold, warm = simclock.run(scenario, **watched), simclock.run(scenario, **watched, **{"from": "state"})
    assert "goes on from the saved state" in warm.said and warm.digest == cold.digest
    cores = [sorted(path.name for path in run.files("g").glob("simclock-core.*")) for run in (cold, warm)]
    assert cores[0] == cores[1] != []
    calls = [simclock("logs", run.dir, strace=True, **{"from": "1500ms"}).stdout for run in (cold, warm)]
    assert calls[0] == calls[1] and "strace" in calls[0]
    warm.verify()
    for setting, cause in ("guests.g.core_at=1s", "`core_at` comes before it"), ("trace=full", "another `trace`"):
        early = simclock.run(scenario, set=setting, **{"from": "state"})
        assert "begins at time 0" in early.said and cause in early.said and early.digest == cold.digest
