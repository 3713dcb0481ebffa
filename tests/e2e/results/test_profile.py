"""`profile`: stacks from a replay, weighed in virtual time."""

import json
import os
import re
import shutil
import signal
import subprocess
from xml.etree import ElementTree

import pytest

from checker.evidence import read_progress
from support import images
from support.harness import PATIENCE, live_glob, wait_for
from support.releases import RELEASED
from support.small_programs import c_source, compile_c


def profile(simclock, run, guest, *words, **options):
    lines = simclock("profile", run.dir, guest, *words, **{"cores": 2, **options}).stdout.splitlines()
    return {stack: int(weight) for stack, weight in (line.rsplit(" ", 1) for line in lines)}


def weight(stacks, pattern=""):
    return sum(time for stack, time in stacks.items() if re.search(pattern, stack))


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def alone(simclock, command, **keys):
    return simclock.run({"duration": "60s", "guests": {"box": {"run": command, **keys}}})


def known_shares(simclock, *flags):
    return compile_c(simclock, c_source("results/known_shares.c"), "-O2", "-fomit-frame-pointer", *flags)


def test_functions_weigh_what_the_programs_own_clock_says(simclock):
    program = known_shares(simclock, "-g")
    run = alone(simclock, program)
    (simclock.folder / program).unlink()
    shutil.rmtree(run.dir / "agents")
    before = contents(run.dir)
    stacks = profile(simclock, run, "box", flame_graph="flame.svg")
    assert contents(run.dir) == before

    assert weight(stacks) == sum(row["cpu_ns"] for row in run.trace("box", "usage"))
    for name, took in zip(["light", "heavy"], map(int, run.stdout("box").split())):
        through_libc = rf";main;raise;.*;on_signal;qsort.*;compare;{name}"
        assert weight(stacks, through_libc) == pytest.approx(took, rel=0.08)
    assert weight(stacks, ";heavy;count_up$") > 0.9 * weight(stacks, ";heavy")
    assert weight(stacks, r";compare;getppid;\[getppid\]$") > 0
    titles = [title.text for title in ElementTree.parse("flame.svg").iterfind(".//{*}title")]
    assert any(title.startswith("heavy: ") for title in titles)


CAUSES = {
    "disk": ({"disk": {"fsync": "10ms"}}, r";append_to_log;.*\[fdatasync\];\[wait: disk\]$"),
    "hog": ({}, r"\[wait: run queue\]$"),
    "lock": ({}, r";update_index;.*\[futex\];\[wait: lock or condition\]$"),
    "link": ({"access": {"bandwidth": "50Mbps"}}, r";send_reply;.*\[write\];\[wait: network, room to send\]$"),
}


@pytest.mark.parametrize("cause", CAUSES)
def test_each_cause_of_slow_requests_is_told_from_the_others(simclock, cause):
    program = compile_c(simclock, c_source("results/slow_requests.c"), "-O2", "-fomit-frame-pointer")
    commands = {"hog": [program, f"{program} hog"], "lock": [f"{program} holder"]}.get(cause, [program])
    server = {
        "run": ["sh", "-c", " & ".join(commands)],
        "files": [program],
        "cpu": {"speed": 0.2},
        "expect": "running",
        **CAUSES[cause][0],
    }
    guests = {"server": server, "sink": {"run": f"{program} sink", "expect": "running"}}
    run = simclock.run({"duration": "800ms", "guests": guests})
    span = ["--from", "200ms", "--until", "600ms"]

    waits = profile(simclock, run, "server", *span, off_cpu=True)
    shares = {name: weight(waits, ";handle_request.*" + pattern) / 400e6 for name, (_, pattern) in CAUSES.items()}
    assert shares[cause] > 0.5, waits
    # The server also waits for the core as it wakes between two requests.
    shares["hog"] += weight(waits, ";main;usleep;.*" + CAUSES["hog"][1]) / 400e6
    assert shares.pop(cause) > 0.7 and max(shares.values()) < 0.1, waits

    running = profile(simclock, run, "server", *span, hosts=2)
    in_main = r";main;(?!compact)"
    assert weight(waits, "^program.*" + in_main) + weight(running, "^program.*" + in_main) == pytest.approx(
        400e6, rel=0.02
    )
    assert (weight(running, ";main;compact_for_ever$") > 300e6) == (cause == "hog")
    assert (weight(waits, r";rebuild_index;usleep;.*\[wait: sleep\]") > 300e6) == (cause == "lock")

    row = run.trace("server", "usage")[3]
    assert (row["disk_wait_ns"] > 50e6, row["run_queue_ns"] > 50e6) == (cause == "disk", cause == "hog")


