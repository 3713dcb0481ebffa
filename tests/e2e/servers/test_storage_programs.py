"""PostgreSQL and etcd, from Debian's packages. The examples' clients check the answers and fail the run if need be."""

import re

import pytest

from support.harness import ROOT

EXAMPLES = ROOT / "examples"


def check_replica(run):
    assert "number of transactions actually processed: 2000/2000" in run.stdout("client")
    books = dict(re.findall(r"^(primary|replica): (2000\|.*)$", run.stdout("client"), re.M))
    assert books["primary"] == books["replica"]
    assert "started streaming WAL" in run.stderr("replica")


def check_etcd(run):
    readers = ["member1", "member2", "member0", "member1", "member2"]
    assert run.stdout("client").splitlines() == ["member0 took 10 keys", *(f"{name} has 10 keys" for name in readers)]
    assert all(re.search("restarting (local )?member", run.stderr(f"member{index}")) for index in range(3))


@pytest.mark.parametrize(
    "example, check", [("postgresql/replica.yaml", check_replica), ("etcd/cluster.yaml", check_etcd)]
)
def test_one_result_on_one_host_and_on_four_of_which_one_crashes(simclock, example, check):
    plain = simclock.run(EXAMPLES / example)
    check(plain)
    assert plain.warnings == []

    simclock.check_crash_changes_nothing(EXAMPLES / example, plain)


def confirmed_and_kept(run):
    return map(int, re.fullmatch(r"confirmed (\d+), kept (\d+)\n", run.stdout("client")).groups())


def test_postgresql_keeps_every_commit_through_a_power_loss(simclock):
    run = simclock.run(EXAMPLES / "postgresql/power-loss.yaml")
    confirmed, kept = confirmed_and_kept(run)
    assert 100 < confirmed == kept < 10_000
    assert "automatic recovery in progress" in run.stderr("primary")


def test_postgresql_loses_commits_that_it_does_not_sync(simclock):
    unsafe = "guests.primary.env.OPTIONS=--synchronous_commit=off"
    confirmed, kept = confirmed_and_kept(simclock.run(EXAMPLES / "postgresql/power-loss.yaml", set=unsafe, status=1))
    assert 0 < kept < confirmed
