"""Programs in a VM get what Linux would give them, and what a process guest does."""

import errno
import re
import signal
import subprocess

import pytest

from support.harness import PROGRAMS
from support.open_bugs import output_of
from support.small_programs import c_source, compile_c
from support.vm_harness import compile_into, one_vm, python, vm

pytestmark = pytest.mark.usefixtures("vm_kernel")


def test_registers_start_clean_and_survive_a_signal(simclock, tmp_path):
    program = tmp_path / "cpu_state"
    subprocess.run(["cc", "-O1", "-static", "-Wl,-e,entry", "-o", program, PROGRAMS / "cpu_state.c"], check=True)
    run = simclock.run({"duration": "1s", "guests": {"box": {"kind": "vm", "run": "./cpu_state"}}})
    assert run.stdout("box") == subprocess.run(program, capture_output=True, text=True, check=True).stdout
    assert "at the start: 0\n" in run.stdout("box")


def test_a_signals_frame_fits_the_least_stack_and_overflows_none(simclock, tmp_path):
    compile_into(tmp_path, "small_signal_stack")
    run = simclock.run({"duration": "1s", "guests": {"box": {"kind": "vm", "run": "./small_signal_stack"}}})
    assert [set(map(int, line.split())) for line in run.stdout("box").splitlines()] == [{0}, {signal.SIGSEGV}]


@pytest.mark.parametrize("user", ["guest", "root"])
def test_all_the_signals_that_wait_through_a_pause_arrive(simclock, user):
    script = """
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGRTMAX, signal.SIGUSR1, signal.SIGUSR2])
try:
    for _ in range(9999):  # More than may be queued.
        signal.pthread_kill(threading.get_ident(), signal.SIGRTMAX)
except BlockingIOError:
    print(signal.sigwait([signal.SIGUSR2]).name, time.monotonic_ns())
"""
    events = [
        {"at": "1s", "pause": "box", "for": "2s"},
        {"at": "1100ms", "every": "1ms", "count": 900, "signal": "box", "with": "SIGUSR1"},
        {"at": "2500ms", "signal": "box", "with": "SIGUSR2"},
    ]
    box = python(script, memory="64MiB", user=user)
    scenario = {
        "duration": "9s",
        "guests": {"box": box, "other": {"run": "ping -c 900 -i 0.004 box"}},
        "events": events,
    }
    run = simclock.run(scenario, cores=1)
    name, nanoseconds = run.stdout("box").split()
    assert name == "SIGUSR2" and 103e9 < int(nanoseconds) < 103.01e9
    assert simclock.run(scenario, hosts=2, placement="spread").digest == run.digest


def test_the_vsyscall_page_tells_simulated_time(simclock):
    script = """
import ctypes as c
entry = lambda number: c.CFUNCTYPE(c.c_long, c.c_void_p, c.c_void_p)(0xFFFFFFFFFF600000 + 1024 * number)
day, core = (c.c_long * 2)(), (c.c_int * 1)(9)
print(entry(0)(day, None), day[0], entry(1)(None, None), entry(2)(core, None), core[0])
"""
    run = simclock.run({"duration": "1s", "epoch": "2001-09-09T01:46:40Z", "guests": {"box": python(script)}})
    assert run.stdout("box") == "0 1000000000 1000000000 0 0\n"


def test_a_bad_pointer_to_the_vsyscall_page_is_a_fault(simclock):
    script = "import ctypes as c; c.CFUNCTYPE(c.c_long, c.c_long)(0xFFFFFFFFFF600400)(8)"
    simclock.run({"duration": "1s", "guests": {"box": python(script, expect="SIGSEGV")}})


def test_random_bytes_do_not_depend_on_later_events(simclock):
    script = "od -N16 /dev/urandom; sleep 70; od -N16 /dev/urandom; cat /proc/self/maps"
    pauses = [{"at": "80s", "every": "10ms", "count": 900, "pause": "box", "for": "1ms"}]
    plain, eventful = (simclock.run(one_vm(script, events) | {"duration": "99s"}) for events in ([], pauses))
    assert plain.stdout("box") == eventful.stdout("box")


