"""A `set` or a `pause` holds from its instant to its end, even for work that was queued or begun before either."""

import pytest

from support.busy_work import WORK
from support.small_programs import compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")

FLOOD = """
import socket, time
own = socket.socket(type=socket.SOCK_DGRAM)
print("ready")
time.sleep(%s)
for _ in range(80):
    own.sendto(bytes(1184), ("b", 9))
time.sleep(9)
"""
SINK = "import socket, time; own = socket.socket(type=socket.SOCK_DGRAM); own.bind(('', 9)); time.sleep(15)"


def flood_of(kind, at, events, **access):
    """80 packets at once, each of which takes 100 ms at 100 kbit/s."""
    guests = {
        "a": {
            "kind": kind,
            "cpu": "free",
            "start": "0s",
            "access": access,
            "run": ["/usr/bin/python3", "-uc", FLOOD % at],
        },
        "b": {"cpu": "free", "run": ["/usr/bin/python3", "-c", SINK]},
    }
    return {"duration": "20s", "guests": guests, "events": events}


def last_arrival_in(run):
    assert all(row["matches_trace"] == 1 for row in run.trace(format="hops"))
    run.verify()
    return max(row["arrival_ns"] for row in run.trace()) / 1e9


def throttle(guest, at="1s"):
    return {"at": at, "guest": guest, "set": {"access": {"bandwidth": "100kbps"}}, "for": "1s"}


@pytest.mark.parametrize("kind", ["vm", "process"])
@pytest.mark.parametrize("guest", ["a", "b", {"last_printed": "ready", "among": "a"}], ids=["up", "down", "picked"])
def test_a_throttled_access_link_recovers_when_the_event_ends(simclock, kind, guest):
    assert 2 <= last_arrival_in(simclock.run(flood_of(kind, 1.2, [throttle(guest)]))) < 2.11


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_a_new_bandwidth_holds_for_what_is_queued(simclock, kind):
    event = {"at": "1s", "guest": "a", "set": {"access": {"upload": "1Gbps"}}}
    assert 1 <= last_arrival_in(simclock.run(flood_of(kind, 0.2, [event], bandwidth="100kbps"))) < 1.11


def test_a_pick_reaches_what_is_queued_under_any_placement(simclock):
    picked = {"last_printed": "ready", "among": "a"}
    scenario = flood_of("process", 0.2, [throttle("a", "3s"), throttle(picked, "5s")], bandwidth="90kbps")
    plain = simclock.start(scenario)
    simclock.check_crash_changes_nothing(scenario, plain, after=2)
    # Ten packets leave in each event, and the other 60 at 90 kbit/s.
    assert last_arrival_in(plain) == pytest.approx(0.2 + 2 + 60 / 9, abs=0.01)


@pytest.mark.parametrize("kind", ["vm", "process"])
@pytest.mark.parametrize(
    "then, answered_at",
    [({"guest": "b", "set": {"access": {"upload": "9760bps"}}}, 2.1), ({"pause": "b", "for": "1s"}, 3)],
    ids=["set", "pause"],
)
def test_kept_packets_wait_for_all_the_events_of_a_resumes_instant(simclock, kind, then, answered_at):
    guests = {"a": {"run": ["sh", "-c", "sleep 1.5; ping -c1 -W5 b"]}, "b": {"kind": kind, "run": "sleep 5"}}
    events = [{"at": "1s", "pause": "b", "for": "1s"}, {"at": "2s", **then}]
    run = simclock.run({"duration": "20s", "guests": guests, "events": events})
    assert last_arrival_in(run) == pytest.approx(answered_at, abs=0.005)


