"""No failure, limit or device of a host reaches a VM's programs, and they never reach the host."""

import contextlib
import errno
import os
import resource
import signal
import time
from pathlib import Path

import pytest

from support.harness import Run, children_of, family_of, signal_family, wait_for
from support.small_programs import c_source, compile_c
from support.vm_harness import compile_into, kernels_of, one_vm, status_of, vm

pytestmark = pytest.mark.usefixtures("vm_kernel")

# It is silent until its end, and forks all the time. At its end it needs more processes at once than before.
JOB = "perl -e 'for (1..40) { select undef, undef, undef, 0.1; system(q(true)) == 0 or die }'; echo $? | tee result"
JOB += "; for each in $(seq 9); do sleep 1 & done; wait"


def size_of_kernels_mappings(pid):
    ranges = [line.split()[0].split("-") for line in Path(f"/proc/{pid}/maps").read_text().splitlines()]
    return sum(int(end, 16) - int(start, 16) for start, end in ranges if int(start, 16) >= 1 << 46)


def command_of(pid):
    return Path(f"/proc/{pid}/cmdline").read_text()


def kernel_and_worker_of(run):
    """Programs are children of the kernel, and the kernel is the worker's."""
    for pid in kernels_of(run):
        with contextlib.suppress(OSError):
            parent = status_of(pid, "PPid")
            if command_of(pid).startswith("linux\0") and "simclock-worker" in command_of(parent):
                return pid, parent
    return None, None


def kernel_of(run):
    return kernel_and_worker_of(run)[0]


def worker_of(run):
    return kernel_and_worker_of(run)[1]


def wait_until(run, seconds):
    wait_for(lambda: any(line["virtual_ns"] >= seconds * 1e9 for line in run.progress), f"{seconds} s")


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_programs_do_not_run_on_the_host_when_their_kernel_dies(simclock, tmp_path, kind):
    compile_into(tmp_path, "folder_makers")
    marker = tmp_path / "made-by-a-guest"
    guest = {"kind": kind, "run": ["./folder_makers", str(marker)], "expect": "running"}
    for _ in range(3):
        with simclock.held_at(2):
            run = simclock.start({"duration": "9s", "end_early": False, "guests": {"box": guest}}, cores=1)
            wait_until(run, 2)
            kernel = (
                kernel_of(run)
                if kind == "vm"
                else max(family_of(run.process.pid), key=lambda pid: len(children_of(pid)))
            )
            programs = children_of(kernel)
            assert len(programs) >= 200
            for pid in programs:  # On the kernel's core, they would get no turn while it dies.
                os.sched_setaffinity(
                    pid, (os.sched_getaffinity(0) - os.sched_getaffinity(kernel)) or os.sched_getaffinity(0)
                )
            os.kill(kernel, signal.SIGKILL)
            wait_for(lambda: not any(os.path.exists(f"/proc/{pid}/cwd") for pid in programs), "the programs to end")
            assert not marker.exists()
        assert run.wait().stdout("box") == "200\n"


def send(number):
    return lambda pid: os.kill(pid, number)


def starve(pid):
    for limit in resource.RLIMIT_NPROC, resource.RLIMIT_AS:  # Root is exempt from the first.
        resource.prlimit(pid, limit, (1, 1))


BLOWS = {name: send(signal.Signals[name]) for name in ("SIGKILL", "SIGTERM", "SIGSEGV", "SIGTRAP")} | {"limit": starve}


@pytest.mark.parametrize("victim", ["kernel", "init", "programs"])
@pytest.mark.parametrize("blow", BLOWS)
def test_what_the_host_does_to_a_vms_processes_is_recovered_from(simclock, victim, blow):
    simclock.expects_own_faults = blow == "SIGSEGV"
    calm = simclock.run(one_vm(JOB), cores=1)
    with simclock.held_at(2):
        hurt = simclock.start(one_vm(JOB), cores=1)
        wait_until(hurt, 2)
        kernel = kernel_of(hurt)
        init, *programs = children_of(kernel)  # Apart, since init's death would hide what the others have seen.
        for pid in {"kernel": [kernel], "init": [init], "programs": programs}[victim]:
            BLOWS[blow](pid)
    assert hurt.wait().digest == calm.digest
    assert len(hurt.summary["recoveries"]) == 1
    assert hurt.stdout("box") == (hurt.files("box") / "result").read_text() == "0\n"


