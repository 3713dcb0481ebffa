"""Debian's network programs, as the examples run them. Each gives its right answers, also through a host crash."""

import re

from support.harness import ROOT


def run_example(simclock, path, **options):
    scenario = ROOT / "examples" / path
    run = simclock.run(scenario, **options)
    assert run.warnings == []
    assert simclock.run(scenario, cores=1, **options).digest == run.digest
    simclock.check_crash_changes_nothing(scenario, run, **options)
    return run


def ballast(period):
    """Settings for a guest that keeps forking, so that a quick run lasts long enough for a host to crash in it."""
    loop = f"[sh, -c, 'while sleep {period}; do :; done']"
    # It is far from the others, or the hosts would have to keep in close step for its sake.
    return [f"guests.ballast={{run: {loop}, expect: running, at: west, access: {{latency: 50ms}}}}"]


def test_ping_reads_the_round_trip_and_the_outage(simclock):
    said = run_example(simclock, "ping/ping.yaml", set=ballast(0.01)).stdout("near")
    replies = re.findall(r"^(\d+) bytes from far .* icmp_seq=(\d+) .* time=([\d.]+) ms", said, re.M)
    assert [(int(size), int(number)) for size, number, _ in replies] == [
        *((64, number) for number in (1, 2, 3, 6, 7, 8)),
        (20008, 1),
    ]
    assert all(40.0 <= float(time) <= 40.1 for *_, time in replies)


def test_iperf3_fills_the_bottleneck(simclock):
    said = run_example(simclock, "iperf3/bottleneck.yaml", set=ballast(0.02)).stdout("client")

    def received_mbps(title):
        return float(re.findall(rf"^{title}: .* ([\d.]+) Mbits/sec .*receiver$", said, re.M)[-1])

    # 1,448 bytes of payload take 1,538 bytes of link time with TCP, and 1,514 with UDP.
    assert 90 <= received_mbps("up") <= 94.2
    assert 90 <= received_mbps("down") <= 94.2
    assert 94 <= received_mbps("udp") <= 95.7
    assert 50 <= int(re.search(r"\((\d+)%\) +receiver", said)[1]) <= 54


def test_nginx_reloads_under_load_and_stops(simclock):
    run = run_example(simclock, "nginx/nginx.yaml")
    for client in range(4):
        fetches = [line.split() for line in run.stdout(f"client{client}").splitlines()]
        assert [fetch[:2] for fetch in fetches] == [["http", "HTTP/1.1"], ["https", "HTTP/2"]] * 4
        assert (fetches[0][2], fetches[-1][2]) == ("first", "second")
    assert len((run.files("web") / "access.log").read_text().splitlines()) == 4 * 9
    assert len(re.findall(r"worker process \d+ exited with code 0", run.stderr("web"))) == 8


def test_memcached_speaks_its_protocol_and_expires_on_time(simclock):
    run = run_example(simclock, "memcached/memcached.yaml", set=ballast(0.1))
    assert run.stdout("client").splitlines()[-5:] == [
        "All tests passed",
        "after 55 s: lasting is kept",
        "after 55 s: fleeting is kept",
        "after 65 s: lasting is kept",
        "after 65 s: fleeting is gone",
    ]


def test_redis_cluster_fails_over(simclock):
    said = run_example(simclock, "redis-cluster/failover.yaml").stdout("client")
    assert "All 16384 slots covered" in said
    assert "stored 1000 keys" in said
    # A node is pinged every half timeout, and has failed when a ping is a whole timeout old.
    assert 15 <= int(re.search(r"failed over in (\d+) s", said)[1]) <= 24
    assert said.splitlines()[-2:] == ["read 1000 keys through node1, a master", "read 1000 keys through node0, a slave"]


def test_zookeeper_survives_its_leader(simclock):
    assert run_example(simclock, "zookeeper/ensemble.yaml").stdout("client").splitlines() == [
        "server0 create /before one: Created /before",
        "server0: follower",
        "server1: follower",
        "server2: leader",
        "server1 create /after two: Created /after",
        "server2 get /before: one",
        "server2 get /after: two",
        "server0: follower",
        "server1: leader",
        "server2: follower",
    ]


def test_nginx_starts_as_debian_ships_it(simclock):
    fetch = "curl -s -o /dev/null -w '%{remote_ip} %{http_code}\\n'"
    server = f"service nginx start >&2; {fetch} 'http://[::1]/'; sleep infinity"
    guests = {
        "web": {"run": [{"command": ["sh", "-c", server]}], "user": "root", "expect": "running"},
        "client": {"run": [{"command": ["sh", "-c", f"{fetch} web"], "start": "1s"}]},
    }
    run = simclock.run({"duration": "10s", "guests": guests})
    assert run.warnings == []
    assert (run.stdout("web"), run.stdout("client")) == ("::1 200\n", "10.0.0.1 200\n")
