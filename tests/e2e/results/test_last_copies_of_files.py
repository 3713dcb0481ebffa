"""What keeps a host's copy of guests' final files sound after the end: its own name for the bytes, and its parity."""

import os
import shutil
from random import Random

import pytest

from support.disk_faults import DiskFault
from support.harness import BUILD, live_glob, live_packs, wait_for

SIZE = 6 << 20
WRITER = f"import random, time; open('data', 'wb').write(random.Random(0).randbytes({SIZE})); time.sleep(2)"
SCENARIO = {"duration": "9s", "guests": {"db": {"run": [{"command": ["python3", "-c", WRITER]}], "keep": "none"}}}
DATA = Random(0).randbytes(SIZE)


def final_files(rig, host):
    return sorted(live_glob(rig.data(host), "runs/*/files/*/*"))


def parity_of(file):
    return file.parents[2] / "parity" / file.relative_to(file.parents[2])


def fetched(rig, run):
    out = rig.tool.fresh_path("fetched")
    rig.command("files", run.dir, run.dir, out=out).wait()
    return (out / "db/data").read_bytes()


def rig_without_link_counts(make_rig, hosts):
    library = BUILD / "tests/checker/libuncounted_links.so"
    assert library.exists(), f"{library} is not built, and the loader would go on without it"
    rig = make_rig(hosts)
    for host in rig.hosts:
        rig.kill_agent(host)
        rig.start_agent(host, ["env", f"LD_PRELOAD={library}"])
    return rig


def test_tidying_empties_no_file_with_another_name_where_links_are_not_counted(simclock, make_rig):
    rig = rig_without_link_counts(make_rig, 1)
    with simclock.held_at(1):
        run = rig.start(SCENARIO, host_timeout="60s")
        wait_for(lambda: live_packs(rig.data(0)), "a pack")
        (epoch,) = live_glob(rig.data(0), "runs/*/scratch/*")
        backup = rig.data(0).parent / "backup"
        backup.write_text("kept")
        (epoch / "linked").hardlink_to(backup)
    run.wait()
    wait_for(lambda: not epoch.exists(), "the tidying")
    assert backup.read_text() == "kept"
    assert fetched(rig, run) == DATA


def test_no_log_is_cut_back_under_a_backup_where_links_are_not_counted(simclock, make_rig):
    rig = rig_without_link_counts(make_rig, 1)
    with simclock.held_at(1):
        run = rig.start(SCENARIO, host_timeout="60s", checkpoint_every="50ms")
        wait_for(lambda: any(line["checkpoint_ns"] == 1e9 for line in run.progress), "the checkpoint")
        run.process.kill()
        run.wait(None)
        rig.kill_agent(0)
    (log,) = live_glob(rig.data(0), "runs/*/records/000001-*host0.log")
    backup = rig.data(0).parent / "backup"
    backup.hardlink_to(log)
    with backup.open("ab") as file:
        file.write(b"what a later ledger of the backup names" * 1000)
    contents = backup.read_bytes()
    rig.start_agent(0, ["env", f"LD_PRELOAD={BUILD}/tests/checker/libuncounted_links.so"])
    rig.resume(run.dir).wait()
    assert backup.read_bytes() == contents


def test_a_new_run_makes_lost_final_files_again(simclock, make_rig):
    rig = make_rig(2)
    run = rig.start(SCENARIO).wait()
    packs = [pack for host in rig.hosts for pack in live_glob(rig.data(host), "runs/*/files/*/pack-*")]
    assert packs
    for pack in packs:
        pack.unlink()
    again = rig.resume(simclock.fresh_path("new"), run=run.summary["run"], as_new_run=True).wait()
    assert again.summary["digest"] == run.summary["digest"]
    assert fetched(rig, again) == DATA


@pytest.mark.parametrize("harm", [os.unlink, lambda pack: pack.write_bytes(bytes(pack.stat().st_size))])
def test_resume_copies_the_other_final_files_beside_one_that_is_lost(simclock, make_rig, harm):
    rig = make_rig(2)
    run = rig.start(SCENARIO).wait()
    others = {file: file.read_bytes() for file in final_files(rig, 0) if not file.name.startswith("pack-")}
    packs = {pack: pack.read_bytes() for pack in live_glob(rig.data(1), "runs/*/files/*/pack-*")}
    assert others and packs
    shutil.rmtree(final_files(rig, 0)[0].parent)
    for pack in packs:
        harm(pack)
    failed = rig.resume(simclock.fresh_path("new"), run=run.summary["run"]).wait(1)
    assert "both copies of files/" in failed.said and failed.summary["copies"] == 1
    assert {file: file.read_bytes() for file in final_files(rig, 0)} == others
    for pack, contents in packs.items():
        pack.write_bytes(contents)
    assert rig.resume(simclock.fresh_path("new"), run=run.summary["run"]).wait().summary["copies"] == 2
    shutil.rmtree(final_files(rig, 1)[0].parent)
    assert fetched(rig, run) == DATA


