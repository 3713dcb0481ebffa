"""Configurations that were written for Shadow."""

import csv
import json
import subprocess
import tempfile
from pathlib import Path

import pytest


def test_a_shadow_file_runs_and_gives_shadows_layout(simclock):
    (simclock.folder / "redis.conf").write_text("protected-mode no\nsave ''\n")
    (simclock.folder / "shadow.yaml").write_text(
        """
general: {stop_time: 10s, log_level: info}
network: {graph: {type: 1_gbit_switch}}
hosts:
  server:
    network_node_id: 0
    ip_addr: 100.0.0.1
    processes: [{path: redis-server, args: ../../../redis.conf, expected_final_state: running}]
  client:
    network_node_id: 0
    bandwidth_up: 1 Mbit
    processes:
    - {path: redis-cli, args: -h server ping, start_time: 1}
    - {path: date, args: -u +%FT%T, start_time: 3s}
"""
    )
    assert "ignored: general.log_level" in simclock("run", "shadow.yaml", cores=2).stderr
    results = simclock.folder / "shadow.data"
    assert (results / "hosts/client/redis-cli.1000.stdout").read_text() == "PONG\n"
    assert (results / "hosts/client/date.1001.stdout").read_text() == "2000-01-01T00:00:03\n"
    assert json.loads((results / "summary.json").read_text())["virtual_seconds"] == 10
    syn, syn_ack = list(csv.DictReader(simclock("trace", results).stdout.splitlines()))[:2]
    on_wire = (int(syn["bytes"]) + 38) * 8
    assert int(syn["arrival_ns"]) - int(syn["sent_ns"]) == 1_000_000 + on_wire * 1000 + on_wire
    assert int(syn_ack["arrival_ns"]) - int(syn_ack["sent_ns"]) == 1_000_000 + 2 * on_wire
    simclock("verify", results)


def configuration(processes, graph=None, **general):
    """`processes` has those of each host. With a graph, the host `a1` is on node 1."""
    hosts = {
        name: {"network_node_id": int(name[1]) if graph else 0, "processes": own} for name, own in processes.items()
    }
    source = {"type": "gml", "inline": graph} if graph else {"type": "1_gbit_switch"}
    return {"general": {"stop_time": 10, **general}, "network": {"graph": source}, "hosts": hosts}


def test_in_shadow_2_a_server_may_outlast_the_run_but_may_not_fail(simclock):
    def with_client(program):
        return configuration(
            {"server": [{"path": "sleep", "args": "99", "quantity": 1}], "client": [{"path": program}]}
        )

    assert simclock.run(with_client("true")).summary["virtual_seconds"] == 10
    (simclock.folder / "failing.yaml").write_text(json.dumps(with_client("false")))
    assert "client" in simclock("run", "failing.yaml", status=1).stderr


