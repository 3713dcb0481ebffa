"""A guest's cores and their speed, as its programs and its clients see them."""

import re

import pytest

TIMED_HASH = "TIMEFORMAT=%R; time head -c 100M /dev/zero | md5sum"
FLOOD = """
import socket, time
out, end = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.monotonic() + 0.15
target = (socket.gethostbyname("flooded"), 9)
while time.monotonic() < end:
    out.sendto(b"x", target)
"""
UNDER_FLOOD = """
import socket, time
unread = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
unread.bind(("", 9))
unread.recv(1)
start, used = time.monotonic(), time.process_time()
while time.monotonic() < start + 0.1:
    pass
print((time.process_time() - used) / (time.monotonic() - start))
"""
REDIS = {"run": "redis-server --save '' --protected-mode no", "expect": "running"}


def python(code, start="0s", **guest):
    return {"run": [{"command": ["/usr/bin/python3", "-c", code], "start": start}], **guest}


@pytest.mark.parametrize("cores", [1, 2])
def test_speed_divides_the_time_that_computing_takes(simclock, cores):
    speeds = {"usual": 1, "fast": 2, "slow": 0.25}
    guests = {
        name: {"run": [{"command": ["bash", "-c", TIMED_HASH]}], "cpu": {"speed": speed, "cores": cores}}
        for name, speed in speeds.items()
    }
    run = simclock.run({"duration": "10s", "guests": guests})
    usual = float(run.stderr("usual"))
    assert usual > 0.05
    assert [float(run.stderr(name)) * speed for name, speed in speeds.items()] == pytest.approx([usual] * 3, rel=0.03)


def test_a_threaded_server_serves_more_on_more_cores_and_repeats(simclock):
    def scenario(cores):
        server = {"run": f"memcached -t {cores}", "cpu": {"cores": cores, "speed": 0.1}, "expect": "running"}
        client = {"run": "memcaslap -s server:11211 -T 2 -c 32 -t 1s", "cpu": "free", "start": "1s"}
        return {"duration": "10s", "guests": {"server": server, "client": client}}

    one, four = simclock.start(scenario(1)), simclock.start(scenario(4))
    simclock.check_crash_changes_nothing(scenario(4), four)
    slow, fast = (int(re.findall(r"TPS: (\d+)", run.wait().stdout("client"))[-1]) for run in (one, four))
    assert 3 * slow < fast < 4.5 * slow


def test_a_flood_of_packets_leaves_threads_half_the_core(simclock):
    guests = {"flooded": python(UNDER_FLOOD, cpu="modelled"), "flooder": python(FLOOD, "500ms", cpu="free")}
    run = simclock.run({"duration": "5s", "guests": guests})
    assert 0.4 < float(run.stdout("flooded")) < 0.6


def test_free_computing_says_what_load_it_hid_in_a_busy_server(simclock):
    client = {"run": "redis-benchmark -h server -t get -n 100000 -q", "start": "100ms", "cpu": "free"}
    run = simclock.run({"duration": "5s", "guests": {"server": {**REDIS, "cpu": "free"}, "client": client}})
    assert any(re.match(r".*server.*hid real load: about [0-9.]+ s of", text) for text in run.summary["warnings"])