def test_a_vm_that_is_killed_again_as_it_is_restored_goes_on(simclock):
    scenario = one_vm("perl -e 'select undef, undef, undef, 0.01 for 1..500'; echo done | tee result")
    with simclock.held_at(3):
        run = simclock.start(scenario, hosts=2, cores=1, checkpoint_every="50ms")
        wait_for(lambda: any(line["checkpoint_ns"] >= 2e9 for line in run.progress), "a checkpoint")
        first, worker = kernel_and_worker_of(run)
        os.kill(worker, signal.SIGKILL)
        second = wait_for(lambda: (kernel := kernel_of(run)) != first and kernel, "the VM to be restored")
        os.kill(second, signal.SIGKILL)
    assert run.wait().stdout("box") == (run.files("box") / "result").read_text() == "done\n"
    assert run.digest == simclock.run(scenario).digest
    assert run.summary["recoveries"][0]["resumed_from_ns"] >= 2e9


def test_pauses_of_the_host_while_a_vm_boots_change_nothing(simclock):
    restarts = [{"at": "100ms", "every": "100ms", "count": 40, "kill": "box", "for": "10ms"}]
    scenario = one_vm("od -N8 /dev/urandom; sleep 99", restarts, memory="64MiB", expect="running")
    calm = simclock.run(scenario, cores=1)
    with simclock.held_at(4):
        paused = simclock.start(scenario, cores=1)
        worker = wait_for(lambda: worker_of(paused), "a kernel")
        pauses = 0
        while paused.status is None and not any(line["virtual_ns"] >= 4e9 for line in paused.progress):
            for _ in range(50):
                for kernel in children_of(worker):
                    signal_family(kernel, signal.SIGSTOP)
                    signal_family(kernel, signal.SIGCONT)
                    pauses += 1
                time.sleep(0.0001)
    assert paused.wait().digest == calm.digest
    assert pauses > 0 and paused.summary["recoveries"] == []


def test_a_program_may_scatter_more_pages_than_the_host_would_map(simclock, tmp_path):
    compile_into(tmp_path, "scattered_memory")
    run = simclock.run({"duration": "9s", "guests": {"box": {"kind": "vm", "run": "./scattered_memory"}}})
    assert run.stdout("box") == "child 69999\nparent 70000\nprotected\n"


def test_mappings_that_the_host_drops_leave_no_trace(simclock):
    script = """
import os, resource, time
time.sleep(3)
table = bytearray(60 << 20)
for turn in range(3):
    if os.fork() == 0:
        os._exit(sum(table[::4096]) % 256)
    table[::4096] = bytes([turn + 1]) * (15 << 10)
    print(os.wait(), sum(table[::4096]), time.monotonic_ns(), resource.getrusage(resource.RUSAGE_SELF), os.urandom(8))
"""
    scenario = {"duration": "9s", "guests": {"box": {"kind": "vm", "run": ["/usr/bin/python3", "-uc", script]}}}
    roomy = simclock.run(scenario, cores=1)
    with simclock.held_at(2):
        cramped = simclock.start(scenario, cores=1)
        wait_until(cramped, 2)
        for pid in children_of(kernel_of(cramped)):  # The host refuses them as it does past its limit on mappings.
            limit = size_of_kernels_mappings(pid) + (32 << 20)
            resource.prlimit(pid, resource.RLIMIT_AS, (limit, limit))
    assert cramped.wait().stdout("box") == roomy.stdout("box")
    assert cramped.digest == roomy.digest and cramped.summary["recoveries"] == []


def test_a_vm_needs_no_mapping_that_hosts_treat_differently(simclock):
    """Only a privileged host maps the lowest pages. One with protection keys may refuse to read a page of only code."""
    low = "perl -e 'print syscall(9, 4096, 4096, 3, 0x32, -1, 0), q( ), $! + 0'"  # mmap, at a fixed address.
    with simclock.held_at(2):
        run = simclock.start(one_vm(low + "; (sleep 3; true) & wait", user="root"), cores=1)
        wait_until(run, 2)
        listings = [Path(f"/proc/{pid}/maps").read_text() for pid in children_of(kernel_of(run))]
    rights = {line.split()[1] for text in listings for line in text.splitlines() if "vm-memory" in line}
    assert "r-xs" in rights and "--xs" not in rights
    assert run.wait().stdout("box") == f"-1 {errno.EPERM}"