@pytest.mark.parametrize("memory", ["64MiB", "128MiB"])
@pytest.mark.parametrize(
    "leak",
    ["perl -e 'push @kept, q(x) x 1000 while 1'", "/usr/bin/python3 -c '[str(n) for n in range(10**9)]'"],
    ids=["perl", "python"],
)
def test_a_program_that_leaks_is_killed(simclock, memory, leak):
    assert simclock.run(one_vm(leak + "; echo $?", memory=memory), stuck_timeout="60s").stdout("box") == "137\n"


def test_a_fork_that_finds_no_memory_fails(simclock):
    script = """
import mmap
kept = mmap.mmap(-1, 40 << 20, mmap.MAP_PRIVATE)
try:
    os.fork()
except OSError as error:
    print(error.errno)
"""
    box = python(script, memory="128MiB", sysctl={"vm.overcommit_memory": 2})
    assert simclock.run({"duration": "1s", "guests": {"box": box}}).stdout("box") == f"{errno.ENOMEM}\n"


def test_a_kernel_that_waits_for_a_killed_programs_memory_lets_it_die(simclock):
    # The shell's death must free enough for init to report it, or Linux may panic with nobody left to kill.
    script = """
        echo kept >file; sync; ballast=$(printf %1000000s)
        for place in /dev/shm /run/lock; do cat /dev/zero >$place/filler; done; sleep 99
    """
    run = simclock.run(one_vm(script, memory="64MiB"), stuck_timeout="60s", status=1)
    assert "box: sh was killed by SIGKILL" in run.summary["reason"]
    assert (run.files("box") / "file").read_text() == "kept\n"


def test_packets_kept_through_a_pause_all_arrive_though_no_page_is_free(simclock):
    store = """
end = socket.socket(type=socket.SOCK_DGRAM)
end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
end.bind(("", 9))
table = os.open("/tmp/table", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
while int(open("/proc/meminfo").read().split()[4]) > 1400:  # Free kilobytes.
    os.write(table, bytes(1 << 16))
assert time.monotonic() < 120
print([end.recv(2000)[:2] for _ in range(1000)] == [number.to_bytes(2) for number in range(1000)])
"""
    client = """
time.sleep(20.5)
end = socket.socket(type=socket.SOCK_DGRAM)
for number in range(1000):
    end.sendto(number.to_bytes(2) * 700, ("box", 9))
"""
    # So small a reserve is what a busy machine has left of it.
    settings = {"vm.min_free_kbytes": 256, "net.ipv4.udp_mem": "9000 9000 9000", "net.core.rmem_max": 4 << 20}
    guests = {"box": python(store, memory="64MiB", sysctl=settings), "client": python(client, "process")}
    scenario = {"duration": "30s", "guests": guests, "events": [{"at": "20s", "pause": "box", "for": "2s"}]}
    run = simclock.run(scenario)
    assert run.stdout("box") == "True\n"
    assert simclock.run(scenario, hosts=2).digest == run.digest


def test_socket_buffers_may_be_as_large_as_a_process_guests(simclock):
    script = """
end = socket.socket()
for option in socket.SO_SNDBUF, socket.SO_RCVBUF:
    end.setsockopt(socket.SOL_SOCKET, option, 1 << 30)
    print(end.getsockopt(socket.SOL_SOCKET, option))
"""
    run = simclock.run({"duration": "1s", "guests": {kind: python(script, kind) for kind in ("vm", "process")}})
    assert run.stdout("vm") == run.stdout("process") == "8388608\n" * 2


@pytest.mark.parametrize("flows", [2, 8])
def test_a_request_beside_bulk_flows_waits_as_long_as_in_a_process_guest(simclock, flows):
    server = """
def serve(peer):
    while data := peer.recv(1 << 17):
        peer.sendall(data.strip(bytes(1)))
listener = socket.create_server(("", 9))
while True:
    threading.Thread(target=serve, args=[listener.accept()[0]]).start()
"""
    client = f"""
time.sleep(0.2)
asker, *others = (socket.create_connection(("server", 9)) for _ in range({flows} + 1))
for end in others:
    threading.Thread(target=end.sendall, args=[bytes(40 << 20)], daemon=True).start()
time.sleep(1.5)
began = time.monotonic()
for _ in range(20):
    asker.send(b"?")
    asker.recv(1)
print(time.monotonic() - began)
"""
    waits = {}
    for kind in "vm", "process":
        guests = {
            "server": python(server, "process", cpu="free", expect="running"),
            "client": python(client, kind, cpu="free", access={"bandwidth": "100Mbps"}),
        }
        waits[kind] = float(simclock.run({"duration": "9s", "trace": "off", "guests": guests}).stdout("client"))
    assert waits["vm"] == pytest.approx(waits["process"], rel=0.1)


