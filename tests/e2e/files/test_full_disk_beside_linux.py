"""What still works on a full disk, beside Linux's ext4 in a VM."""

import pytest

from support.python_guests import BOTH_KINDS, answer_to, python

pytestmark = pytest.mark.usefixtures("vm_kernel")

HELPERS = """
def works(call, *words):
    try:
        return call(*words) != 0
    except OSError as error:
        assert error.errno == errno.ENOSPC, error
        return False
def fill():
    log = os.open("filler", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    os.posix_fallocate(log, 0, (free() - 999) * 4096)
    for size in 1 << 20, 1024, 1024:
        while works(os.write, log, bytes(size)):
            pass
        os.sync()
    os.close(log)
def free():
    os.sync()
    return os.statvfs(".").f_bavail
"""


def on_small_disk(simclock, kind, script, **scenario):
    """On a much smaller one, a VM's ext4 has blocks of 1 KiB."""
    guest = {"kind": kind, "cpu": "free", "run": python(HELPERS + script), "disk": {"size": "1GiB"}}
    return simclock.run({"duration": "60s", "guests": {"a": guest}, **scenario}).stdout("a").split()


@BOTH_KINDS
def test_only_names_that_need_no_new_page_can_be_made(simclock, kind):
    script = """
os.mkdir("names"), open("other", "w"), fill()
print(works(os.mkdir, "folder"), works(os.symlink, "x" * 59, "short"), works(os.symlink, "x" * 60, "long"))
print(sum(works(open, f"names/{number:0100}", "w") for number in range(99)))
print(works(os.link, "other", "names/" + "a" * 100), works(os.rename, "other", "names/" + "b" * 100))
print(works(os.rename, "other", f"names/{0:0100}"))
os.unlink("filler")
print(works(os.mkdir, "folder"), all(works(open, f"names/{number:0100}", "w") for number in range(99)))
"""
    assert on_small_disk(simclock, kind, script) == "False True False 37 False False True True True".split()


@BOTH_KINDS
def test_a_folder_keeps_its_pages_until_it_is_removed(simclock, kind):
    script = """
before, names = free(), [f"folder/{number:040}" for number in range(2000)]
os.mkdir("folder"), print(before - free())
[open(name, "w").close() for name in names], print(28 <= (taken := before - free()) <= 38)
[os.unlink(name) for name in names], print(before - free() == taken)
os.rmdir("folder"), print(before - free())
"""
    assert on_small_disk(simclock, kind, script) == ["1", "True", "True", "0"]


@BOTH_KINDS
def test_a_power_loss_takes_back_the_pages_of_folders_with_their_names(simclock, kind):
    script = """
if not os.listdir():
    os.mkdir("kept"), os.sync(), os.rmdir("kept"), [os.mkdir(f"lost{number}") for number in range(9)]
    print(os.statvfs(".").f_bfree + 8, flush=True), time.sleep(9)
print(os.statvfs(".").f_bfree)
"""
    before, after = on_small_disk(simclock, kind, script, events=[{"at": "1s", "kill": "a", "for": "1s"}])
    assert abs(int(before) - int(after)) <= 1  # ext4 frees a page only with the commit.


@BOTH_KINDS
def test_a_disk_runs_out_of_inodes(simclock, kind):
    script = """
open("held", "w").close()
left = os.statvfs(".").f_ffree
print(os.statvfs(".").f_files, sum(works(os.mknod, str(name)) for name in range(left + 9)) == left)
print(works(os.mkdir, "folder"), works(os.open, ".", os.O_TMPFILE | os.O_RDWR), works(os.link, "held", "second"))
with open("held"):
    os.unlink("held"), os.unlink("second"), print(works(os.mknod, "next"))
print(works(os.mknod, "next"), os.statvfs(".").f_ffree)
"""
    assert on_small_disk(simclock, kind, script) == "65536 True False False True False True 0".split()


@BOTH_KINDS
@pytest.mark.parametrize("more, kept", [({}, 3), ({"disk": "empty"}, 0)])
def test_a_power_loss_gives_inodes_back(simclock, kind, more, kept):
    script = """
print(os.statvfs(".").f_ffree, flush=True)
if time.time() % 86400 < 1:
    [os.mknod(name) for name in "abc"], os.sync(), os.unlink("a"), [os.mkdir(name) for name in "wxyz"]
    unnamed = os.open(".", os.O_TMPFILE | os.O_RDWR)
    time.sleep(9)
"""
    before, after = on_small_disk(simclock, kind, script, events=[{"at": "1s", "kill": "a", "for": "1s", **more}])
    assert int(before) - int(after) == kept


@BOTH_KINDS
@pytest.mark.parametrize("mode, grows", [(0, "True"), (1, "False"), (16, "True")])
def test_a_failed_fallocate_keeps_all_that_it_could_get(simclock, kind, mode, grows):
    script = f"""
file, before = os.open("log", os.O_CREAT | os.O_WRONLY), free()
print(libc.fallocate(file, {mode}, ctypes.c_long(0), ctypes.c_long(2 << 30)), free())
print(os.fstat(file).st_blocks // 8 >= before, os.fstat(file).st_size > 900 << 20)
"""
    assert on_small_disk(simclock, kind, script) == ["-1", "0", "True", grows]


@BOTH_KINDS
def test_a_failed_fallocate_in_memory_takes_nothing(simclock, kind):
    script = """
file = os.open("/dev/shm/log", os.O_CREAT | os.O_WRONLY)
print(libc.fallocate(file, 0, ctypes.c_long(0), ctypes.c_long(1 << 40)), os.fstat(file).st_blocks)
"""
    assert answer_to(simclock, kind, script) == "-1 0"