def overwrite(file, offset, contents):
    with file.open("r+b") as opened:
        opened.seek(offset, os.SEEK_SET if offset >= 0 else os.SEEK_END)
        opened.write(contents)


def run_on_two_hosts(simclock, make_rig, is_local, scenario):
    """Returns each host's folder of the run, and a function that calls `files`."""
    if is_local:
        run = simclock.run(scenario, hosts=2)
        folders = live_glob(run.dir, "agents/*/runs/*")
        return folders, lambda status, **options: simclock("files", run.dir, all=True, status=status, **options)
    rig = make_rig(2)
    run = rig.start(scenario, host_timeout="60s").wait()
    folders = [folder for host in rig.hosts for folder in live_glob(rig.data(host), "runs/*")]
    return folders, lambda status, **options: rig.command("files", run.dir, run.dir, all=True, **options).wait(status)


@pytest.mark.parametrize("is_local", [False, True])
def test_a_file_of_the_scenario_is_pieced_together_from_two_damaged_copies(simclock, make_rig, tmp_path, is_local):
    contents = DATA[: 2 << 20] + bytes(1 << 20) + DATA[2 << 20 : -100]
    (tmp_path / "data").write_bytes(contents)
    guest = {"run": "true", "files": {"data": str(tmp_path / "data")}, "keep": "none"}
    folders, files = run_on_two_hosts(simclock, make_rig, is_local, {"duration": "1s", "guests": {"db": guest}})
    one, other = (next(folder.glob("sent/*")) for folder in folders)
    junk = Random(1).randbytes(200 << 10)
    overwrite(one, 5000, junk)
    overwrite(one, (2 << 20) + 5000, junk)
    overwrite(one, -len(junk), bytes(len(junk)))
    overwrite(other, 300 << 10, bytes(len(junk)))
    overwrite(other, 5 << 20, junk)
    files(0, out="whole")
    assert (tmp_path / "whole/db/data").read_bytes() == contents
    overwrite(other, 5000, junk)
    files(1, out="lost")
    assert not (tmp_path / "lost/db/data").exists()


@pytest.mark.parametrize("is_local", [False, True])
def test_a_catalog_is_pieced_together_from_two_damaged_copies(simclock, make_rig, tmp_path, is_local):
    guest = {"run": ["sh", "-c", "for n in $(seq 20); do seq $n 3000 > $n; done"], "keep": "none"}
    folders, files = run_on_two_hosts(simclock, make_rig, is_local, {"duration": "60s", "guests": {"db": guest}})
    one, other = (next(folder.glob("files/*/catalog-*")) for folder in folders)
    for catalog in (one, other):
        parity_of(catalog).unlink()
    overwrite(one, 0, b"rot")
    overwrite(one, -200, b"rot")
    overwrite(other, 6, b"rot")
    overwrite(other, -500, b"rot")
    cut_ends([other], 10)
    files(0, out="whole")
    expected = {str(first): "".join(f"{n}\n" for n in range(first, 3001)) for first in range(1, 21)}
    assert {file.name: file.read_text() for file in (tmp_path / "whole/db").iterdir()} == expected
    overwrite(other, one.stat().st_size - 200, b"rot")
    files(1, out="lost")


def test_a_new_run_shares_no_file_with_the_old_one_where_links_are_not_counted(simclock, make_rig):
    rig = rig_without_link_counts(make_rig, 1)
    with simclock.held_at(1):
        run = rig.start(SCENARIO, host_timeout="60s", checkpoint_every="50ms")
        wait_for(lambda: any(line["checkpoint_ns"] == 1e9 for line in run.progress), "the checkpoint")
        run.process.kill()
        run.wait(None)
        rig.kill_agent(0)
    rig.start_agent(0, ["env", f"LD_PRELOAD={BUILD}/tests/checker/libuncounted_links.so"])
    rig.resume(simclock.fresh_path("new"), run=run.summary["run"], as_new_run=True).wait()
    logs = live_glob(rig.data(0), "runs/*/records/000001-*.log")
    assert len({log.parents[1] for log in logs}) == 2
    assert {log.stat().st_nlink for log in logs} == {1}


