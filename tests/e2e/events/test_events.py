"""Events that follow the run, signals, and changes of one guest's settings."""

import json

import pytest
from pytest import approx

from support.eventful import KINDS, SECOND, happened, python
from support.small_programs import c_source, compile_c

ETCD = (
    "etcd --name {{name}} --listen-peer-urls http://{{ip}}:2380 --initial-advertise-peer-urls http://{{name}}:2380"
    " --initial-cluster db0=http://db0:2380,db1=http://db1:2380,db2=http://db2:2380"
)


def test_one_line_kills_etcds_leader_again_and_again(simclock):
    leader = {"last_printed": "became leader at term", "among": "db"}
    scenario = {
        "duration": "23s",
        "guests": {"db": {"count": 3, "run": ETCD, "start": "0s..100ms", "expect": "running", "cpu": "free"}},
        "events": [{"at": "4s", "every": "5s", "count": 4, "kill": leader, "for": "3s"}],
    }
    run = simclock.run(scenario)
    lines = [line.split() for line in simclock("logs", run.dir).stdout.splitlines() if "became leader at" in line]
    kills = happened(run, "kill")
    assert kills == [(at, [words[1] for words in lines if float(words[0]) < at][-1]) for at in (4, 9, 14, 19)]
    assert all(one[1] != next_one[1] for one, next_one in zip(kills, kills[1:]))
    assert happened(run, "start") == [(at + 3, guest) for at, guest in kills]
    assert any(row["fate"] == "guest_off" for row in run.trace())
    assert simclock.run(scenario, hosts=3).digest == run.digest
    simclock("report", run.dir)
    assert f"Killed {kills[0][1]}" in (run.dir / "report.html").read_text()


# Each prints in its turn, in two writes, and all the while sends to the others.
TAKING_TURNS = """
    me = int(socket.gethostname()[1:])
    out = socket.socket(type=socket.SOCK_DGRAM)
    out.bind(("", 9))
    peers = [socket.gethostbyname(f"n{n}") for n in range(3) if n != me]
    for tick in range(int((time.monotonic() - 100) * 100) + 2, 10**6):
        if 100 + tick / 100 - time.monotonic() > 0.001:
            until(tick / 100)
        for peer in peers:
            out.sendto(bytes(1000), (peer, 9))
        if tick % 50 == 39 and tick // 50 % 3 == me:
            os.write(2, b"my tu")
            os.write(2, b"rn\\n")
"""


@pytest.mark.parametrize("kind, window", [("process", "0"), ("process", "3ms"), ("vm", "0")])
def test_every_action_follows_a_pick_on_any_hosts_and_across_a_crash(simclock, kind, window):
    pick = {"last_printed": "^my turn$", "among": "n"}
    links = [{"count": 2, "between": ["r{{index}}", "r{{index + 1}}"], "latency": "120ms"}]
    access = {"latency": "30ms", "bandwidth": "2Mbps"}
    nodes = python(TAKING_TURNS, kind, count=3, at="r{{index}}", access=access, expect="running", cpu="free")
    scenario = {
        "duration": "43s",
        "window": window,
        "network": {"routers": {"r": {"count": 3}}, "links": links},
        "guests": {"n": nodes},
        "events": [
            {"at": "300ms", "kill": pick},
            {"at": "1s", "pause": pick, "for": "200ms"},
            {"at": "1.1s", "kill": pick, "for": "300ms"},
            {"at": "1.48s", "signal": pick, "with": "SIGCONT"},  # The next line is too late for it.
            {"at": "1.5s", "partition": [pick, "n"], "for": "200ms"},
            {"at": "2s", "guest": pick, "set": {"access": {"loss": "100%", "latency": "1ms"}}, "for": "200ms"},
            {"at": "3s", "every": "1s", "count": 40, "pause": pick, "for": "100ms"},
        ],
    }
    run = simclock.run(scenario)
    assert happened(run, "nobody") == [(0.3,)] and "did nothing" in run.warnings[0]
    assert happened(run, "kill") == [(1.1, "n1")]
    assert happened(run, "signal") == [(1.48, "n1")]
    assert happened(run, "partition") == [(1.5, "n2", "n0", "n1")]
    assert happened(run, "set") == [(2, "n0")]
    assert happened(run, "pause") == [(1, "n1")] + [(at, f"n{(2 * at - 1) % 3}") for at in range(3, 43)]
    for row in run.trace():
        sent, ends = int(row["sent_ns"]) / SECOND, {row["src"], row["dst"]}
        assert (row["fate"] == "partition") == (1.5 <= sent < 1.7 and "n2" in ends)
        assert row["fate"] != "loss" or "n0" in ends
        assert row["fate"] == "loss" or not (row["src"] == "n0" and 2 <= sent < 2.2)
    spread = simclock.run(scenario, hosts=3)
    assert (spread.digest, spread.summary["events"]) == (run.digest, run.summary["events"])
    simclock.check_crash_changes_nothing(scenario, run)