def test_no_sysctl_lets_a_stack_grow_into_the_lowest_pages(simclock):
    source = c_source("vms/no_sysctl_lets_stack_grow.c")
    keys = {"user": "root", "sysctl": {"vm.mmap_min_addr": 0}, "expect": "SIGSEGV"}
    simclock.run({"duration": "1s", "guests": {"box": {"kind": "vm", "run": compile_c(simclock, source), **keys}}})


def test_a_host_that_must_randomise_addresses_is_refused(simclock, tmp_path):
    out = simclock.fresh_path("results")
    words = ["run", simclock.scenario_file(one_vm("head -n 1 /proc/meminfo")), "--out", out, "--cores", "1"]
    run = Run(simclock, out, words, [compile_into(tmp_path, "without_personality")]).wait(status=2)
    assert "host0" in run.said and "personality" in run.said and not (out / "summary.json").exists()


def test_a_host_that_refuses_ptrace_gives_the_same_result(simclock):
    scenario = one_vm("trap 'echo caught' USR1; kill -USR1 $$; head -n 2 /proc/meminfo")
    plain = simclock.run(scenario, cores=1)
    out = simclock.fresh_path("results")
    words = ["run", simclock.scenario_file(scenario), "--out", out, "--cores", "1"]
    refuser = compile_c(simclock, c_source("without_personality.c").replace("SYS_personality", "SYS_ptrace"))
    run = Run(simclock, out, words, [refuser]).wait()
    assert run.stdout("box") == plain.stdout("box") and run.stdout("box").startswith("caught\nMemTotal")
    assert run.digest == plain.digest and run.summary["recoveries"] == []


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_only_vms_are_refused_where_memory_may_not_become_executable(simclock, kind):
    out = simclock.fresh_path("results")
    # Linux has had PR_SET_MDWE since 6.3.
    script = "print(ctypes.CDLL(None).prctl(65, 1, 0, 0, 0), flush=True); os.execv(sys.argv[1], sys.argv[1:])"
    words = ["run", simclock.scenario_file(one_vm("true", kind=kind)), "--out", out]
    run = Run(simclock, out, words, ["/usr/bin/python3", "-c", "import ctypes, os, sys; " + script]).wait(status=None)
    is_refused = kind == "vm" and run.said.startswith("0\n")
    assert (run.status, "MemoryDenyWriteExecute" in run.said) == ((2, True) if is_refused else (0, False))


def test_the_tree_that_a_vm_is_formatted_from_shows_no_device_of_the_host(simclock):
    # A newer mount passes its options one by one, and hostfs takes a bare path only in the old call.
    mount = "LIBMOUNT_FORCE_MOUNT2=always mount -t hostfs -o /. none /host"
    script = f"mkdir /host && {mount} && cd /host && find dev proc run sys -maxdepth 1"
    run = simclock.run(one_vm(script + " && ! test -e sys/dev/block", user="root"))
    assert run.stdout("box").split() == ["dev", "proc", "run", "sys"]


def test_many_vms_on_a_cluster_survive_the_loss_of_a_host(simclock, make_rig):
    talkers = vm("ping -q -c 20 -i 0.2 box0 | tee result", count=12, memory="64MiB")
    scenario = {"duration": "9s", "guests": {"box": talkers}, "events": [{"at": "1s", "kill": "box5", "for": "1s"}]}
    on_one_worker = simclock.run(scenario, cores=1)
    rig = make_rig(3)
    with simclock.held_at(3):
        run = rig.start(scenario, cores=1, checkpoint_every="50ms", host_timeout="2s")
        wait_for(lambda: any(line["checkpoint_ns"] >= 2e9 for line in run.progress), "a checkpoint")
        victim = next(number for number, host in enumerate(run.hosts) if host["guests"])
        rig.kill_agent(victim)
    assert run.wait().digest == on_one_worker.digest
    assert run.earliest_restart_since_loss_of(f"host{victim}") >= 2e9
    assert run.everything_guests_left() == on_one_worker.everything_guests_left()
