"""A change of a disk's speed reaches the requests that it has already, whether or not its instant was known ahead."""

import json

import pytest

from support.eventful import KINDS, python

SLOW, QUICK = {"bandwidth": "1KBps"}, {"bandwidth": "1GBps"}
AT_2S = {
    "at": {"at": "2s", "guest": "a"},
    "when": {"when": {"printed": "heal", "by": "b"}, "guest": "a"},
    "pick": {"at": "2s", "guest": {"last_printed": "ready", "among": "a"}},
}

# Each kind of wait has a process of its own, which prints when it was over.
WAITS = """
    import ctypes, mmap, struct
    libc, SIZE = ctypes.CDLL(None), 256 << 10

    def cold(name, flags=0):
        file = os.open(name, os.O_CREAT | os.O_RDWR)
        os.write(file, b"x" * SIZE), os.fsync(file), os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        return os.open(name, os.O_RDWR | flags)

    def address_of(buffer):
        return ctypes.addressof(ctypes.c_char.from_buffer(buffer))

    def asynchronous_read(file):
        context, buffer = ctypes.c_long(), mmap.mmap(-1, SIZE)
        request = bytearray(struct.pack("QIIHhIQQqQII", 0, 0, 0, 0, 0, file, address_of(buffer), SIZE, 0, 0, 0, 0))
        assert libc.syscall(206, 1, ctypes.byref(context)) == 0
        assert libc.syscall(209, context, 1, ctypes.byref(ctypes.c_long(address_of(request)))) == 1
        assert libc.syscall(208, context, 1, 1, ctypes.create_string_buffer(32), None) == 1

    waits = {
        "sync": lambda file: (os.write(file, bytes(4 * SIZE)), os.fsync(file)),
        "small sync": lambda file: (os.write(file, bytes(4096)), os.fdatasync(file)),
        "read": lambda file: os.read(file, SIZE),
        "fault": lambda file: mmap.mmap(file, 0)[0],
        "source": lambda file: os.write(os.pipe()[1], mmap.mmap(file, 4096)),
        "direct write": lambda file: os.write(file, mmap.mmap(-1, SIZE)),
        "direct and asynchronous": asynchronous_read,
    }
    files = {name: cold(name, os.O_DIRECT * ("direct" in name)) for name in waits}
    print("ready", file=sys.stderr)
    for name, wait in waits.items():
        if os.fork() == 0:
            until(1.5)
            wait(files[name])
            os.write(1, f"{json.dumps([name, time.monotonic() - 100])}\\n".encode())
            os._exit(0)
    assert not any(os.wait()[1] for _ in waits)
"""


def scenario_of(script, kind, events, **keys):
    guests = {"a": python(script, kind, **keys), "b": python("until(1.9); print('heal'); until(3)")}
    return {"duration": "4s", "guests": guests, "events": events}


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("how", AT_2S)
def test_every_wait_ends_once_a_slow_disk_is_healed(simclock, kind, how):
    events = [{"at": "1.4s", "guest": "a", "set": {"disk": SLOW}}, AT_2S[how] | {"set": {"disk": QUICK}}]
    scenario = scenario_of(WAITS, kind, events)
    run = simclock.run(scenario)
    ends = dict(map(json.loads, run.stdout("a").splitlines()))
    assert len(ends) == 7 and ends == pytest.approx(dict.fromkeys(ends, 2.02), abs=0.02)
    if how == "when":
        simclock.check_crash_changes_nothing(scenario, run)


ONE_WRITE = """
    import mmap
    file, buffer = os.open("file", os.O_CREAT | os.O_RDWR | os.O_DIRECT), mmap.mmap(-1, 204_800)
    os.write(file, buffer), os.fsync(file)
    print("ready", file=sys.stderr)
    until(1.5)
    os.pwrite(file, buffer, 0)
    print(time.monotonic() - 100)
"""


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("how", AT_2S)
def test_what_is_left_of_a_request_slows_down_with_its_disk(simclock, kind, how):
    events = [AT_2S[how] | {"set": {"disk": {"bandwidth": "50KBps"}}}]
    run = simclock.run(scenario_of(ONE_WRITE, kind, events, disk={"bandwidth": "300KBps"}))
    assert float(run.stdout("a")) == pytest.approx(2 + (204_800 - 150_000) / 50_000, abs=0.01)


@pytest.mark.parametrize("kind", KINDS)
def test_a_disk_follows_several_changes_while_its_guest_is_paused(simclock, kind):
    events = [{"at": "1.6s", "pause": "a", "for": "0.7s"}]
    events.append(AT_2S["pick"] | {"at": "1.7s", "set": {"disk": SLOW}, "for": "0.5s"})
    run = simclock.run(scenario_of(ONE_WRITE, kind, events, disk={"bandwidth": "300KBps"}))
    assert float(run.stdout("a")) == pytest.approx(2.2 + (204_800 - 60_500) / 300_000, abs=0.01)
