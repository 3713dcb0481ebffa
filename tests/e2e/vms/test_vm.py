"""Guests of kind: vm, which boot a real Linux kernel."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from support.harness import PROGRAMS, ROOT, wait_for
from support.vm_harness import kernels_of, one_vm, vm

TWO_SITES = {"routers": ["a", "b"], "links": [{"between": ["a", "b"], "latency": "5ms"}]}


pytestmark = pytest.mark.usefixtures("vm_kernel")


def round_trips(text):
    return [float(time) for time in re.findall(r"time=([\d.]+) ms", text)]


def test_without_a_kernel_the_error_names_the_command(simclock, monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    assert "simclock build-vm-kernel" in simclock.run(one_vm("true"), status=2).said
    assert "linux-source-6.12" in simclock("build-vm-kernel", source="absent.tar.xz", status=2).stderr


def test_ping_reads_the_topology_at_any_real_speed(simclock):
    idle = {"at": "b", "run": "sleep 99", "expect": "running"}
    scenario = {
        "duration": "60s",
        "network": TWO_SITES,
        "trace": "full",
        "guests": {
            "pinger": vm("ping -c 100 -i 0.2 other; ping -c 100 -i 0.2 plain", at="a"),
            "other": {"kind": "vm", **idle},
            "plain": idle,
        },
    }
    run = simclock.run(scenario)
    assert round_trips(run.stdout("pinger")) == [10.1] * 200  # The path's 10 ms, and the work at both ends.
    run.verify()

    with simclock.held_at(10):
        disturbed = simclock.start(scenario, hosts=2)
        wait_for(lambda: any(line["packets"] for line in disturbed.progress), "packets")
        stopped = kernels_of(disturbed)
        for pid in stopped:  # The run cannot end before the loop below has let these go on.
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)
        assert stopped
    while disturbed.status is None:
        booted = kernels_of(disturbed) if any(line["packets"] for line in disturbed.progress) else []
        for how in (signal.SIGSTOP, signal.SIGCONT):
            for pid in booted:
                try:
                    os.kill(pid, how)
                except ProcessLookupError:
                    continue
            time.sleep(0.02)
    assert disturbed.wait().digest == run.digest
    assert disturbed.summary["recoveries"] == []


def test_a_vm_sends_at_its_upload_bandwidth(simclock):
    guests = {"box": vm("ping -c 1 -s 1184 other", access={"upload": "1Mbps"}), "other": {"run": "sleep 1"}}
    run = simclock.run({"duration": "2s", "guests": guests})
    assert [(row["arrival_ns"] - row["sent_ns"]) // 10**6 for row in run.trace()] == [10, 0]
    run.verify()


def test_a_redis_primary_in_a_vm_replicates_to_process_guests(simclock):
    assert simclock.run(ROOT / "examples/vm/redis.yaml").stdout("client") == "OK\n2\nhello\n"


def test_a_vm_has_the_world_of_a_process_guest(simclock, tmp_path):
    (tmp_path / "conf").mkdir()
    (tmp_path / "conf/greeting").write_text("hello\n")
    script = """
        hostname; id -u; pwd; date +%FT%T; cut -d. -f1 /proc/uptime; ulimit -n; echo $COLOUR; ls /tmp
        echo again >>settings/greeting; ln -s settings link; truncate -s 1M sparse; echo done >&2
    """
    keys = {"env": {"COLOUR": "red"}, "files": {"settings": "conf"}, "clock": {"offset": "5s"}}
    run = simclock.run({"duration": "1s", "guests": {"box": vm(script, **keys)}})
    assert run.stdout("box").split() == ["box", "1000", "/home/guest", "2030-01-01T00:00:05", "100", "1048576", "red"]
    assert run.stderr("box") == "done\n"
    assert (run.files("box") / "link/greeting").read_text() == "hello\nagain\n"
    assert (run.files("box") / "sparse").read_bytes() == bytes(1 << 20)
    assert (tmp_path / "conf/greeting").read_text() == "hello\n"


def test_only_the_loopback_has_ipv6(simclock):
    run = simclock.run(one_vm("ping -c 1 ip6-localhost >&2 && sleep 10 && awk '{print $6}' /proc/net/if_inet6"))
    assert run.stdout("box") == "lo\n"
    assert run.summary["packets"]["sent"] == 0


def test_even_root_writes_only_to_its_own_disk(simclock, tmp_path):
    target = tmp_path / "target"
    target.write_text("the host's")
    script = f"""
        echo own >/usr/written-in-a-vm && cat /usr/written-in-a-vm
        export LIBMOUNT_FORCE_MOUNT2=always  # Only the old call gives hostfs a bare path.
        mkdir /host && mount -t hostfs -o rw,{tmp_path} none /host; mount -o remount,rw /host
        cat /host/target; ! echo changed >/host/target
    """
    assert simclock.run(one_vm(script, user="root")).stdout("box") == "own\nthe host's"
    assert target.read_text() == "the host's"
    assert not Path("/usr/written-in-a-vm").exists()


def test_memory_and_sysctl_apply_and_a_bad_sysctl_is_named(simclock):
    script = "cat /proc/sys/net/ipv4/tcp_congestion_control; awk '/MemTotal/ {print $2}' /proc/meminfo"
    run = simclock.run(one_vm(script, memory="128MiB", sysctl={"net.ipv4.tcp_congestion_control": "bbr"}))
    congestion, kilobytes = run.stdout("box").split()
    assert congestion == "bbr" and 100_000 < int(kilobytes) <= 131_072
    assert "net.ipv4.nonsense" in simclock.run(one_vm("true", sysctl={"net.ipv4.nonsense": 1}), status=1).said


def test_expectations_are_judged(simclock):
    simclock.run(one_vm("exit 3", expect=3))
    assert "box: sh exited with status 3" in simclock.run(one_vm("exit 3"), status=1).said
    assert "still running" in simclock.run(one_vm("sleep 99"), status=1).said
    late = {"kind": "vm", "run": [{"command": "sh -c 'date +%S; exec sleep 99'", "start": "2s", "stop": "3s"}]}
    run = simclock.run({"duration": "9s", "guests": {"box": late}})
    assert (run.stdout("box"), round(run.summary["virtual_seconds"], 2)) == ("02\n", 3.1)


@pytest.mark.parametrize("cpu, waking", [("free", 0), ("modelled", 8000 + 540 + 1060)])
def test_the_cpu_tells_only_simulated_time(simclock, tmp_path, cpu, waking):
    subprocess.run(["cc", "-o", tmp_path / "cpu_facts", PROGRAMS / "cpu_facts.c"], check=True)
    run = simclock.run({"duration": "1s", "guests": {"box": {"kind": "vm", "cpu": cpu, "run": "./cpu_facts"}}})
    ticks, name = run.stdout("box").splitlines()
    assert 10_000_000 <= int(ticks) - waking <= 10_060_000  # Linux's timer slack is 50 µs.
    assert "simclock" in name or "cpuid_fault" not in Path("/proc/cpuinfo").read_text()


def test_power_loss_keeps_only_synced_writes_and_the_clock_runs_on(simclock):
    script = """
        if [ -e synced ]; then cat synced unsynced; date +%S; exit; fi
        echo lost >unsynced; echo kept >synced; sync synced; sleep 99
    """
    run = simclock.run(one_vm(script, [{"at": "1s", "kill": "box"}, {"at": "7s", "start": "box"}]))
    assert run.stdout("box") == "kept\n07\n"


def test_a_program_with_many_threads_can_be_ended(simclock):
    server = {
        "kind": "vm",
        "run": [{"command": "memcached", "stop": "1s"}, {"command": "memcached -p 1", "expect": "running"}],
    }
    assert simclock.run({"duration": "9s", "guests": {"box": server}}).summary["virtual_seconds"] < 3


def test_files_come_back_from_a_vm_that_is_off(simclock):
    run = simclock.run(one_vm("echo kept >file; sync; sleep 99", [{"at": "1s", "kill": "box"}]))
    assert (run.files("box") / "file").read_text() == "kept\n"


def test_a_paused_vm_answers_when_it_wakes(simclock):
    guests = {
        "pinger": {"at": "a", "run": [{"command": "ping -c 4 box", "start": "1s"}]},
        "box": vm("sleep 2; date +%S.%1N; sleep 99", at="b", expect="running"),
    }
    events = [{"at": "1500ms", "pause": "box", "for": "2s"}]
    run = simclock.run({"duration": "9s", "network": TWO_SITES, "guests": guests, "events": events})
    assert round_trips(run.stdout("pinger")) == pytest.approx([10, 1505, 505, 10], rel=0.02)
    assert run.stdout("box") == "03.5\n"


def test_no_packet_is_lost_when_many_arrive_at_once(simclock):
    count = "import socket; s = socket.socket(type=socket.SOCK_DGRAM); s.setsockopt(1, 8, 1 << 24); s.bind(('', 9))\n"
    count += "for _ in range(3000): s.recv(9)"
    flood = "import socket; s = socket.socket(type=socket.SOCK_DGRAM); to = (socket.gethostbyname('box'), 9)\n"
    flood += "for _ in range(3000): s.sendto(b'x', to)"
    guests = {
        "box": {"kind": "vm", "sysctl": {"net.core.rmem_max": 1 << 24}, "run": ["/usr/bin/python3", "-c", count]},
        "flood": {"run": [{"command": ["/usr/bin/python3", "-c", flood], "start": "1s"}]},
    }
    # A window gathers them on one instant.
    run = simclock.run({"duration": "5s", "window": "20ms", "guests": guests})
    assert len({row["delivered_ns"] for row in run.trace()}) <= 2


def test_a_spinning_vm_is_named_and_fails_the_run(simclock):
    run = simclock.run(one_vm("while :; do :; done", cpu="free"), stuck_timeout="15s", status=1)
    assert re.match("guest box .* without its clock moving.*memory, give it `cpu: modelled`$", run.summary["reason"])
    wait_for(lambda: not kernels_of(run), "the VM's processes to end")


def test_a_mixed_run_has_one_digest_on_any_hosts_and_across_a_crash(simclock):
    scenario = ROOT / "examples/corvid/small.yaml"
    reduced = ["guests.primary.kind=vm", "vars.keys=200", "vars.rate=30", "vars.seconds=3"]
    reference = simclock.run(scenario, set=reduced)
    with simclock.held_at(4.5):
        run = simclock.start(scenario, set=reduced, hosts=3, cores=1, checkpoint_every="200ms", host_timeout="2s")
        wait_for(lambda: any(line["checkpoint_ns"] > 2e9 for line in run.progress), "a checkpoint under load")
        os.kill(run.hosts[1]["pid"], signal.SIGKILL)
    assert run.wait().digest == reference.digest
    assert run.earliest_restart_since_loss_of("host1") > 2e9
    run.verify()


def test_our_tcp_is_within_a_tenth_of_linuxs():
    cases = ["short-flows 100KB 0%", "short-flows 1000KB 0%", "DCTCP", "50 ms 1%", "paused", "outage"]
    script = ROOT / "benchmarks/accuracy/compare.py"
    done = subprocess.run(
        [sys.executable, script, "--seeds", "2", "--jobs", "2", *cases], capture_output=True, text=True
    )
    assert done.returncode == 0, done.stdout + done.stderr
    assert done.stdout.count("%") > 15