def test_a_hosts_crash_during_the_replay_loses_no_stacks(simclock, monkeypatch):
    guests = {"g": {"count": 4, "run": "ping -q -i 0.02 g{{(index + 1) % count}}", "expect": "running"}}
    run = simclock.run({"duration": "1s", "guests": guests}, checkpoint_every="50ms")
    monkeypatch.setenv("TMPDIR", str(simclock.folder))
    with simclock.held_at(0.6):
        replay = simclock.spawn(["profile", run.dir, "g0", "--hosts=4", "--cores=1"], stdout=subprocess.PIPE, text=True)
        hosts = wait_for(lambda: live_glob(simclock.folder, "simclock-profile-*/replay/hosts.json"), "the replay")[0]
        wait_for(lambda: any(line["checkpoint_ns"] >= 4e8 for line in read_progress(hosts.parent)), "a checkpoint")
        os.kill(json.loads(hosts.read_text())[0]["pid"], signal.SIGKILL)
    lines = replay.communicate(timeout=PATIENCE)[0].splitlines()
    assert sum(int(line.split()[-1]) for line in lines) == sum(row["cpu_ns"] for row in run.trace("g0", "usage"))
    assert not hosts.parent.exists()


GO = """package main
var sum int
//go:noinline
func inner(n int) { for i := 0; i < n; i++ { sum += i * i } }
//go:noinline
func outer(done chan int) { for i := 0; i < 3000; i++ { inner(10000) }; done <- 1 }
func main() { done := make(chan int); go outer(done); <-done }
"""


@pytest.mark.parametrize("flags", [[], ["-ldflags=-s -w"]])
def test_go_has_names_and_callers_even_when_stripped(simclock, flags):
    (simclock.folder / "work.go").write_text(GO)
    subprocess.run(["go", "build", *flags, "work.go"], check=True)
    run = alone(simclock, "./work", cpu={"cores": 2})
    (simclock.folder / "work").write_text("a later version")
    stacks = profile(simclock, run, "box")
    assert weight(stacks, r";runtime\.goexit;.*main\.outer;main\.inner$") > 0.6 * weight(stacks)


CPP = """#include <vector>
namespace store {
template <class T> struct Table {
  volatile T sum = 0;
  __attribute__((noinline)) void scan(const std::vector<T>& rows) { for (T row : rows) sum = sum + row; }
};
}
int main() { store::Table<long> table; std::vector<long> rows(10000); for (int i = 0; i < 1000; ++i) table.scan(rows); }
"""


def test_a_program_in_an_image_has_its_names_from_there(simclock):
    subprocess.run(["g++", "-O2", "-xc++", "-", "-o", "work"], input=CPP.encode(), check=True)
    layer = images.programs_layer(simclock.folder / "work") + [images.file("work", simclock.folder / "work", 0o755)]
    run = alone(simclock, "/work", image=images.make_layout(simclock, layer).name)
    (simclock.folder / "work").unlink()
    stacks = profile(simclock, run, "box")
    assert weight(stacks, ";__libc_start_main;.*main;store::Table<long>::scan$") > 0.6 * weight(stacks)


JAVA = """public class Work {
  static long sum;
  static void inner() { for (int i = 0; i < 10000; ++i) sum = sum * 31 + i; }
  static void outer() { for (int i = 0; i < 10; ++i) inner(); }
  public static void main(String[] words) throws Exception {
    for (long end = System.nanoTime() + 300_000_000; System.nanoTime() < end;) outer();
    Thread.sleep(2000);
  }
}"""


def test_a_jvms_methods_are_named_by_the_map_that_it_writes_after_the_span(simclock):
    (simclock.folder / "Work.java").write_text(JAVA)
    subprocess.run(["javac", "Work.java"], check=True)
    flags = "-XX:+UnlockDiagnosticVMOptions -XX:+DumpPerfMapAtExit -XX:+PreserveFramePointer -XX:-Inline"
    run = alone(simclock, f"java {flags} Work", files=["Work.class"])
    stacks = profile(simclock, run, "box", "--from", "200ms", "--until", "300ms")
    assert weight(stacks, r"JavaMain;.*Work\.outer\(\);.*Work\.inner\(\)$") > 0.6 * weight(stacks) > 0


def test_a_replay_that_is_another_run_gives_no_stacks(simclock, shared):
    run = alone(simclock, f"sh -c 'sleep 0.25; cat {shared}/data'")
    assert weight(profile(simclock, run, "box"), "^cat;") > 0
    (shared / "data").write_text("other\n")
    done = simclock("profile", run.dir, "box", status=1)
    assert done.stdout == "" and "parts from the recorded run in the 100 ms from 0.2" in done.stderr


def test_what_cannot_be_profiled_is_refused_with_its_cause(simclock):
    def refusal(folder, *words):
        return simclock("profile", folder, *words, status=2).stderr

    run = simclock.run({"duration": "1s", "guests": {"g": {"count": 2, "run": "true", "cpu": "measured"}}})
    assert "does not repeat" in refusal(run.dir, "g0")
    assert "name one, such as g0" in refusal(run.dir, "g")
    assert "nobody" in refusal(run.dir, "nobody")
    assert "records end at" in refusal(run.dir, "g0", "--from", "5s")
    assert "no folder" in refusal(run.dir, "g0", "--flame-graph", "nowhere/flame.svg")
    (run.dir / "records/replay").unlink()
    assert "simclock collect" in refusal(run.dir, "g0")
    simclock("collect", run.dir)
    assert "does not repeat" in refusal(run.dir, "g0")
    old = RELEASED / "format-1-agents-5/full"
    assert "a release before 0.8.0" in refusal(old, next((old / "guests").iterdir()).name)