UNBROKEN_WORK = (
    WORK.split("int main")[0]
    + """
static void* look(void* unused) { return until(1.05), unused; }
int main(int count, char** words) {
  pthread_t thread;
  char* memory = memset(mmap(0, 256 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, 256 << 20);
  if (count > 2) pthread_create(&thread, 0, look, 0);
  until(atof(words[1]));
  munmap(memory, 256 << 20);
  getppid();
  printf("%f %f", now(CLOCK_MONOTONIC) - 100, now(CLOCK_THREAD_CPUTIME_ID));
}"""
)
SLOW = {"at": "1s", "guest": "b", "set": {"cpu": {"speed": 0.001}}, "for": "100ms"}


@pytest.mark.parametrize(
    "arguments, events, later, busier",
    [
        (["1.01"], [SLOW], 0.09, 0.0734),  # The rest went on waking the core.
        (["0.9998"], [SLOW], 0.0999, 0.0999),
        (["0.9998"], [{"at": "1s", "pause": "b", "for": "1s"}], 1, 0),
        (["1.01"], [SLOW, {"at": "1090ms", "pause": "b", "for": "1s"}], 1.08, 0.0634),
        (["1.01", "watched"], [SLOW], 0.09, 0.0814),  # Its timer rings on its own core, so only one has to wake.
    ],
)
def test_the_work_that_nothing_interrupts_follows_events_too(simclock, arguments, events, later, busier):
    guest = {"cpu": {"cores": 2}, "run": [str(compile_c(simclock, UNBROKEN_WORK)), *arguments]}
    run = simclock.run({"duration": "20s", "guests": {"a": guest, "b": guest}, "events": events})
    time, cpu_time = (float(b) - float(a) for a, b in zip(run.stdout("a").split(), run.stdout("b").split()))
    assert time == pytest.approx(later, abs=0.0002)
    assert busier is None or cpu_time == pytest.approx(busier, abs=0.0002)


def test_the_kernels_work_follows_the_speed_and_waits_out_a_pause(simclock):
    program = str(compile_c(simclock, WORK))
    guests = {name: {"run": [program, "0.999"]} for name in ("plain", "slowed", "paused")}
    guests |= {"late": {"run": [program, "1.001"]}, "spinner": {"run": [program]}}
    events = [
        {"at": "1s", "guest": ["slowed", "late"], "set": {"cpu": {"speed": 0.01}}, "for": "100ms"},
        {"at": "1s", "pause": ["paused", "spinner"], "for": "1s"},
        {"at": "1500ms", "signal": "paused", "with": "SIGWINCH"},
    ]
    scenario = {"duration": "20s", "guests": guests, "events": events}
    run = simclock.run(scenario)
    ends = {name: float(run.stdout(name)) for name in guests}
    assert ends["plain"] > 1.005
    assert ends["slowed"] == pytest.approx(ends["plain"] + 0.099, abs=0.001)
    assert ends["late"] == pytest.approx(ends["plain"] + 0.1, abs=0.002)
    assert ends["paused"] == pytest.approx(ends["plain"] + 1, abs=0.001)
    assert ends["spinner"] == pytest.approx(2, abs=0.01)
    simclock.check_crash_changes_nothing(scenario, run, after=1.2)


@pytest.mark.parametrize("crash_lasts, starts", [("4s", [5]), ("2s", [3]), ("1.5s", [3])])
def test_a_kill_that_ends_inside_a_crash_starts_nothing(simclock, crash_lasts, starts):
    events = [{"at": "1s", "crash": "a", "for": crash_lasts}, {"at": "2s", "kill": "a", "for": "1s"}]
    guest = {"run": ["sh", "-c", "echo up; sleep 99"], "expect": "running"}
    run = simclock.run({"duration": "9s", "guests": {"a": guest}, "events": events})
    assert run.stdout("a") == "up\nup\n"
    assert [event["at_ns"] / 1e9 for event in run.summary["events"] if event["text"] == "Started a"] == starts
    run.verify()
    summary = run.dir / "summary.json"
    summary.write_text(summary.read_text().replace("Powered on a, whose programs a crash keeps down", "Started a"))
    run.verify()  # As 0.17.0 wrote it.
