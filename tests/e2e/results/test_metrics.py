"""A metric comes from whole lines, and keeps every digit."""

import json

import pytest

from support.printing import measured, shell
from support.tables import rows_of


@pytest.mark.parametrize(
    "script, expect, events",
    [
        ("printf 'v=500\\nv=5'; sleep 99", "running", []),
        ("printf 'v=500\\nv=5'; sleep 99", "any", []),
        (
            "test -e ran && exec echo 1; touch ran; sync; printf 'v=500\\nv=5'; sleep 9",
            "any",
            [{"at": "1s", "kill": "g", "for": "1s"}],
        ),
        ("(echo v=500; printf '%4086s\\nv=500\\n' ''; sleep 9) | timeout 1 sed ''; true", "any", []),
    ],
    ids=["running", "any", "killed", "buffered"],
)
def test_a_metric_takes_no_number_that_was_cut_short(simclock, script, expect, events):
    figure, warnings = measured(simclock, shell(script, expect=expect), reduce="min", events=events)
    assert figure == 500 and "never finished" in warnings


@pytest.mark.parametrize(
    "ending, keys, events",
    [
        ("exec sleep 9", {"stop": "1s"}, []),
        ("exec sleep 9", {"stop": "1s", "kind": "vm"}, []),
        ("exec sleep 9", {}, [{"at": "1s", "signal": "g", "with": "SIGKILL"}]),
        ("kill -ABRT $$", {"expect": "any"}, []),
        ("sh -c 'kill -KILL $$' 2>&-; exit $?", {"expect": 137}, []),
    ],
    ids=["stopped", "stopped-vm", "signalled", "crashed", "under-a-shell"],
)
def test_a_metric_takes_no_number_that_a_signal_cut_short(simclock, vm_kernel, ending, keys, events):
    guest = shell(f"printf 'v=500\\nv=5'; {ending}", **keys)
    figure, warnings = measured(simclock, guest, reduce="min", events=events)
    assert figure == 500 and "never finished" in warnings


@pytest.mark.parametrize("kind", ["process", "vm"])
@pytest.mark.parametrize("rest", ["echo", "echo v=700", "sleep 1; echo 1", "true"])
def test_a_metric_joins_no_stump_to_another_processs_output(simclock, vm_kernel, kind, rest):
    guest = shell(f"echo v=500; {{ sh -c 'printf v=5; kill -KILL $$'; }} 2>&-; {rest}", kind=kind)
    figure, warnings = measured(simclock, guest, reduce="min")
    assert figure == 500 and "never finished" in warnings


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_metric_takes_the_last_line_of_a_program_that_has_ended(simclock, kind):
    assert measured(simclock, shell("printf v=7", expect="any", kind=kind)) == (7, "")


def test_a_metric_drops_no_line_that_matches(simclock):
    assert measured(simclock, shell("echo v=7; echo v=812.5."), "v=([0-9.]+)") == (812.5, "")
    assert measured(simclock, shell("echo v=7; printf '\\377 v=9\\n'"), "^.*v=([0-9]+)") == (9, "")
    assert measured(simclock, shell("echo v=1,250; echo v=7"), "v=([0-9,]+)", "last") == (7, "")
    figure, warnings = measured(simclock, shell("echo v=1,250; echo v=7"), "v=([0-9,]+)")
    assert figure is None and "'1,250', which g printed" in warnings


def test_collect_leaves_a_metric_alone_if_the_hosts_have_lost_their_records(simclock):
    run = simclock.run(
        {"duration": "1s", "guests": {"g": {"run": "printf v=7"}}, "metrics": {"v": {"match": "v=(.)"}}}, hosts=2
    )
    for log in run.dir.glob("agents/*/runs/*/records/*"):
        log.unlink()
    simclock("collect", run.dir, status=1)
    assert run.summary["metrics"] == {"v": 7}


def test_a_whole_number_of_up_to_64_bits_keeps_every_digit(simclock):
    numbers = {"last": 1893456000000818282, "max": 2**64 - 1, "min": -(2**63) + 1}
    printed = [2**64 - 2, numbers["max"], numbers["min"] + 1, numbers["min"], numbers["last"]]
    guest = shell("; ".join(f"echo v={number}" for number in printed))
    metrics = {name: {"match": "v=(.*)", "reduce": name} for name in numbers}
    study = simclock.run({"duration": "1s", "guests": {"g": guest}, "metrics": metrics}, seeds="1")
    assert {name: int(rows_of(study)[0][name]) for name in numbers} == numbers
    simclock("collect", study.dir / "seed-1")
    simclock("verify", study.dir / "seed-1")
    assert json.loads((study.dir / "seed-1/summary.json").read_text())["metrics"] == numbers


@pytest.mark.parametrize("megabytes", [4, 40])
def test_a_long_line_is_one_line_for_a_metric(simclock, megabytes):
    script = f"printf 'v=7 '; yes v=0 | tr '\\n' ' ' | head -c {megabytes}000000; echo; echo w=1 v"
    metrics = {"lines": {"match": "v", "reduce": "count"}, "v": {"match": "v=([0-9]+)"}}
    run = simclock.run({"duration": "60s", "guests": {"g": shell(script) | {"cpu": "free"}}, "metrics": metrics})
    assert run.summary["metrics"] == {"lines": 2, "v": 7}
    assert any("first 16 MiB of a line" in warning for warning in run.warnings) == (megabytes > 16)


def test_a_wildcard_takes_the_groups_beside_the_guests_that_it_matches(simclock):
    guests = {"dbserver": {"count": 2, "run": "echo hi"}, "webserver": {"run": "echo hi"}}
    run = simclock.run({"duration": "1s", "guests": guests})
    assert len(simclock("logs", run.dir, "*server").stdout.splitlines()) == 3


@pytest.mark.parametrize("figure", [2**53 + 1, 2**64 - 2, -(2**63) + 1])
def test_verify_sees_a_change_in_the_last_digit(simclock, figure):
    metrics = {"v": {"match": "v=(.*)", "reduce": "max"}, "n": {"match": "v", "reduce": "count"}}
    run = simclock.run({"duration": "1s", "guests": {"g": {"run": f"echo v={figure}"}}, "metrics": metrics})
    summary = run.summary
    for claimed, status in (figure, 0), (figure - 1, 1), (float(figure), 1):
        (run.dir / "summary.json").write_text(json.dumps(summary | {"metrics": {"v": claimed, "n": 1}}))
        simclock("verify", run.dir, status=status)
    # As 0.6.0 kept it.
    kept = run.dir / "records/metrics.json"
    kept.write_text(json.dumps(json.loads(kept.read_text()) | {"metrics": {"v": float(figure), "n": 1.0}}))
    (run.dir / "summary.json").write_text(json.dumps(summary))
    run.verify()