CHASE = c_source("vms/chase.c")


def test_load_that_a_vm_hides_is_named(simclock):
    """The figure is what the default model charges, which here is nearly all for cache misses."""
    program = compile_c(simclock, CHASE)
    guests = {
        "busy": {"kind": "vm", "cpu": "free", "run": f"{program} 100"},
        "idle": vm("sleep 1", cpu="free"),
        "paid": {"kind": "vm", "run": f"{program} 5"},
    }
    run = simclock.run({"duration": "9s", "guests": guests})
    hidden = [warning for warning in run.summary["warnings"] if "hid real load" in warning]
    assert [warning.partition(":")[0] for warning in hidden] == ["busy"]
    assert float(re.search(r"about (\S+) s", hidden[0])[1]) == pytest.approx(20 * float(run.stdout("paid")), rel=0.4)


LEASE = """
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(void) {
  struct timespec began, now;
  clock_gettime(CLOCK_REALTIME, &began);
  do {
    IDLE;
    clock_gettime(CLOCK_REALTIME, &now);
  } while (now.tv_sec == began.tv_sec);
  printf("%ld", now.tv_sec - began.tv_sec);
}
"""


@pytest.mark.parametrize("cpu", ["modelled", "free"])
@pytest.mark.parametrize("idle", ["usleep(10000)", ""], ids=["sleeping", "busy"])
def test_what_came_during_a_pause_takes_effect_before_a_program_goes_on(simclock, idle, cpu):
    guest = {"kind": "vm", "cpu": cpu, "run": compile_c(simclock, LEASE, f"-DIDLE={idle}")}
    events = [{"at": "3ms", "pause": name, "for": "1s"} for name in ("stepped", "killed")] + [
        {"at": "400ms", "guest": "stepped", "set": {"clock": {"offset": "1h"}}},
        {"at": "500ms", "guest": "stepped", "set": {"clock": {"offset": "2h"}}},
        {"at": "500ms", "signal": "killed", "with": "SIGKILL"},
    ]
    run = simclock.run({"duration": "2s", "guests": {"stepped": guest, "killed": guest}, "events": events})
    assert (run.stdout("stepped"), run.stdout("killed")) == ("7201", "")


def test_a_program_that_was_stopped_in_a_pause_makes_no_more_calls(simclock):
    source = c_source("vms/program_was_stopped_pause_makes.c")
    guests = {
        f"box{number}": {"kind": "vm", "run": compile_c(simclock, source), "expect": "running"} for number in range(4)
    }
    events = [{"at": f"{3000 + 7 * number}us", "pause": name, "for": "1s"} for number, name in enumerate(guests)]
    events += [{"at": "500ms", "signal": name, "with": "SIGSTOP"} for name in guests]
    stopped, paused = (
        simclock.run({"duration": end, "guests": guests, "events": events}) for end in ("1100ms", "600ms")
    )
    assert [stopped.stdout(name) for name in guests] == [paused.stdout(name) for name in guests]


def test_a_call_that_a_signal_event_put_off_is_made_once_after_the_handler(simclock):
    source = c_source("vms/call_signal_event_put_off.c")
    guests = {f"box{number}": {"kind": "vm", "run": compile_c(simclock, source)} for number in range(4)}
    events = [{"at": f"{1500 + 7 * number}us", "pause": name, "for": "1s"} for number, name in enumerate(guests)]
    events += [{"at": "500ms", "signal": name, "with": "SIGUSR1"} for name in guests]
    whole, paused = (
        simclock.run({"duration": end, "guests": guests, "events": events}, status=status)
        for end, status in (("2s", 0), ("600ms", 1))
    )
    for name in guests:
        before, after = whole.stdout(name).split("signal\n")
        assert before == paused.stdout(name) and before and after
        assert (before + after).split() == [str(line) for line in range(2000)]


# A queued signal may take the reserve that interrupts have.
EXHAUSTER = c_source("vms/exhauster.c")


def test_the_clock_is_stepped_though_no_memory_is_free(simclock):
    program = compile_c(simclock, EXHAUSTER, "-w", "-static")
    guest = {"kind": "vm", "run": program, "user": "root", "memory": "64MiB", "sysctl": {"vm.min_free_kbytes": 256}}
    events = [{"at": "4s", "guest": "box", "set": {"clock": {"offset": "1h"}}}]
    assert simclock.run({"duration": "9s", "guests": {"box": guest}, "events": events}).stdout("box") == "3605"


