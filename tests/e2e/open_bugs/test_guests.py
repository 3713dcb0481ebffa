"""Open bugs of a single guest."""

import json

from support.open_bugs import beside_linux, on_the_way, open_bug, output_of
from support.python_guests import answer_to, python
from support.small_programs import c_source, compile_c


@beside_linux("shared anonymous memory is not counted")
def test_shared_memory_counts_against_the_limit(simclock, vm_kernel, kind):
    script = """
if os.fork() == 0:
    views = [mmap.mmap(-1, 1 << 20) for _ in range(200)]
    for view in views:
        view.write(b"x" * len(view))
    os._exit(0)
print(os.waitstatus_to_exitcode(os.wait()[1]))
"""
    assert output_of(simclock, {"kind": kind, "cpu": "free", "memory": "128MiB", "run": python(script)}) == "-9"


@beside_linux("the journal's commit does not use the disk")
def test_a_stalled_disk_holds_up_a_program_that_never_syncs(simclock, vm_kernel, kind):
    script = """
longest, file = 0, os.open("log", os.O_WRONLY | os.O_CREAT)
for _ in range(200):
    began = time.monotonic()
    os.write(file, b"x" * 4096)
    longest = max(longest, time.monotonic() - began)
    time.sleep(0.1)
print(longest > 1)
"""
    stall = {"at": "1s", "guest": "a", "set": {"disk": {"latency": "30s"}}, "for": "20s"}
    assert answer_to(simclock, kind, script, duration="200s", events=[stall]) == "True"


@open_bug("the program's code runs on the host's CPU")
def test_rdrand_follows_the_seed_in_a_measured_guest(simclock):
    guest = {"cpu": "measured", "run": compile_c(simclock, c_source("vms/rdrand_repeats.c"))}
    assert output_of(simclock, guest) == output_of(simclock, guest)


@open_bug("the return of the power is called a start")
def test_a_kill_that_ends_inside_a_crash_starts_nothing(simclock):
    events = [{"at": "1s", "crash": "a", "for": "4s"}, {"at": "2s", "kill": "a", "for": "1s"}]
    guest = {"run": ["sh", "-c", "echo up; sleep 99"], "expect": "running"}
    with on_the_way():
        run = simclock.run({"duration": "9s", "guests": {"a": guest}, "events": events})
        assert run.stdout("a") == "up\nup\n"
    assert json.dumps(run.summary).count("Started") == 1
