"""A scenario's processes: when they start and stop, how they are judged, and what events and CPU modes do to them."""

import shutil

import pytest

EPOCH = 1893456000
BEATS = "sh -c 'while true; do date +%s.%N; sleep 1; done'"


def one_guest(duration="60s", events=(), **guest):
    return {"duration": duration, "guests": {"a": guest}, "events": list(events)}


def python(code):
    return [{"command": ["/usr/bin/python3", "-c", code]}]


def times_printed(run, guest="a"):
    return [float(line) - EPOCH for line in run.stdout(guest).split()]


def test_guests_that_start_together_read_different_clocks_and_random_bytes(simclock):
    command = "sh -c 'date +%s%N; head -c 8 /dev/urandom | od -An -tx8'"
    run = simclock.run(one_guest(count=3, cpu="free", run=[{"command": command, "start": "2s"}]))
    clocks, randoms = zip(*(run.stdout(f"a{index}").split() for index in range(3)))
    assert len(set(clocks)) == len(set(randoms)) == 3
    assert all(0 < int(clock) - (EPOCH + 2) * 10**9 < 300_000 for clock in clocks)


def test_the_run_ends_100_ms_after_the_last_awaited_exit(simclock):
    processes = [{"command": "sleep 1"}, {"command": "sleep 2", "start": "3s"}, {"command": BEATS, "expect": "running"}]
    assert simclock.run(one_guest(run=processes)).summary["virtual_seconds"] == pytest.approx(5.1, abs=0.001)


def test_with_nothing_awaited_the_run_lasts_its_duration(simclock):
    assert simclock.run(one_guest("7s", run="sleep 100", expect="running")).summary["virtual_seconds"] == 7


@pytest.mark.parametrize(
    "command, expect, reason, seconds",
    [
        ("sh -c 'sleep 1; exit 3'", 0, "sh exited with status 3, but the scenario expects exit status 0", 1.1),
        ("sh -c 'kill -SEGV $$'", 0, "sh was killed by SIGSEGV", 0.1),
        ("true", "running", "true exited with status 0, but the scenario expects it to keep running", 0.1),
        ("sleep 100", 0, "sleep was still running at the end", 60),
    ],
)
def test_an_unexpected_end_fails_the_run(simclock, command, expect, reason, seconds):
    summary = simclock.run(one_guest(run=command, expect=expect), status=1).summary
    assert summary["status"] == "failed"
    assert reason in summary["reason"]
    assert summary["virtual_seconds"] == pytest.approx(seconds, abs=0.001)


def test_a_fault_kills_only_its_own_guest(simclock):
    scenario = one_guest(run=python("import ctypes; ctypes.string_at(8)"), expect="SIGSEGV")
    scenario["guests"]["b"] = {"run": "sh -c 'sleep 1; echo alive'"}
    assert simclock.run(scenario, cores=1).stdout("b") == "alive\n"


def test_stop_sends_sigterm(simclock):
    polite = "sh -c 'trap \"date +%s.%N; exit\" TERM; sleep 100 & wait'"
    processes = [{"command": polite, "stop": "4s", "expect": "any"}, {"command": "sleep 100", "stop": "5s"}]
    run = simclock.run(one_guest(run=processes))
    assert times_printed(run) == pytest.approx([4], abs=0.001)
    assert run.summary["virtual_seconds"] == pytest.approx(5.1, abs=0.001)


def test_kill_and_start_run_the_programs_again_on_the_same_clock(simclock):
    events = [{"at": "1500ms", "kill": "a"}, {"at": "5s", "start": "a"}]
    processes = [{"command": BEATS, "expect": "running"}, {"command": "date +%s.%N", "start": "6500ms"}]
    run = simclock.run(one_guest(events=events, cpu="free", run=processes))
    assert times_printed(run) == pytest.approx([0, 1, 5, 6, 6.5], abs=0.002)


def test_nothing_is_expected_of_a_killed_guest(simclock):
    run = simclock.run(one_guest(events=[{"at": "2s", "kill": "a"}], run="sleep 100"))
    assert run.summary["virtual_seconds"] == pytest.approx(2.1)


def test_a_pause_holds_back_threads_timers_and_starts_but_not_the_clock(simclock):
    events = [{"at": "1500ms", "pause": "a", "for": "3s"}]
    processes = [{"command": BEATS}, {"command": "sh -c 'sleep 0.25; date +%s.%N'", "start": "2s"}]
    processes[0]["stop"] = "6s"
    run = simclock.run(one_guest(events=events, cpu="free", run=processes))
    assert times_printed(run) == pytest.approx([0, 1, 4.5, 4.75, 5.5], abs=0.002)


def test_offset_and_drift_show_in_the_clock_and_in_sleeps(simclock):
    clock = {"offset": "5s", "drift": "1000ppm"}
    run = simclock.run(one_guest("2000s", run="sh -c 'date +%s.%N; sleep 1001; date +%s.%N'", clock=clock, cpu="free"))
    assert times_printed(run) == pytest.approx([5, 1006], abs=0.001)
    assert run.summary["virtual_seconds"] == pytest.approx(1000.1, abs=0.001)


def test_an_unknown_call_fails_and_is_named_with_its_guest(simclock):
    code = "import ctypes; c = ctypes.CDLL(None, use_errno=True); print(c.syscall(180), ctypes.get_errno())"
    run = simclock.run(one_guest(run=python(code)))
    assert run.stdout("a") == "-1 38\n"
    [warning] = run.warnings
    assert "nfsservctl" in warning and "a:" in warning


def test_strace_logs_calls_and_changes_nothing(simclock):
    scenario = one_guest(run="sh -c 'sleep 2; echo hello'")
    run = simclock.run(scenario, strace="a")
    assert run.digest == simclock.run(scenario).digest
    lines = simclock("logs", run.dir, strace=True).stdout.splitlines()
    assert any('execve("/usr/bin/sleep", ["sleep", "2"]' in line for line in lines)
    [write] = [line for line in lines if '[100] write(1, "hello\\n", 6) = 6' in line]
    assert "2.000" in write


def test_measured_cpu_lets_a_loop_with_no_calls_be_interrupted(simclock):
    code = """
import signal, time
done = []
signal.signal(signal.SIGALRM, lambda *_: done.append(time.monotonic()))
start, count = time.monotonic(), 0
signal.setitimer(signal.ITIMER_REAL, 0.2)
while not done:
    count += 1
print(done[0] - start, time.process_time())
"""
    waited, cpu = map(float, simclock.run(one_guest(run=python(code), cpu="measured")).stdout("a").split())
    assert waited >= 0.2 and cpu >= 0.2


def test_computing_may_be_free_and_too_much_of_that_is_reported(simclock):
    run = simclock.run(one_guest(run=python("print(sum(range(500_000_000)))"), cpu="free"))
    assert run.summary["virtual_seconds"] < 0.11
    [warning] = run.summary["warnings"]
    assert "`cpu: free` hid real load: about " in warning and " s on 1 core" in warning


@pytest.mark.parametrize("absolute", [False, True])
def test_a_program_that_was_sent_to_the_host_finds_itself_through_argv0(simclock, tmp_path, absolute):
    shutil.copy("/bin/dash", tmp_path / "shell")
    program = tmp_path / "shell" if absolute else "./shell"
    assert simclock.run(one_guest(run=[str(program), "-c", '"$0" -c "echo again"'])).stdout("a") == "again\n"