@pytest.mark.parametrize("kind", KINDS)
def test_a_signal_reaches_the_guests_programs_and_may_end_them(simclock, kind):
    script = "import signal; signal.signal(signal.SIGHUP, lambda *_: print(time.monotonic() - 100)); time.sleep(99)"
    events = [
        {"at": "1s", "signal": "a", "with": "SIGHUP"},
        {"at": "2s", "pause": "a", "for": "1s"},
        {"at": "2.5s", "signal": "a", "with": "HUP"},
        {"at": "4s", "signal": "a", "with": "SIGKILL"},
        {"at": "5s", "signal": "a", "with": "SIGHUP"},
    ]
    run = simclock.run({"duration": "6s", "guests": {"a": python(script, kind, expect="running")}, "events": events})
    assert list(map(float, run.stdout("a").split())) == approx([1, 3], abs=0.005)
    assert run.summary["events"][0]["text"] == "Sent SIGHUP to a"


def seconds_apart(simclock, guest, *changes):
    """What the guest prints under these changes, each of which holds for the second half of a second."""
    events = [{"at": f"{at}.5s", "guest": "a", "set": change, "for": "1s"} for at, change in zip((1, 3, 5), changes)]
    run = simclock.run(
        {"duration": "20s", "guests": {"a": guest, "b": {"run": "sleep 99", "expect": "running"}}, "events": events}
    )
    return [json.loads(line) for line in run.stdout("a").splitlines()]


DISK_USER = """
    import mmap
    page = mmap.mmap(-1, 4096)
    def attempt(action, *arguments):
        start = time.monotonic()
        try:
            action(*arguments)
        except OSError as error:
            return errno.errorcode[error.errno]
        return "slow" if time.monotonic() - start > 0.04 else "ok"
    fd = os.open("data", os.O_RDWR | os.O_CREAT)
    os.write(fd, bytes(8192))
    os.fsync(fd)
    direct = os.open("data", os.O_RDWR | os.O_DIRECT)
    for at in range(1, 6):
        until(at)
        os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
        print(json.dumps([attempt(os.pread, fd, 10, 0), attempt(os.preadv, direct, [page], 0),
                          attempt(os.pwrite, fd, page, 4096), attempt(os.fdatasync, fd)]))
"""


@pytest.mark.parametrize("kind", KINDS)
def test_a_disk_is_slow_then_fails_and_recovers(simclock, kind):
    seen = seconds_apart(simclock, python(DISK_USER, kind), {"disk": {"latency": "50ms"}}, {"disk": {"errors": "100%"}})
    assert seen[:4] == [["ok"] * 4, ["slow", "slow", "ok", "slow"], ["ok"] * 4, ["EIO", "EIO", "ok", "EIO"]]
    assert seen[4][:2] == ["ok", "ok"]


def test_a_sync_that_failed_saves_nothing(simclock):
    script = "cat data; echo old > data; sync data; sleep 2; echo new > data; sync data || echo failed; sleep 99"
    events = [
        {"at": "1s", "guest": "a", "set": {"disk": {"errors": 1}}, "for": "2s"},
        {"at": "4s", "kill": "a", "for": "1s"},
    ]
    run = simclock.run(
        {"duration": "6s", "guests": {"a": {"run": ["sh", "-c", script], "expect": "any"}}, "events": events}
    )
    assert run.stdout("a").split() == ["failed", "old"]


def test_a_disk_fills_for_a_while(simclock):
    script = "for n in 1 2 3; do sleep 1; head -c 2M /dev/zero >> data && echo true || echo false; done"
    assert seconds_apart(simclock, {"run": ["sh", "-c", script]}, {"disk": {"size": "1MiB"}}) == [True, False, True]


