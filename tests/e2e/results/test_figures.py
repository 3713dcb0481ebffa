"""Figures are those that were printed, and those that the trace gives."""

import collections
import csv
import json
import re
import textwrap

import pytest

from support.eventful import python
from support.printing import measured, shell
from support.small_programs import compile_c

KINDS = pytest.mark.parametrize("kind", ["process", "vm"])
LOAD = r"""
#include <stdio.h>
#include <unistd.h>
int main(int count, char** words) {
  if (count > 1) fork();
  for (int i = 0; i < 1000; ++i) { printf("request %d took=%d\n", i, 1000 + i % 100); usleep(100); }
  sleep(1);
}
"""


@KINDS
@pytest.mark.parametrize("way", ["listed", "shell", "forked"])
def test_lines_are_kept_apart_by_their_writers(simclock, vm_kernel, kind, way):
    load = compile_c(simclock, LOAD)
    run = {
        "listed": [{"command": load}] * 2,
        "shell": ["sh", "-c", f"{load} & {load}; wait"],
        "forked": ["sh", "-c", f"{load} fork; sleep 1"],
    }
    true = {"min": 1000, "max": 1099, "count": 2000, "sum": 20 * sum(range(1000, 1100))}
    metrics = {name: {"match": "took=([0-9]+)", "reduce": name} for name in true}
    guests = {"g": {"run": run[way], "kind": kind, "files": [load]}}
    assert simclock.run({"duration": "9s", "guests": guests, "metrics": metrics}).summary["metrics"] == true


@KINDS
@pytest.mark.parametrize(
    "script",
    ["printf v=; /bin/echo 12", "/bin/printf v=1; echo 2", "printf v=; (/bin/printf 1; /bin/printf 2); /bin/echo"],
)
def test_a_scripts_commands_write_one_line_between_them(simclock, vm_kernel, kind, script):
    assert measured(simclock, shell(script, kind=kind)) == (12, "")


def test_a_process_that_starts_again_begins_a_new_line(simclock):
    guest = shell("test -e ran && exec echo 5; touch ran; printf v=1; false", restart="on-failure")
    assert measured(simclock, guest)[0] == 1


@KINDS
def test_a_when_sees_no_line_that_nobody_printed(simclock, vm_kernel, kind):
    scripts = "printf 'leader '; sleep 2; echo lost; sleep 1", "sleep 1; echo elected"
    guests = {"g": {"run": [["sh", "-c", script] for script in scripts], "kind": kind}, "h": shell("sleep 4")}
    events = [
        {"when": {"printed": f"leader {word}", "by": "g"}, "exec": "h", "command": f"echo {word}"}
        for word in ("lost", "elected")
    ]
    assert simclock.run({"duration": "5s", "guests": guests, "events": events}).stdout("h") == "lost\n"


@pytest.mark.parametrize("numbers", [[2**53, 1], [2**62 + 1, 2**62 + 2], [2**60 + 1, -(2**60)]])
def test_a_sum_of_whole_numbers_is_exact(simclock, numbers):
    guest = shell("; ".join(f"echo v={number}" for number in numbers))
    assert measured(simclock, guest, "v=(.*)", "sum") == (sum(numbers), "")


def test_a_sum_that_must_be_rounded_says_so(simclock):
    assert "rounded" in measured(simclock, shell(f"echo v={2**64 - 1}; echo v=2"), "v=(.*)", "sum")[1]


