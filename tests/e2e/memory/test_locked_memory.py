"""What locking does to a program's memory and to the cache. A VM shows what Linux does."""

from errno import ENOMEM, EPERM

import pytest

from support.open_bugs import output_of
from support.python_guests import BOTH_KINDS, python
from support.short_programs import program_of

pytestmark = pytest.mark.usefixtures("vm_kernel")

PRELUDE = """
import resource
MB, MCL_CURRENT, MCL_FUTURE, MCL_ONFAULT = 1 << 20, 1, 2, 4
def start_of(view):
    return ctypes.byref(ctypes.c_char.from_buffer(view))

def is_cached(file, page=0):
    view, resident = mmap.mmap(file, 4096, offset=page * 4096), ctypes.c_ubyte()
    assert libc.mincore(start_of(view), 4096, ctypes.byref(resident)) == 0
    return resident.value & 1

def survives(file, page=0):
    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
    return is_cached(file, page)

def growth(action):
    size = lambda: int(open("/proc/self/statm").read().split()[1]) * 4096
    before, kept = size(), action()
    return round((size() - before) / (8 * MB))
"""

CASES = {
    "a_lock_lasts_as_long_as_its_mapping": (
        """
file = uncached_file()
one, other = mmap.mmap(file, 0), mmap.mmap(file, 0)
assert libc.mlock(start_of(one), 1) == libc.mlock(start_of(other), 1) == 0
one.close()
print(survives(file))
other.close()
print(survives(file))
""",
        "1 0",
    ),
    "a_lock_ends_with_its_process": (
        """
file = uncached_file()
if os.fork() == 0:
    view = mmap.mmap(file, 0)
    assert libc.mlock(start_of(view), 1) == 0
    print(survives(file), flush=True)
    os._exit(0)
os.wait()
print(survives(file))
""",
        "1 0",
    ),
    "a_lock_on_fault_keeps_what_was_used": (
        """
file = uncached_file(256)
view = mmap.mmap(file, 0)
view.madvise(mmap.MADV_RANDOM)
assert libc.syscall(325, start_of(view), MB, 1) == 0
os.pread(file, 1, 200 * 4096)
print(survives(file), view[0], survives(file), survives(file, 200))
""",
        "0 120 1 0",
    ),
    "mlockall_populates_what_comes_later": (
        """
new = lambda: mmap.mmap(-1, 8 * MB, mmap.MAP_PRIVATE)
file = uncached_file()
assert libc.mlockall(MCL_FUTURE | MCL_ONFAULT) == 0
print(growth(new))
assert libc.mlockall(MCL_FUTURE) == 0
view = new()
print(growth(new), growth(lambda: view.resize(16 * MB)), growth(lambda: libc.sbrk(8 * MB)))
libc.mmap.restype = ctypes.c_void_p
closed = ctypes.c_void_p(libc.mmap(None, 8 * MB, 0, 0x22, -1, 0))
print(growth(lambda: libc.mprotect(closed, 8 * MB, 3)))
kept = mmap.mmap(file, 0)
assert libc.munlockall() == 0
print(is_cached(file))
""",
        "0 1 1 1 1 1",
    ),
}


@BOTH_KINDS
@pytest.mark.parametrize("name", CASES)
def test_a_lock_does_as_on_linux(simclock, name, kind):
    script, answer = CASES[name]
    guest = {"kind": kind, "cpu": "free", "user": "root", "run": python(PRELUDE + script)}
    assert output_of(simclock, guest).split() == answer.split()


@BOTH_KINDS
def test_a_small_program_can_lock_all_within_linuxs_usual_limit(simclock, kind):
    source = """#include <sys/resource.h>
    int main(void) {
      struct rusage usage;
      setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){8 << 20, 8 << 20});
      printf("%d ", mlockall(MCL_CURRENT | MCL_FUTURE));
      printf("%d", getrusage(RUSAGE_SELF, &usage) == 0 && usage.ru_maxrss < 8 << 10);
    }"""
    assert output_of(simclock, {"kind": kind, "run": program_of(simclock, source)}) == "0 1"


@BOTH_KINDS
def test_a_users_locked_segments_count_together_until_they_are_unlocked_or_gone(simclock, kind):
    source = """#include <errno.h>
    #include <sys/resource.h>
    #include <sys/shm.h>
    void ask(int segment, int command) { printf("%d ", shmctl(segment, command, 0) == 0 ? 0 : errno); }
    int main(void) {
      int one = shmget(0, 4097, 0600), other = shmget(0, 4097, 0600);
      setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){3 * 4096, 3 * 4096});
      ask(one, SHM_LOCK), ask(one, SHM_LOCK), ask(other, SHM_LOCK);
      ask(one, SHM_UNLOCK), ask(other, SHM_LOCK), ask(one, SHM_LOCK);
      ask(other, IPC_RMID), ask(one, SHM_LOCK);
      setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){0, 0});
      ask(one, SHM_LOCK), ask(one, SHM_UNLOCK);
    }"""
    answers = output_of(simclock, {"kind": kind, "run": program_of(simclock, source)})
    assert list(map(int, answers.split())) == [0, 0, ENOMEM, 0, 0, ENOMEM, 0, 0, EPERM, 0]


def test_files_can_be_used_beside_locks_that_fill_the_cache_and_a_restore_keeps_them(simclock):
    script = """
file, other = os.open("locked", os.O_RDWR | os.O_CREAT), uncached_file(2048)
for _ in range(57):  # The cache has 56 MiB.
    os.write(file, b"y" * MB)
os.fsync(file)
view = mmap.mmap(file, 0)
assert libc.mlock(start_of(view), len(view)) == 0
for _ in range(10):
    assert mmap.mmap(other, 0)[::4096] == b"x" * 2048
    time.sleep(0.1)
print(all(is_cached(file, page) for page in range(0, 57 * 256, 61)))
"""
    scenario = {"duration": "60s", "guests": {"a": {"cpu": "free", "memory": "64MiB", "run": python(PRELUDE + script)}}}
    assert output_of(simclock, scenario["guests"]["a"]) == "True"
    simclock.check_crash_changes_nothing(scenario, simclock.start(scenario))
