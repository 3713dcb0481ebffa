"""Results folders that earlier releases wrote still open whole.

Each folder of `tests/samples` has the results of its scenario as one release saved them: `format-1` is from 0.1.0,
`format-1-agents-2` from 0.2.0 and `format-1-agents-3` from 0.3.0, as is the one that names 0.3.0's commit, from a clean
build of it. `format-1-agents-4` is from 0.4.0, `format-1-agents-4-parity` from 0.5.0, `format-1-agents-4-segments-4`
from 0.6.0, `format-1-agents-5` from 0.7.0, `format-1-agents-6` from 0.8.0, `format-1-agents-6-segments-7` from 0.9.0,
`format-1-agents-7` from 0.10.0, `format-1-agents-8` from 0.11.0, `format-1-agents-9` from 0.12.0,
`format-1-agents-9-halts` from 0.13.0, `format-1-agents-10` from 0.14.0, `format-1-agents-11` from 0.15.0,
`format-1-agents-12` from 0.16.0 and `format-1-agents-12-children` from 0.17.0. save_sample.py makes the next one.
`full` has `trace: full`, and `recovered` has headers only and a host crash.
`expected` is what that release printed from them. `uncollected` has runs as the hosts' disks held them, without the
guests' checkpoints, and `stopped` has a detached one. `passed`, `failed` and `study` are of `judged.yaml`, and `silent`
of `silent.yaml`. `left` has a file that stayed on the hosts. Never write them again.
"""

import csv
import json
import shutil

import pytest

from support.harness import wait_for
from support.releases import (
    OF_0_14_0,
    OF_0_15_0,
    OF_0_16_0,
    OF_0_17_0,
    RELEASED,
    WITH_VERDICTS,
    as_before_0_4_0,
    without_votes,
)


@pytest.fixture(params=sorted(folder.name for folder in RELEASED.iterdir()))
def release(request, tmp_path):
    folder = shutil.copytree(RELEASED / request.param, tmp_path / request.param)
    for manifest in folder.glob("*/records/manifest.json"):
        assert str(json.loads(manifest.read_text())["format"]) == request.param.split("-")[1]
    return folder


@pytest.mark.parametrize("run, checks", [("full", 8), ("recovered", 7)])
def test_the_audit_passes_with_the_digest_of_the_time(simclock, release, run, checks):
    said = simclock("verify", release / run).stdout
    assert sum(line.startswith("ok") for line in said.splitlines()) >= checks
    assert json.loads((release / run / "summary.json").read_text())["digest"] in said


@pytest.mark.parametrize(
    "run, words, expected",
    [
        ("full", "logs", "logs.txt"),
        ("full", "trace", "trace.csv"),
        ("full", "trace --format pcap", "trace.pcap"),
        ("full", "trace --format grants", "trace.grants"),
        ("full", "trace --format links", "trace.links"),
        ("recovered", "logs", "logs.txt"),
        ("recovered", "trace", "trace.csv"),
        ("recovered", "trace --format pcap", "headers.pcap"),
    ],
)
def test_exports_are_as_they_were(simclock, release, run, words, expected):
    output = simclock.fresh_path("export")
    with output.open("wb") as out:
        assert simclock.spawn([*words.split(), release / run], stdout=out).wait() == 0
    exported, printed = output.read_bytes(), (release / "expected" / expected).read_bytes()
    if words == "trace" and printed.partition(b"\n")[0].endswith(b",fate"):  # It has since gained two columns.
        exported = b"".join(row.rsplit(b",", 2)[0] + b"\n" for row in exported.splitlines())
    assert exported == printed


def test_the_report_has_the_runs_figures(simclock, release):
    run = release / "recovered"
    summary = json.loads((run / "summary.json").read_text())
    simclock("report", run)
    page = (run / "report.html").read_text()
    assert summary["digest"] in page and "6 packets transmitted" in page
    links = list(csv.DictReader((run / "links.csv").open()))
    guests = {folder.name for folder in (run / "guests").iterdir()}
    assert sum(int(link["packets"]) for link in links if link["to"] in guests) == summary["packets"]["delivered"]


def test_diff_compares_them_with_each_other_and_with_a_new_run(simclock, release):
    assert "the same" in simclock("diff", release / "full", release / "recovered").stdout
    slower = simclock.run(
        release / "scenario.yaml", status=None, set=["network.links.0.latency=6ms", "guests.worker.run=true"]
    )
    assert "in a packet" in simclock("diff", release / "full", slower.dir, status=1).stdout


@pytest.mark.parametrize("run", ["ended", "interrupted"])
def test_what_was_left_on_the_hosts_can_be_collected(simclock, release, run):
    folder = release / "uncollected" / run
    before = json.loads((folder / "summary.json").read_text())
    simclock("collect", folder)
    assert json.loads((folder / "summary.json").read_text())["packets"] == before["packets"]
    assert before["digest"] in simclock("verify", folder).stdout