def test_the_reports_figures_are_the_traces_under_events(simclock):
    pinging = {"at": "west", "user": "root", "expect": "any", "count": 2, "run": "ping -q -i 0.01 -l 20 -s 1400 b"}
    events = [
        {"at": "1s", "link": ["west", "east"], "set": {"bandwidth": "1Mbps"}, "for": "1s"},
        {"at": "2500ms", "link": ["west", "east"], "set": {"loss": "20%"}, "for": "300ms"},
        {"at": "3s", "partition": ["a0", "b"], "for": "300ms"},
        {"at": "3500ms", "pause": "b", "for": "300ms"},
        {"at": "4s", "kill": "b", "for": "300ms"},
        {"at": "4500ms", "guest": "b", "set": {"access": {"bandwidth": "500kbps", "queue": "9 packets"}}},
    ]
    scenario = {
        "duration": "6s",
        "end_early": False,
        "network": {"routers": ["west", "east"], "links": [{"between": ["west", "east"], "latency": "1ms"}]},
        "guests": {"a": pinging, "b": {"at": "east", "run": "sleep 99", "expect": "running"}},
        "events": events,
    }
    run = simclock.run(scenario)
    simclock("report", run.dir)
    data = json.loads(re.search(r'id="data">(.*?)</script>', (run.dir / "report.html").read_text())[1])
    packets, traffic = run.trace(), data["traffic"]
    fates = collections.Counter(packet["fate"] for packet in packets)
    delivered = [packet for packet in packets if packet["fate"] == "delivered"]
    lost = [packet for packet in packets if packet["fate"] not in ("delivered", "in_flight")]
    assert [data["run"][key] for key in ("sent", "delivered", "dropped")] == [len(packets), len(delivered), len(lost)]
    assert {fate: sum(counts) for fate, counts in traffic["drops"].items()} == {
        p["fate"]: fates[p["fate"]] for p in lost
    }
    bins = collections.Counter(packet["delivered_ns"] // round(traffic["bin"] * 1e9) for packet in delivered)
    assert traffic["packets"] == [bins[number] for number in range(len(traffic["packets"]))] and len(fates) >= 5
    for (name, _), figures in zip(data["run"]["guests"], traffic["guests"]):
        out, got = [p["bytes"] for p in packets if p["src"] == name], [
            p["bytes"] for p in delivered if p["dst"] == name
        ]
        assert figures == [len(out), sum(out), len(got), sum(got), sum(p["src"] == name for p in lost)]
    hops = collections.defaultdict(list)
    for hop in run.trace(format="hops"):
        hops[hop["from"], hop["to"]].append(hop)
    for row in csv.DictReader((run.dir / "links.csv").open()):
        on_link = [p for p in lost if p["dropped_on"] == f"{row['from']}>{row['to']}"]
        assert int(row["drops"]) == sum(p["fate"] in ("loss", "queue_full") for p in on_link), row
    for port in data["links"]["deepest"]:
        longest = max(hop["queued_ns"] for hop in hops[port["from"], port["to"]])
        assert port.get("peak_wait") == pytest.approx(longest / 1e9)
    assert max(port["peak_wait"] for port in data["links"]["deepest"]) > 0.1


def test_a_profile_has_the_time_that_threads_wait_for_an_idle_core_to_wake(simclock):
    guest = shell("for i in $(seq 50); do sleep 0.01; done", cpu={"cores": 4})
    run = simclock.run({"duration": "2s", "guests": {"g": guest}})
    stacks = simclock("profile", run.dir, "g", off_cpu=True, cores=1).stdout.splitlines()
    profiled = sum(int(stack.split()[-1]) for stack in stacks if "run queue" in stack)
    assert profiled == pytest.approx(sum(row["run_queue_ns"] for row in run.trace(format="usage")), rel=0.1)


def test_a_report_of_damaged_records_fails(simclock):
    run = simclock.run({"duration": "1s", "guests": {"g": shell("date")}})
    tape = next(run.dir.glob("records/*.tape"))
    tape.write_bytes(tape.read_bytes()[:180] + b"damaged!" + tape.read_bytes()[188:])
    assert "no figures" in simclock("report", run.dir, status=1).stderr and (run.dir / "report.html").exists()


@pytest.mark.parametrize("latency", ["10us", "20ms"], ids=["near", "with packets on their way"])
def test_the_use_of_a_link_in_a_run_that_ends_amid_an_interval(simclock, latency):
    script = """
        out = socket.socket(type=socket.SOCK_DGRAM)
        while True:
            out.sendto(bytes(1184), ("10.0.0.1", 9))
            time.sleep(0.002)
    """
    sink = python(
        "own = socket.socket(type=socket.SOCK_DGRAM); own.bind(('', 9)); until(9)", access={"bandwidth": "10Mbps"}
    )
    sender = python("until(1)\n" + textwrap.dedent(script), access={"bandwidth": "10Mbps", "latency": latency})
    guests = {name: guest | {"cpu": "free", "expect": "running"} for name, guest in {"a": sink, "b": sender}.items()}
    run = simclock.run({"duration": "1040ms", "guests": guests})
    simclock("report", run.dir)
    uses = {(row["from"], row["to"]): row["peak_use"] for row in csv.DictReader((run.dir / "links.csv").open())}
    # A packet of 1 ms leaves every 2 ms, and reaches the next link after the latency.
    assert [float(use) for (start, end), use in uses.items() if start == "b"] == [pytest.approx(0.5, abs=0.03)]
    last = 0.5 if latency == "10us" else 0.25
    assert [float(use) for (start, end), use in uses.items() if end == "a"] == [pytest.approx(last, abs=0.03)]
