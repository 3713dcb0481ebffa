"""The reference experiments, in small."""

import re

from support.harness import ROOT

CORVID = ROOT / "examples/corvid"


def figures(text):
    return {name: float(value) for name, value in re.findall(r"([\w.]+)=([\d.]+)", text)}


def test_every_key_is_loaded_and_every_reply_is_right(simclock):
    run = simclock.run(CORVID / "small.yaml", hosts=2)
    clients = [figures(run.stdout(f"client{number}").splitlines()[0]) for number in range(18)]
    assert sum(client["loaded"] for client in clients) == 10_000
    assert sum(client["connections"] for client in clients) == 18 * 15
    assert 17_300 < sum(client["requests"] for client in clients) < 18_700
    assert run.summary["tcp"]["timeouts"] == 0
    run.verify()


def test_a_client_fails_the_run_on_a_missing_or_wrong_value(simclock):
    key = "key:0000000000"
    for command, complaint in [(f"del {key}", "missing value"), (f"setrange {key} 200 ?", "wrong reply")]:
        vandal = f"{{count: 9, at: site0, start: 1500ms, run: 'redis-cli -h primary{{{{index}}}} {command}'}}"
        readers = "guests.client.run=bin/corvid-client --client {{index}} --clients 18 --groups 9 --keys 99 --writes 0"
        run = simclock.run(CORVID / "small.yaml", set=[f"guests.vandal={vandal}", readers], status=1)
        assert any(complaint in run.stderr(f"client{number}") for number in range(18))


SMALL_STORE = ["vars.groups=2", "vars.megabytes=1", "vars.start=4", "vars.seconds=2"]


def test_the_store_answers_every_read_and_write(simclock):
    run = simclock.run(CORVID / "store.yaml", set=SMALL_STORE)
    for client in range(6):
        requests = re.search(
            r"connections=2 requests=(\d+) errors=0\nget count=.*\nput ", run.stdout(f"client{client}")
        )
        assert 150 < int(requests[1]) < 250


def test_the_stores_clients_notice_a_wrong_value(simclock):
    vandal = "{at: site0, start: 3900ms, run: etcdctl --endpoints member0:2379 put 0 vandalised-beyond-repair}"
    # A client's write would mend the value, perhaps before any had read it.
    flags = "--groups {{groups}} --megabytes {{megabytes}} --start {{start}} --seconds {{seconds}} --writes 0"
    readers = "guests.client.run=bin/corvid-store-client --client {{index}} " + flags
    run = simclock.run(CORVID / "store.yaml", set=[*SMALL_STORE, f"guests.vandal={vandal}", readers], status=1)
    assert any("a wrong or stale answer for key 0" in run.stderr(f"client{client}") for client in range(6))


def test_the_mesh_fails_over_after_redis_own_timeout_and_keeps_every_key(simclock):
    metrics = simclock.run(CORVID / "mesh.yaml", set="vars.nodes=12").summary["metrics"]
    assert metrics["keys_checked"] == 16384
    assert 15 < metrics["unserved_s"] < 90


def test_the_meshs_watcher_notices_a_missing_key(simclock):
    vandal = "guests.vandal={start: 40s, run: redis-cli -h doomed0 flushall}"
    run = simclock.run(CORVID / "mesh.yaml", set=["vars.nodes=8", vandal], status=1)
    assert "replica0 answered GET" in run.stderr("watcher")


def test_etcd_has_no_election_or_expiry_of_its_own(simclock):
    run = simclock.run(CORVID / "etcd.yaml", set=["vars.groups=2", "vars.seconds=20"], cores=1)
    for holder in range(6):
        assert run.stdout(f"holder{holder}").endswith("failed_renewals=0 elections=0 expiries=0\n")


def test_a_cut_off_etcd_leader_is_replaced_and_its_lease_expires_on_time(simclock):
    run = simclock.run(CORVID / "etcd-partition.yaml", set=["vars.groups=2", "vars.seconds=25"])

    def times(pattern, guests=("member1", "member2", "holder1")):
        lines = simclock("logs", run.dir, *guests, "--from", "20s").stdout.splitlines()
        return [float(line.split()[0]) for line in lines if re.search(pattern, line)]

    # A follower waits 10 to 19 ticks of 100 ms, counted from the last heartbeat, which was up to a tick before the cut.
    # Votes may split. Each later round then waits as long again, from the member's last change of role.
    for member, other in ("member1", "member2"), ("member2", "member1"):
        answers = times("(cast|ignored|rejected) (a )?MsgVote ", [other])
        changes = times("became (follower|candidate)", [member])
        for stood in times("became candidate", [member]):
            since = max((change for change in changes if change < stood), default=None)
            assert 20.8 <= stood <= 21.95 if since is None else 0.89 <= stood - since <= 1.95
            # Only the other's refusal may cost a round, and never a request that was lost or late.
            assert any(0 < answer - stood < 0.01 for answer in answers)
    (elected,) = times("became leader")
    assert 0 < elected - max(times("became candidate")) < 0.02
    (granted,) = times("cast MsgVote ")  # So no vote was lost on its way back.
    assert 0 < elected - granted < 0.01
    # The leader looks for expired leases every 500 ms, and the holder looks as often as its --every says.
    (expired,) = times("expired, holder 0")
    assert 6 <= expired - elected <= 6.5 + 1.05
    assert run.stdout("holder3").endswith("elections=0 expiries=0\n")