def test_parity_is_synced_before_the_run_ends(simclock, make_rig):
    rig = make_rig(2)
    watches = [DiskFault(simclock).restart_agent(rig, host).begin("sync", "*/parity*", times=0) for host in rig.hosts]
    rig.start(SCENARIO, host_timeout="60s").wait()
    for host, watch in zip(rig.hosts, watches):
        (folder,) = live_glob(rig.data(host), "runs/*")
        wanted = [parity_of(file) for file in final_files(rig, host)] + live_glob(folder, "parity/0*")
        synced = {path.partition(f"/{folder.name}/")[2] for _, path in watch.calls}
        assert len(wanted) > 2
        for parity in wanted:
            assert {str(each.relative_to(folder)) for each in (parity, parity.parent)} <= synced


@pytest.mark.parametrize("command", ["collect", "resume"])
def test_useless_parity_is_made_again(simclock, make_rig, command):
    rig = make_rig(2)
    run = rig.start(SCENARIO, host_timeout="60s").wait()
    parities = {parity_of(file): parity_of(file).read_bytes() for host in rig.hosts for file in final_files(rig, host)}
    for number, (parity, contents) in enumerate(parities.items()):
        parity.unlink() if number % 2 else parity.write_bytes(bytes(len(contents)))
    if command == "collect":
        rig.collect(run.dir).wait()
    else:
        rig.resume(simclock.fresh_path("again"), run=run.summary["run"]).wait()
    assert len(parities) >= 4 and all(parity.read_bytes() == contents for parity, contents in parities.items())


def cut_ends(files, lost):
    for file in files:
        os.truncate(file, max(file.stat().st_size - lost, 0))


@pytest.mark.parametrize("lost", [100, 60 << 10, -100])
def test_a_last_copy_that_has_lost_its_end_or_has_grown_is_mended(simclock, make_rig, lost):
    rig = make_rig(2)
    run = rig.start(SCENARIO, host_timeout="60s").wait()
    whole = {file.name: file.read_bytes() for file in final_files(rig, 1)}
    shutil.rmtree(final_files(rig, 0)[0].parent)
    cut_ends(final_files(rig, 1), lost)
    assert fetched(rig, run) == DATA
    rig.resume(simclock.fresh_path("again"), run=run.summary["run"]).wait()
    for host in rig.hosts:
        assert {file.name: file.read_bytes() for file in final_files(rig, host)} == whole


@pytest.mark.parametrize("verb", ["collect", "resume"])
def test_a_copy_with_bytes_past_its_end_does_not_count_and_is_made_again(simclock, make_rig, verb):
    rig = make_rig(2)
    run = rig.start(SCENARIO, host_timeout="60s").wait()
    cut_ends(final_files(rig, 1), -4096)
    simclock.expects_repairs = True
    if verb == "collect":
        assert "has been made again on host1" in rig.collect(run.dir).wait().said
    else:
        rig.resume(simclock.fresh_path("again"), run=run.summary["run"]).wait()
    shutil.rmtree(final_files(rig, 0)[0].parent)
    assert fetched(rig, run) == DATA


def test_a_local_host_s_copy_that_has_lost_its_end_is_mended(simclock, tmp_path):
    run = simclock.run(SCENARIO)
    cut_ends(live_glob(run.dir, "agents/*/runs/*/files/*/*"), 100)
    simclock("files", run.dir, "db", out="out")
    assert (tmp_path / "out/data").read_bytes() == DATA


INTERLEAVER = """
import random
kept, other = open("data", "wb", 0), open("/tmp/other", "wb", 0)
for step in range(950):
    kept.write(random.Random(step).randbytes(9 * 4096)), other.write(random.Random(step + 0.5).randbytes(11 * 4096))
"""


def test_packs_that_are_under_half_used_are_kept_if_their_blocks_cannot_be_copied(make_rig):
    rig = make_rig(1)
    rig.resize_disk(0, "100m")
    scenario = {"duration": "60s", "guests": {"db": {"run": [{"command": ["python3", "-c", INTERLEAVER]}]}}}
    run = rig.start(scenario, checkpoint_every="1h", host_timeout="60s").wait()
    assert run.summary["recoveries"] == []
    assert (run.files("db") / "data").read_bytes() == b"".join(Random(step).randbytes(9 * 4096) for step in range(950))