def test_a_cpu_is_slow_for_a_while(simclock):
    script = """
        for at in range(1, 4):
            until(at)
            sum(range(200_000))
            print(time.monotonic() - 100 - at)
    """
    before, during, after = seconds_apart(simclock, python(script), {"cpu": {"speed": 0.1}})
    assert (during, after) == approx((10 * before, before), rel=0.25)


@pytest.mark.parametrize("kind", KINDS)
def test_an_access_link_changes_in_both_directions(simclock, kind):
    script = """for n in 1 2 3 4 5 6 7; do sleep 1 & ping -c1 -W0.5 -s1000 b | grep -oP 'time=\\K[0-9.]+' || echo null; wait; done"""
    guest = python("", kind, access={"latency": "5ms"}) | {"run": ["sh", "-c", "sleep 1;" + script], "user": "root"}
    changes = [{"latency": "1ms"}, {"upload": "1Mbps"}, {"down": True}]
    times = seconds_apart(simclock, guest, *({"access": change} for change in changes))
    assert times == [time and approx(time, abs=0.3) for time in [10, 2, 10, 18.5, 10, None, 10]]


WAITERS = """
    import ctypes, threading
    libc, Pair = ctypes.CDLL(None), ctypes.c_long * 2
    target = int(time.time()) + 3000
    def semaphore():
        held = (ctypes.c_char * 32)()
        libc.sem_timedwait(held, Pair(target, 0))
    def timer(flags, seconds):
        fd = libc.timerfd_create(time.CLOCK_REALTIME, 0)
        libc.timerfd_settime(fd, flags, (ctypes.c_long * 4)(0, 0, seconds, 0), None)
        libc.read(fd, Pair(), 8)
    waits = {
        "sleep until": lambda: libc.clock_nanosleep(time.CLOCK_REALTIME, 1, Pair(target, 0), None),
        "semaphore": semaphore,
        "timer at": lambda: timer(1, target),
        "cancelled": lambda: timer(3, target + 9000),
        "sleep for": lambda: libc.clock_nanosleep(time.CLOCK_REALTIME, 0, Pair(3, 0), None),
        "timer in": lambda: timer(0, 3),
    }
    ended = {}
    def wait(name):
        waits[name]()
        ended[name] = int(time.monotonic() - 100)
    threads = [threading.Thread(target=wait, args=[name]) for name in waits]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    print(json.dumps([ended, int(time.time() - target)]))
"""


@pytest.mark.parametrize("kind", KINDS)
def test_a_clock_step_ends_the_waits_for_a_date_and_no_others(simclock, kind):
    events = [{"at": "1.5s", "guest": "a", "set": {"clock": {"offset": "1h"}}}]
    run = simclock.run({"duration": "20s", "guests": {"a": python(WAITERS, kind)}, "events": events})
    for_a_date = dict.fromkeys(["sleep until", "semaphore", "timer at", "cancelled"], 1)
    assert json.loads(run.stdout("a")) == [for_a_date | {"sleep for": 3, "timer in": 3}, 603]


def test_a_change_of_drift_bends_the_clocks_and_the_waits_with_them(simclock):
    script = "import select; until(1); select.select([], [], [], 4); print(time.monotonic() - 100)"
    events = [{"at": "2s", "guest": "a", "set": {"clock": {"drift": "-10%"}}, "for": "2s"}]
    run = simclock.run({"duration": "20s", "guests": {"a": python(script)}, "events": events})
    true_time, *_, own_time = simclock("logs", run.dir).stdout.split()
    assert (float(true_time), float(own_time)) == approx((5.2, 5), abs=0.005)


def test_a_change_of_drift_leaves_the_disk_and_the_link_their_times(simclock):
    written = "import mmap; fd = os.open('file', os.O_RDWR | os.O_CREAT); os.write(fd, bytes(4096)); "
    cold = written + "os.fsync(fd); os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED); until(0.5); "
    send = "s = socket.socket(type=socket.SOCK_DGRAM); [s.sendto(bytes(1400), ('sync', 9)) for _ in range(3)]"
    guests = {
        "sync": python(written + "os.fsync(fd); print()", disk={"fsync": "10s"}),
        "read": python(cold + "os.pread(fd, 1, 0); print()"),
        "map": python(cold + "mmap.mmap(fd, 0)[0]; print()"),
        "send": python(send + "; print()", access={"bandwidth": "1Kbps", "queue": "1 packets"}),
    }

    def times_printed(drift):
        events = [
            {"at": "400ms", "guest": ["read", "map"], "set": {"disk": {"latency": "10s"}}},
            {"at": "1s", "guest": list(guests), "set": {"clock": {"drift": drift}}},
        ]
        run = simclock.run({"duration": "60s", "guests": guests, "events": events})
        return {name: float(simclock("logs", run.dir, name).stdout.split()[0]) for name in guests}

    steady = times_printed("0ppm")
    assert min(steady.values()) > 5
    assert times_printed("-10%") == approx(steady, abs=0.001)