@pytest.mark.parametrize("run", ["ended", "interrupted"])
def test_their_logs_outlive_every_vote(simclock, release, run):
    sound = shutil.copytree(release / "uncollected" / run, release / "sound")
    folder = without_votes(release / "uncollected" / run)
    for each in (sound, folder, folder):
        simclock("collect", each)
    summaries = [json.loads((each / "summary.json").read_text()) for each in (sound, folder)]
    for key in ["status", "ended", "digest", "saved_until_ns", "tcp", "packets"]:
        assert summaries[0][key] == summaries[1][key], key
    assert simclock("logs", folder).stdout == simclock("logs", sound).stdout
    assert summaries[0]["digest"] in simclock("verify", folder).stdout


def test_logs_without_votes_must_give_the_summarys_digest(simclock, tmp_path):
    folder = without_votes(shutil.copytree(RELEASED / "format-1-agents-3/uncollected/ended", tmp_path / "ended"))
    summary = json.loads((folder / "summary.json").read_text())
    (folder / "summary.json").write_text(json.dumps(summary | {"digest": "0" * 32}))
    for _ in range(2):
        assert "do not give its summary's digest" in simclock("collect", folder, status=1).stderr


@pytest.mark.parametrize("run", ["ended", "interrupted"])
@pytest.mark.parametrize("old", ["format-1", "format-1-agents-2", "format-1-agents-3"])
def test_old_logs_outlive_every_vote_and_the_summary(simclock, tmp_path, old, run):
    sound = shutil.copytree(RELEASED / old / "uncollected" / run, tmp_path / "sound")
    folder = without_votes(shutil.copytree(sound / "agents", tmp_path / "new/agents").parent)
    simclock("collect", sound)
    saved = json.loads((sound / "summary.json").read_text())
    for _ in range(2):
        simclock("collect", folder, run=saved["run"])
        summary = json.loads((folder / "summary.json").read_text())
        assert "no vote" in summary["reason"] and summary["saved_until_ns"] == 0
        assert simclock("logs", folder).stdout.startswith(simclock("logs", sound).stdout)
        assert summary["virtual_seconds"] >= saved["virtual_seconds"]
        assert summary["digest"] in simclock("verify", folder).stdout
    if run == "ended":
        assert summary["digest"] == saved["digest"]
        left = [{file.relative_to(each) for file in each.glob("guests/*/files/**/*")} for each in (folder, sound)]
        assert left[0] == left[1]


def test_old_logs_of_a_run_that_does_not_repeat_outlive_every_vote(simclock):
    guest = {"run": "sh -c 'while sleep 0.05; do date +%N; done'", "cpu": "measured", "expect": "running", "count": 2}
    plain = {"duration": "4s", "guests": {"g": guest}}
    with simclock.held_at(2) as gate:
        run = simclock.start(plain, hosts=3, cores=1, checkpoint_every="50ms")
        wait_for(lambda: any(line["checkpoint_ns"] == 2e9 for line in run.progress), "a checkpoint")
        run.process.kill()
        run.wait(None)
        # This epoch's records are abandoned, and the next one's differ.
        gate.move_to(3 * 10**9)
        run = simclock.start_resume(run.dir, checkpoint_every="1h")
        wait_for(lambda: any(line["virtual_ns"] >= 2.9e9 for line in run.progress), "the gate")
        run.process.kill()
        run.wait(None)
    run = as_before_0_4_0(simclock.start_resume(run.dir).wait())
    digest, printed = run.digest, run.stdout("g0")
    for name in "records", "guests":
        shutil.rmtree(run.dir / name)
    # Without the last epoch's logs, the abandoned one must not pass for the run.
    last_epoch = max(log.name[:6] for log in run.dir.glob("agents/*/runs/*/records/*-host*.log"))
    last_logs = list(run.dir.glob(f"agents/*/runs/*/records/{last_epoch}-*.log"))
    for log in last_logs:
        log.rename(log.with_suffix(".away"))
    simclock("collect", run.dir, status=1)
    for log in last_logs:
        log.with_suffix(".away").rename(log)
    simclock("collect", run.dir)
    assert digest in simclock("verify", run.dir).stdout and run.stdout("g0") == printed


def test_logs_of_this_release_that_hold_no_ledger_are_not_taken_for_old_ones(simclock):
    run = as_before_0_4_0(simclock.run({"duration": "1s", "guests": {"g": {"run": "echo"}}}, hosts=2))
    new = simclock.fresh_path("results")
    shutil.copytree(run.dir / "agents", new / "agents")
    simclock("collect", new, run=run.summary["run"], status=1)