def test_init_takes_no_signal_from_a_program_for_an_order(simclock):
    source = c_source("vms/init_takes_no_signal_from.c")
    guest = {"kind": "vm", "run": compile_c(simclock, source), "user": "root"}
    assert simclock.run({"duration": "1s", "guests": {"box": guest}}).stdout("box") == "0"


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_program_may_reserve_terabytes_of_addresses(simclock, kind):
    """Java's ZGC does so as it starts."""
    source = c_source("vms/program_may_reserve_terabytes_addresses.c")
    guest = {"kind": kind, "run": compile_c(simclock, source)}
    assert simclock.run({"duration": "1s", "guests": {"box": guest}}).stdout("box") == "reserved"


def test_init_takes_no_signal_that_is_made_to_look_like_a_timers_for_an_order(simclock):
    source = c_source("vms/init_takes_no_signal_made.c")
    guest = {"kind": "vm", "run": compile_c(simclock, source), "user": "root"}
    assert simclock.run({"duration": "1s", "guests": {"box": guest}}).stdout("box") == "0"


@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_a_debuggers_hardware_watchpoints_fire(simclock, cpu):
    guest = {"kind": "vm", "cpu": cpu, "run": compile_c(simclock, (PROGRAMS / "watchpoints.c").read_text())}
    assert simclock.run({"duration": "1s", "guests": {"box": guest}}).stdout("box").splitlines() == [
        "unaligned 1",
        "signal 5 code 4 met 1 value 1",
        "signal 5 code 4 met 1 value 2",
        "signal 5 code 4 met 2 value 2",
    ]


@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_a_debugger_sees_at_each_watchpoint_what_it_does_natively(simclock, tmp_path, cpu):
    program = compile_c(simclock, (PROGRAMS / "watched_instructions.c").read_text())
    native = subprocess.check_output(tmp_path / program, text=True).splitlines()
    assert native.count("status 0") == 2 and len(native) > 1000
    run = simclock.run({"duration": "9s", "guests": {"box": {"kind": "vm", "cpu": cpu, "run": program}}})
    assert run.stdout("box").splitlines() == native


@pytest.mark.parametrize("control", [0, 0x10001, 1], ids=["none", "watchpoint", "breakpoint"])
def test_a_thread_with_a_watchpoint_pays_for_its_computing(simclock, control):
    source = """
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static char untouched;
int main(void) {
  const pid_t child = fork();
  if (child == 0) {
    ptrace(PTRACE_TRACEME, 0, 0, 0);
    raise(SIGSTOP);
    const clock_t began = clock();
    for (volatile int step = 0; step < 10000000; ++step) {}
    return printf("%ld", clock() - began) < 0;
  }
  wait(NULL);
  ptrace(PTRACE_POKEUSER, child, offsetof(struct user, u_debugreg[0]), &untouched);
  ptrace(PTRACE_POKEUSER, child, offsetof(struct user, u_debugreg[7]), CONTROL);
  ptrace(PTRACE_CONT, child, 0, 0);
  wait(NULL);
}
"""
    guest = {"kind": "vm", "run": compile_c(simclock, source, f"-DCONTROL={control}L")}
    assert int(simclock.run({"duration": "1s", "guests": {"box": guest}}).stdout("box")) > 1000


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_standard_output_may_be_opened_to_read_as_well(simclock, kind):
    run = simclock.run(one_vm("echo a 1<>/dev/stdout && echo b 1<>/dev/stderr && cat </dev/stderr", kind=kind))
    assert (run.stdout("box"), run.stderr("box")) == ("a\n", "b\n")


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_guests_name_resolves_with_a_final_dot(simclock, kind):
    guest = vm("for name in a a.; do getent ahostsv4 $name | grep -c '^10.0.0.1 .*STREAM'; done; true", kind=kind)
    assert output_of(simclock, guest).split() == ["1", "1"]


def test_no_final_dot_shows_in_an_addresss_names(simclock):
    run = simclock.run({"duration": "9s", "guests": {"a": vm("getent hosts 10.0.0.2"), "b": {"run": "true"}}})
    assert run.stdout("a").split() == ["10.0.0.2", "b"]