@pytest.mark.parametrize("at_first, later", [("10%", "10%"), ("-10%", "-10%"), ("0ppm", "-10%"), ("-10%", "10%")])
def test_tcps_timers_follow_the_guests_drift(simclock, at_first, later):
    """Each connection fails after a known span of the guest's time. The drift changes during all of them."""
    script = """
        from socket import IPPROTO_TCP, SO_KEEPALIVE, SOL_SOCKET, TCP_KEEPCNT, TCP_KEEPIDLE, TCP_KEEPINTVL
        until(0.5)
        opened = time.monotonic()
        idle, opening = socket.create_connection(("b", 7)), socket.socket()
        for name, value in (TCP_KEEPIDLE, 20), (TCP_KEEPINTVL, 1), (TCP_KEEPCNT, 2):
            idle.setsockopt(IPPROTO_TCP, name, value)
        idle.setsockopt(SOL_SOCKET, SO_KEEPALIVE, 1)
        opening.setsockopt(IPPROTO_TCP, socket.TCP_SYNCNT, 2)
        until(1.5)
        began = time.monotonic()
        assert opening.connect_ex(("b", 7)) == errno.ETIMEDOUT
        print(time.monotonic() - began)
        try:
            idle.recv(1)
        except TimeoutError:
            print(time.monotonic() - opened)
    """
    guests = {
        "a": python(script, clock={"drift": at_first}),
        "b": python("server = socket.create_server(('', 7)); until(9)"),
    }
    events = [{"at": "1s", "kill": "b"}, {"at": "3s", "guest": "a", "set": {"clock": {"drift": later}}}]
    run = simclock.run({"duration": "40s", "guests": guests, "events": events})
    assert [float(span) for span in run.stdout("a").split()] == approx([7, 22], abs=0.005)


@pytest.mark.parametrize("cpu", [{"model": "free"}, {"cores": 1}, {"cores": 4}], ids=["free", "one core", "four"])
def test_a_signal_that_came_in_a_pause_is_taken_before_the_next_call(simclock, cpu):
    source = c_source("events/signal_came_pause_taken_before.c")
    program = compile_c(simclock, source, "-w")
    guests = {
        "stopped": {"run": program},
        "threads": {"run": [program, "threads"]},
        "handled": {"run": program},
        "ended": {"run": program, "stop": "10ms", "stop_signal": "SIGHUP"},
    }
    events = [
        {"at": "5ms", "pause": list(guests), "for": "10ms"},
        {"at": "10ms", "signal": ["stopped", "threads"], "with": "SIGSTOP"},
        {"at": "10ms", "signal": "handled", "with": "SIGHUP"},
        {"at": "20ms", "signal": ["stopped", "threads"], "with": "SIGCONT"},
    ]
    guests = {name: {**guest, "cpu": cpu, "expect": "any"} for name, guest in guests.items()}
    run = simclock.run({"duration": "22ms", "end_early": False, "guests": guests, "events": events})
    lines = [(float(words[0]), words[1]) for words in map(str.split, simclock("logs", run.dir).stdout.splitlines())]
    assert {name for at, name in lines if at < 0.005} == set(guests)
    assert {name for at, name in lines if 0.005 < at < 0.02} == set()
    assert {name for at, name in lines if at >= 0.02} == {"stopped", "threads"}


@pytest.mark.parametrize("cpu", ["free", "modelled"])
def test_a_timer_that_came_due_in_a_pause_signals_before_the_next_call(simclock, cpu):
    source = c_source("events/timer_came_due_pause_signals.c")
    guests = {"a": {"run": compile_c(simclock, source, "-w"), "cpu": cpu}}
    run = simclock.run({"duration": "1s", "guests": guests, "events": [{"at": "5ms", "pause": "a", "for": "20ms"}]})
    assert 0.004 < float(simclock("logs", run.dir).stdout.splitlines()[-1].split()[0]) <= 0.005