def test_a_large_file_that_was_left_on_a_host_can_be_collected(simclock, tmp_path):
    """Only host1's copy is kept."""
    simclock.expects_repairs = True
    folder = shutil.copytree(RELEASED / "format-1-agents-3/uncollected/large-file", tmp_path / "large-file")
    digest = json.loads((folder / "summary.json").read_text())["digest"]
    simclock("collect", folder)
    assert (folder / "guests/a/files/large").read_bytes() == b"".join(b"%07d\n" % line for line in range(33000))
    assert digest in simclock("verify", folder).stdout


def test_hops_are_as_they_were_or_left_out_if_the_trace_does_not_vouch_for_them(simclock):
    """`crowded` has only the records of `crowded.yaml`. Its release printed wrong hops for some of the server's."""
    folder = RELEASED / "format-1-agents-3"
    printed = list(csv.DictReader((folder / "expected/crowded.hops").open()))
    rows = list(csv.DictReader(simclock("trace", folder / "crowded", format="hops").stdout.splitlines()))
    assert [row for row in rows if row["protocol"] == "icmp"] == [row for row in printed if row["protocol"] == "icmp"]
    assert all(row in printed and row["matches_trace"] == "1" for row in rows if row["hop"])
    untold = [row for row in rows if not row["hop"]]
    assert {(row["src"], row["queued_ns"], row["matches_trace"]) for row in untold} == {("server", "", "0")}
    assert len(untold) + sum(row["hop"] == "0" for row in rows) == sum(row["hop"] == "0" for row in printed)
    chosen = simclock("trace", folder / "crowded", format="hops", guest="client1").stdout
    assert list(csv.DictReader(chosen.splitlines())) == [row for row in rows if "client1" in (row["src"], row["dst"])]


def test_fates_that_are_now_hashed_otherwise_keep_their_digest_and_names(simclock):
    """`fates` has the results of `fates.yaml`."""
    folder = RELEASED / "format-1-agents-4-segments-4"
    assert (
        json.loads((folder / "fates/summary.json").read_text())["digest"] in simclock("verify", folder / "fates").stdout
    )
    for format in "csv", "hops":
        assert (
            simclock("trace", folder / "fates", format=format).stdout
            == (folder / f"expected/fates.{format}").read_text()
        )


def test_a_guest_that_moved_keeps_its_addresses_and_its_name(simclock):
    """`moved` has the results of `moved.yaml`."""
    folder = RELEASED / "format-1-agents-8"
    digest = json.loads((folder / "moved/summary.json").read_text())["digest"]
    assert digest in simclock("verify", folder / "moved").stdout
    for format in "csv", "hops", "pcap":
        output = simclock.fresh_path("export")
        with output.open("wb") as out:
            assert simclock.spawn(["trace", folder / "moved", "--format", format], stdout=out).wait() == 0
        assert output.read_bytes() == (folder / f"expected/moved.{format}").read_bytes()


@pytest.mark.parametrize("run, verdict", [("passed", "passed"), ("failed", "failed"), ("silent", "passed")])
@pytest.mark.parametrize("old", WITH_VERDICTS)
def test_a_run_keeps_the_verdict_that_its_release_gave(simclock, tmp_path, old, run, verdict):
    folder = shutil.copytree(RELEASED / old / run, tmp_path / run)
    before = json.loads((folder / "summary.json").read_text())
    verdict = "inconclusive" if old in (OF_0_14_0, OF_0_15_0, OF_0_16_0, OF_0_17_0) and run == "silent" else verdict
    assert before["verdict"] == verdict and before["digest"] in simclock("verify", folder).stdout
    next(folder.glob("records/*.tape")).unlink()
    simclock("collect", folder)
    simclock("report", folder)
    after = json.loads((folder / "summary.json").read_text())
    for key in ["status", "digest", "metrics", "verdict", "checks"]:
        assert after[key] == before[key], key
    simclock("verify", folder)


@pytest.mark.parametrize("old", WITH_VERDICTS)
def test_a_study_keeps_its_table(simclock, tmp_path, old):
    folder = shutil.copytree(RELEASED / old / "study", tmp_path / "study")
    before = list(csv.DictReader((folder / "runs.csv").open()))
    assert [row["verdict"] for row in before] == ["failed", "failed", "passed", "passed"]
    (folder / "runs.csv").unlink()
    simclock("report", folder)
    after = csv.DictReader((folder / "runs.csv").open())
    assert [{key: row[key] for key in before[0]} for row in after] == before


@pytest.mark.parametrize("lost", ["host0", "host1"])
@pytest.mark.parametrize("old", [OF_0_15_0, OF_0_16_0, OF_0_17_0])
def test_files_that_stayed_on_the_hosts_are_fetched_from_either(simclock, tmp_path, lost, old):
    folder = shutil.copytree(RELEASED / old / "left", tmp_path / "left")
    shutil.rmtree(folder / "agents" / lost)
    simclock("files", folder, "client", "visits", "--out", tmp_path / "out")
    assert (tmp_path / "out/visits").read_text() == "1\n2\n3\n"