def test_paths_that_climb_work_from_inside_files_too(simclock):
    for name, text in {
        "template/hosts/a/defaults.sh": ". ../../../conf/common.sh; cat ../b/address; echo kept > left",
        "template/hosts/b/address": "from b\n",
        "conf/common.sh": "cat ../../../conf/$(echo greeting)",
        "conf/greeting": "from conf\n",
    }.items():
        (simclock.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (simclock.folder / name).write_text(text)
    processes = {"a": [{"path": "sh", "args": "defaults.sh"}], "b": [{"path": "true"}]}
    run = simclock.run(configuration(processes, template_directory="template"), hosts=2)
    assert (run.dir / "hosts/a/sh.1000.stdout").read_text() == "from conf\nfrom b\n"
    assert (run.dir / "hosts/a/left").read_text() == "kept\n"


def test_the_template_may_be_named_by_shadows_flag(simclock):
    template = simclock.folder / "a's template: #1"
    (template / "hosts/a").mkdir(parents=True)
    (template / "hosts/a/torrc").write_text("found\n")
    run = simclock.run(configuration({"a": [{"path": "cat", "args": "torrc"}]}), template_directory=template)
    assert run.stdout("a") == "found\n"


def test_what_a_host_is_told_to_find_in_tmp_is_there(simclock):
    with tempfile.TemporaryDirectory(dir="/tmp") as inputs:
        Path(inputs, "script").write_text('cd "$(dirname "$0")"; cat beside; echo changed >beside; ls /tmp')
        Path(inputs, "beside").write_text("there\n")
        run = simclock.run(configuration({"a": [{"path": "sh", "args": f"-e {inputs}/script"}]}))
        assert run.stdout("a").split() == ["there", Path(inputs).name]
        assert Path(inputs, "beside").read_text() == "there\n"


@pytest.mark.parametrize("state, status", [({"signaled": "SIGINT"}, 0), ({"exited": 0}, 1), ("running", 1)])
def test_a_process_that_is_shut_down_must_end_as_expected(simclock, state, status):
    sleeper = {"path": "sleep", "args": "9", "shutdown_time": 2, "shutdown_signal": "SIGINT"}
    run = simclock.run(configuration({"a": [{"path": "true"}, {**sleeper, "expected_final_state": state}]}), status)
    assert status == 0 or "a: sleep was killed by SIGINT" in run.said


@pytest.mark.parametrize("shortest, far, shared", [(True, 15, 30), (False, 50, 30)])
def test_hosts_use_the_shortest_path_or_their_own_edge(simclock, shortest, far, shared):
    nodes = "".join(f'node [ id {n} host_bandwidth_up "1 Gbit" host_bandwidth_down "1 Gbit" ] ' for n in range(3))
    latencies = {(0, 0): 30, (1, 1): 1, (2, 2): 1, (0, 1): 10, (1, 2): 5, (0, 2): 50}
    edges = "".join(f'edge [ source {a} target {b} latency "{ms} ms" ] ' for (a, b), ms in latencies.items())
    pings = [{"path": "ping", "args": f"-c 1 {target}"} for target in ("c2", "b0")]
    config = configuration({"a0": pings, "b0": [], "c1": [], "c2": []}, f"graph [ {nodes} {edges} ]")
    config["network"]["use_shortest_path"] = shortest
    run = simclock.run(config, hosts=2)
    delays = {row["dst"]: (row["arrival_ns"] - row["sent_ns"]) // 10**6 for row in run.trace() if row["src"] == "a0"}
    assert delays == {"c2": far, "b0": shared}
    assert not run.warnings
    run.verify()


def test_pcap_enabled_gives_a_capture(simclock):
    config = configuration({"a": [{"path": "ping", "args": "-c 2 b"}], "b": []})
    config["host_option_defaults"] = {"pcap_enabled": True}
    config["hosts"]["b"]["host_options"] = {"pcap_enabled": False}
    run = simclock.run(config)
    (capture,) = run.dir.glob("hosts/*/*.pcap")
    assert capture == run.dir / "hosts/a/eth0.pcap"
    fields = ["tshark", "-n", "-r", capture, "-T", "fields", "-e", "icmp.type"]
    assert subprocess.run(fields, capture_output=True, text=True, check=True).stdout.split() == ["8", "0"] * 2


def test_a_folder_of_hosts_is_not_replaced(simclock):
    (simclock.folder / "mine/hosts/a").mkdir(parents=True)
    run = simclock.run(configuration({"a": []}), out=simclock.folder / "mine", status=2)
    assert "already has hosts/" in run.said and (run.dir / "hosts/a").is_dir()


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_processes_with_one_start_time_each_run_until_they_block(simclock, seed):
    slow_start = "import os; f = open('data/a', 'w'); os.fsync(f); [os.stat('.') for _ in range(999)]; f.write('kept')"
    files = [
        {"path": "mkdir", "args": "data"},
        {"path": "true", "start_time": 2},
        {"path": "python3", "args": ["-c", slow_start]},
        {"path": "cat", "args": "data/a"},
    ]
    service = [
        {"path": "redis-server", "args": "--save ''", "expected_final_state": "running"},
        {"path": "redis-cli", "args": "ping"},
    ]
    run = simclock.run(configuration({"a": files, "b": service}, seed=seed))
    assert (run.dir / "hosts/a/cat.1003.stdout").read_text() == "kept"
    assert (run.dir / "hosts/b/redis-cli.1001.stdout").read_text() == "PONG\n"


def test_a_process_that_never_blocks_holds_up_the_next_only_briefly(simclock):
    stopped = {"expected_final_state": {"signaled": "SIGTERM"}}
    processes = [
        {"path": "sh", "args": ["-c", "while :; do cd .; done"], "shutdown_time": "50ms", **stopped},
        {"path": "sleep", "args": "5", "shutdown_time": "1ms", **stopped},
        {"path": "date", "args": "+%S.%N"},
    ]
    run = simclock.run(configuration({"a": processes}))
    assert 0.01 < float((run.dir / "hosts/a/date.1002.stdout").read_text()) < 0.025


def test_the_layout_has_an_output_of_over_a_gibibyte(simclock):
    size = 1100 << 20
    second = {"path": "/bin/sh", "args": ["-c", f"echo second; truncate -s {size} /dev/stdout"]}
    hosts = {"relay": {"network_node_id": 0, "processes": [{"path": "/bin/echo"}, second]}}
    run = simclock.run(
        {"general": {"stop_time": "5s"}, "network": {"graph": {"type": "1_gbit_switch"}}, "hosts": hosts}
    )
    assert (run.dir / "hosts/relay/sh.1001.stdout").stat().st_size == size


@pytest.mark.parametrize("script, status", [("exit 143", 0), ("kill $$", 1)])
def test_death_by_a_signal_is_no_exit(simclock, script, status):
    process = {"path": "sh", "args": ["-c", script], "expected_final_state": {"exited": 143}}
    simclock.run(configuration({"a": [process]}), status=status)
