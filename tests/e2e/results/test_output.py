"""Guests' output, as `logs` and `diff` show it."""

import os
import pty

import pytest

from support.printing import measured, shell


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_processes_that_end_by_themselves_may_share_a_line(simclock, vm_kernel, kind):
    guest = shell("printf v=; /bin/echo -n 5; { sh -c 'kill -KILL $$'; } 2>&-; /bin/echo 00", kind=kind)
    assert measured(simclock, guest) == (500, "")


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_line_whose_writer_died_stands_alone_in_the_log(simclock, vm_kernel, kind):
    guest = shell("{ sh -c 'printf half; sleep 1; kill -KILL $$'; } 2>&-; echo whole", kind=kind)
    run = simclock.run({"duration": "3s", "guests": {"g": guest}})
    lines = [line.split() for line in simclock("logs", run.dir).stdout.splitlines()]
    assert [(int(float(line[0])), line[-1]) for line in lines] == [(0, "half"), (1, "whole")]
    assert run.stdout("g") == "halfwhole\n"
    run.verify()


def test_a_line_with_no_newline_comes_at_its_own_time(simclock):
    guests = {"early": {"run": "printf v=1"}, "late": {"start": "2s", "run": "echo v=2"}}
    run = simclock.run({"duration": "9s", "guests": guests, "metrics": {"v": {"match": "v=(.)"}}})
    assert run.summary["metrics"] == {"v": 2}
    assert [line.split()[-1] for line in simclock("logs", run.dir).stdout.splitlines()] == ["v=1", "v=2"]


def test_logs_lets_no_guest_command_a_terminal(simclock):
    run = simclock.run({"duration": "1s", "guests": {"g": shell("printf '\\033]0;title\\007 \\302\\233 é\\n'")}})
    reader, terminal = pty.openpty()
    assert simclock.spawn(["logs", run.dir], stdout=terminal).wait() == 0
    os.close(terminal)
    with os.fdopen(reader, "rb") as screen:
        assert screen.readline().decode().endswith("\\x1b]0;title\\x07 \\xc2\\x9b é\r\n")
    assert "\033]0;title" in simclock("logs", run.dir).stdout


def test_diff_sees_the_output_of_a_shadow_hosts_second_process(simclock):
    processes = [{"path": "/bin/true"}, {"path": "/bin/sh", "args": ["-c", "head -c 9000 /dev/urandom"]}]
    hosts = {"h": {"network_node_id": 0, "processes": processes}}
    scenario = {"general": {"stop_time": "1s"}, "network": {"graph": {"type": "1_gbit_switch"}}, "hosts": hosts}
    first, again, other = (simclock.run(scenario, seed=seed) for seed in (1, 1, 2))
    simclock("diff", first.dir, again.dir)
    assert "sh.1001.stdout" in simclock("diff", first.dir, other.dir, status=1).stdout


def test_the_logs_of_one_guest_read_no_other_workers_tape(simclock):
    run = simclock.run({"duration": "1s", "guests": {"g": {"count": 2, "run": "echo {{index}}"}}}, hosts=2, cores=1)
    whole = [simclock("logs", run.dir, guest).stdout for guest in ["g0", "g1"]]
    next(run.dir.glob("records/*.tape")).unlink()
    readable, lost = sorted(
        (simclock("logs", run.dir, guest, status=None) for guest in ["g0", "g1"]), key=lambda done: done.returncode
    )
    assert (readable.returncode, lost.returncode) == (0, 1) and readable.stdout in whole
