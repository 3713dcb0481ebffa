"""Running on several hosts: what is written where, what is refused, and that nothing is left behind."""

import errno
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from checker.evidence import recorded_until
from support.disk_faults import DiskFault
from support.harness import BUILD, ROOT, SIMCLOCK, Run, family_of, flags, signal_family, wait_for

GREETERS = {"duration": "5s", "guests": {"a": {"count": 5, "run": "echo hello {{name}}"}}}
# It never ends by itself, and forks, so that there are guests' processes to leave behind.
ENDLESS = {
    "duration": "1000h",
    "guests": {"a": {"count": 3, "run": ["sh", "-c", "while sleep 0.1; do date; done"], "expect": "running"}},
}


def alive(pid):
    """A process shows as a zombie once its first thread has gone, while another may still hold its files and locks."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
        return "State:\tZ" not in status or "Threads:\t1\n" not in status
    except OSError:
        return False


def until_saved(run, nanoseconds=1):
    wait_for(
        lambda: run.status is not None or any(line["saved_until_ns"] >= nanoseconds for line in run.progress), "records"
    )
    assert run.status is None, run.said


def test_one_host_saves_nothing_and_says_so(simclock):
    run = simclock.run(GREETERS)
    assert (run.summary["copies"], run.summary["saved_until_ns"]) == (1, 0)
    assert "nothing counts as saved" in run.said
    assert run.stdout("a3") == "hello a3\n"


def test_every_log_is_on_two_hosts(simclock):
    run = simclock.run(GREETERS, hosts=4)
    assert run.summary["copies"] == 2
    assert run.summary["saved_until_ns"] == round(run.summary["virtual_seconds"] * 1e9) > 0
    assert sum(host["guests"] for host in run.hosts) == 5
    assert all(host["guests"] > 0 and host["address"].startswith("127.0.0.1:") for host in run.hosts)
    copies = {}
    for host in run.hosts:
        for log in Path(host["data_dir"]).glob("runs/*/records/*"):
            copies.setdefault(log.name, []).append(log.read_bytes())
    assert len(copies) == 4
    assert all(len(each) == 2 and each[0] == each[1] for each in copies.values())


def test_forty_hosts_give_the_digest_of_one(simclock):
    many = {**GREETERS, "guests": {"a": {"count": 40, "run": "ping -c 2 a{{(index + 7) % count}}"}}}
    assert simclock.run(many, hosts=40, cores=1, host_timeout="60s").digest == simclock.run(many).digest


def test_a_folder_that_holds_a_run_is_refused_and_kept(simclock):
    first = simclock.run(GREETERS)
    before = first.summary
    assert "already holds a run" in simclock.run(GREETERS, out=first.dir, status=2).said
    assert first.summary == before


@pytest.mark.parametrize(
    "options, complaint",
    [
        (dict(strace="nobody"), "no guest named 'nobody'"),
        (dict(set="guests.a.host=2", hosts=2), "guests.a.host: a0 has `host: 2`"),
        (dict(checkpoint_every="0"), "--checkpoint-every: it must be more than 0"),
        (dict(host_timeout="1ms"), "--host-timeout must be at least"),
        (dict(host_timeout="3650d"), "--host-timeout must be at most 1000h"),
    ],
)
def test_bad_input_leaves_no_folder(simclock, options, complaint):
    run = simclock.run(GREETERS, status=2, **options)
    assert complaint in run.said
    assert not run.dir.exists()


@pytest.mark.parametrize("command", ["collect", "resume"])
@pytest.mark.parametrize("folder", ["new", "new/", "new/er"])
def test_a_mistyped_run_id_leaves_no_folder(simclock, make_rig, command, folder):
    rig = make_rig(1)
    said = rig.command(command, folder, folder, run="typo").wait(status=2).said
    assert "run typo" in said and not (simclock.folder / "new").exists()


def test_a_relative_folder_is_made_where_the_command_runs(simclock, make_rig):
    make_rig(1).command("run", simclock.scenario_file(GREETERS), Path("new/er"), out="new/er", cores=1).wait()
    assert (simclock.folder / "new/er/summary.json").exists()


def test_guests_that_outgrow_the_memory_stop_the_run_before_linux_does(simclock):
    meminfo = simclock.folder / "meminfo"
    meminfo.write_text("MemAvailable: 09000000 kB\n")
    with_that_memory = ["unshare", "-Urm", "sh", "-c", 'mount --bind meminfo /proc/meminfo && exec "$@"', "sh"]
    endless = {"duration": "10000h", "guests": {"g": {"count": 20, "run": "ping g0", "expect": "running"}}}
    words = ["run", simclock.scenario_file(endless), "--out", "out", "--cores", "1"]
    run = Run(simclock, simclock.folder / "out", words, with_that_memory)
    output = run.dir / "guests/g1/stdout"
    wait_for(lambda: output.exists() and output.stat().st_size, "the guests to start")
    with meminfo.open("r+") as file:
        file.write("MemAvailable: 00000010 kB\n")
    assert "its guests do not fit in its memory" in run.wait(status=1).said


def test_an_agent_that_is_listed_under_two_names_is_refused(simclock):
    simclock("keygen", "key")
    agent = simclock.spawn("agent --listen 127.0.0.1:0 --data data --key-file key".split(), stdout=subprocess.PIPE)
    port = int(agent.stdout.readline().split(b":")[-1])
    cluster = simclock.scenario_file({"key_file": "key", "hosts": [f"127.0.0.1:{port}", f"localhost:{port}"]})
    assert f"the same agent as 127.0.0.1:{port}" in simclock.run(GREETERS, cluster=cluster, status=2).said


def test_too_few_descriptors_are_named(simclock):
    words = ["run", simclock.scenario_file(GREETERS), "--out", "out"]
    process = simclock.spawn(words, ["prlimit", "--nofile=64"], stderr=subprocess.PIPE)
    assert b"only 64 file descriptors" in process.communicate()[1]
    assert process.returncode == 2


def test_so_are_too_few_for_the_coordinator_before_it_calls_any_host(simclock):
    simclock("keygen", "key")
    servers = [socket.create_server(("127.0.0.1", 0)) for _ in range(100)]
    cluster = simclock.scenario_file({"key_file": "key", "hosts": ["%s:%d" % each.getsockname() for each in servers]})
    words = ["run", simclock.scenario_file(GREETERS), "--out", "out", "--cluster", cluster]
    process = simclock.spawn(words, ["prlimit", "--nofile=399"], stderr=subprocess.PIPE)
    assert b"needs 400 for 100 hosts" in process.communicate()[1]
    assert process.returncode == 2


def test_a_full_dev_shm_changes_nothing(simclock):
    scenario = {
        "duration": "5s",
        "guests": {"a": {"count": 2, "run": str(BUILD / "tests" / "conformance" / "host" / "short_of_room")}},
    }
    words = ["run", simclock.scenario_file(scenario), "--out", "out", "--hosts", "2", "--cores", "1"]
    wrapper = [ROOT / "tests" / "conformance" / "on-poor-host"]
    assert Run(simclock, simclock.folder / "out", words, wrapper).wait().digest == simclock.run(scenario).digest


@pytest.mark.parametrize("sent", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_coordinator(simclock, sent):
    run = simclock.start(ENDLESS, hosts=3)
    until_saved(run)
    family = family_of(run.process.pid)
    assert len(family) >= 7
    run.process.send_signal(sent)
    if sent == signal.SIGKILL:
        wait_for(lambda: not any(map(alive, family)), "the agents and workers to die")
        assert "its coordinator has gone" in simclock("status", run.dir).stdout
    else:
        run.wait(status=1)
        assert not any(map(alive, family))
        assert run.summary["status"] == "interrupted"
        assert run.summary["checkpoint_ns"] > 0
        run.verify()


@pytest.mark.parametrize("pinned", [None, "guests.a.host=0"])
def test_a_silent_host_stops_the_clock_and_is_named(simclock, pinned):
    run = simclock.start(ENDLESS, hosts=3, host_timeout="15s", set=pinned)
    until_saved(run)
    assert (run.hosts[1]["guests"] == 0) == bool(pinned)
    signal_family(run.hosts[1]["pid"], signal.SIGSTOP)
    wait_for(lambda: "host1 has been silent" in simclock("status", run.dir).stdout, "status to name the host")
    wait_for(lambda: len({line["virtual_ns"] for line in run.progress[-10:]}) == 1, "the clock to stop")
    # That is the slowest worker's clock, which may be the silent host's own. The others' records must stop too.
    recorded = recorded_until(run.dir.glob("agents/*"))
    time.sleep(1)
    assert recorded_until(run.dir.glob("agents/*")) <= max(recorded, run.progress[-1]["virtual_ns"] + 10**8)
    stopped_at = run.progress[-1]["virtual_ns"]
    signal_family(run.hosts[1]["pid"], signal.SIGCONT)
    until_saved(run, stopped_at + 10**9)
    assert run.summary["recoveries"] == []


def test_a_guest_that_never_gives_its_worker_back_is_named_and_fails_the_run(simclock):
    hog = {"duration": "5s", "guests": {"hog": {"run": ["bash", "-c", "while :; do :; done"], "cpu": "free"}}}
    run = simclock.run(hog, stuck_timeout="1s", status=1)
    assert "guest hog on host0" in run.summary["reason"] and "cpu: modelled" in run.summary["reason"]
    assert any(line["held_by_guest"] == "hog" for line in run.progress)


def test_keygen_makes_a_private_key_and_overwrites_none(simclock):
    key = simclock.fresh_path("key")
    simclock("keygen", key)
    text = key.read_text()
    assert key.stat().st_mode & 0o077 == 0 and len(text.strip()) == 64
    simclock("keygen", key, status=2)
    assert key.read_text() == text


def test_an_agent_refuses_a_port_in_use(simclock):
    key = simclock.fresh_path("key")
    simclock("keygen", key)
    with socket.create_server(("127.0.0.1", 0)) as taken:
        address = f"127.0.0.1:{taken.getsockname()[1]}"
        assert "cannot listen" in simclock("agent", listen=address, data="data", key_file=key, status=2).stderr


def refusals(rig, scenario):
    """What `check` and `run` say, which must be the same."""
    checked = rig.command("check", rig.tool.scenario_file(scenario), rig.tool.folder).wait(status=2)
    run = rig.start(scenario).wait(status=2)
    assert run.said == checked.said and not run.dir.exists()
    return run.said


def alter_file(rig, host, file, addition=b"patched"):
    altered = rig.tool.fresh_path("altered")
    altered.write_bytes(Path(file).read_bytes() + addition)
    altered.chmod(0o755)
    rig.kill_agent(host)
    rig.start_agent(host, ["unshare", "--mount", "sh", "-c", f'mount --bind {altered} {file} && exec "$@"', "sh"])


def test_a_cluster_runs_one_experiment_after_another(make_rig, simclock):
    rig = make_rig(2)
    checked = rig.command("check", simclock.scenario_file(GREETERS), simclock.folder).wait().said
    assert "of 2 hosts" in checked and " between hosts, which " in checked and "wall time   about " in checked
    runs = [rig.start(GREETERS, placement=placement).wait() for placement in ("spread", "auto")]
    assert runs[0].digest == runs[1].digest == simclock.run(GREETERS).digest
    assert [host["guests"] for host in runs[1].hosts] == [5, 0]
    assert runs[1].summary["copies"] == 2 and "pid" not in runs[1].hosts[0]


def test_every_unfit_host_is_named(make_rig):
    rig = make_rig(4)
    rig.kill_agent(1)
    rig.fill_disk(2)
    rig.kill_agent(3)
    rig.key, right_key = rig.tool.fresh_path("key"), rig.key
    rig.tool("keygen", rig.key)
    rig.start_agent(3)
    rig.key = right_key
    said = refusals(rig, GREETERS)
    assert "host0" not in said
    assert "host1 (10.7.1.2:7400): Connection refused" in said
    assert "host2 (10.7.2.2:7400): its disk has" in said
    assert "host3 (10.7.3.2:7400): it has a different key" in said


@pytest.mark.parametrize("file", ["/usr/bin/redis-server", "/lib/x86_64-linux-gnu/liblzf.so.1"])
def test_a_host_whose_program_or_library_differs_is_named(make_rig, file):
    rig = make_rig(3)
    alter_file(rig, 0, file)
    said = refusals(rig, {"duration": "1s", "guests": {"db": {"run": "redis-server"}}})
    assert "host0 (10.7.0.2:7400): its /" in said and f"{Path(file).name} differs" in said
    assert "host1" not in said


def test_hosts_may_differ_in_packages_that_no_guest_uses(make_rig, simclock):
    rig = make_rig(2)
    alter_file(rig, 1, "/etc/ld.so.cache", bytes(8192))
    addresses = {"duration": "1s", "guests": {"a": {"count": 2, "run": "cat /proc/self/maps /etc/ld.so.cache"}}}
    run = rig.start(addresses).wait()
    assert run.digest == simclock.run(addresses).digest and not run.warnings


def test_a_program_that_only_a_script_runs_is_compared_too(make_rig):
    rig = make_rig(2)
    alter_file(rig, 1, "/usr/bin/uname")
    run = rig.start({"duration": "1s", "guests": {"a": {"count": 2, "run": ["sh", "-c", "uname"]}}}).wait(status=1)
    assert "/usr/bin/uname differs between host" in run.summary["reason"]
    assert run.stdout("a0") == run.stdout("a1") == ""


def test_a_full_results_disk_fails_the_run_and_says_so(simclock):
    chatty = {"duration": "1000h", "guests": {"a": {"run": "sh -c 'while sleep 1; do head -c 1M /dev/urandom; done'"}}}
    script = 'mkdir disk && mount -t tmpfs -o size=40m none disk && "$@"; echo $?; cat disk/out/summary.json'
    wrapper = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
    words = ["run", simclock.scenario_file(chatty), "--out", "disk/out", "--hosts", "2", "--host-timeout", "2s"]
    printed = simclock.spawn(words, wrapper, stdout=subprocess.PIPE, text=True).communicate()[0]
    status, summary = printed.rpartition("\n{\n")[::2]
    assert status.splitlines()[-1] == "1"
    assert '"status": "failed"' in summary and "No space left" in summary


def test_a_host_with_another_build_is_named(make_rig):
    rig = make_rig(2)
    other = rig.tool.fresh_path("bin")
    other.mkdir()
    shutil.copy(SIMCLOCK, other)
    shutil.copy("/bin/true", other / "simclock-worker")
    rig.kill_agent(1)
    rig.start_agent(1, program=other / "simclock")
    assert "host1 (10.7.1.2:7400): it runs a different build" in refusals(rig, GREETERS)


@pytest.mark.parametrize("checkpoint_every", [None, "700ms"])
def test_busy_guests_are_moved_to_an_idle_host_and_do_not_notice(simclock, checkpoint_every):
    work = "n=0; while sleep 0.1; do for i in {1..3000}; do :; done; echo $((++n)); done"
    line = [{"count": 7, "between": ["r{{index}}", "r{{index + 1}}"], "latency": "50ms"}]
    scenario = {
        "duration": "1000h",
        "network": {"routers": {"r": {"count": 8}}, "links": line},
        "guests": {
            "busy": {"count": 4, "at": "r{{index}}", "run": ["bash", "-c", work]},
            "idle": {"count": 4, "at": "r{{index + 4}}", "run": "sleep 1000h"},
        },
    }
    # A host whose core other programs crowd is not idle, and rightly gets no guests. So the agents cannot see those.
    blinkers, out = DiskFault(simclock).begin("open", "/proc/*/schedstat", errno.ENOENT), simclock.fresh_path("results")
    options = flags(dict(out=out, hosts=2, cores=1, checkpoint_every=checkpoint_every, host_timeout="1h"))
    run = Run(simclock, out, ["run", simclock.scenario_file(scenario), *options], blinkers.wrapper)
    until_saved(run)
    assert [host["guests"] for host in run.hosts] == [4, 4]
    wait_for(lambda: run.status is not None or run.hosts[0]["guests"] != 4, "guests to move")
    until_saved(run, run.progress[-1]["virtual_ns"] + 10**9)
    run.process.terminate()
    run.wait(status=1).verify()
    assert run.summary["recoveries"] == []
    counts = run.stdout("busy3").split()
    assert counts == [str(count + 1) for count in range(len(counts))] and counts
