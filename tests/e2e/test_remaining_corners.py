"""Rare cases that the fixes of larger bugs left open."""

import subprocess

import pytest

from open_bugs import beside_linux, check_natively, on_the_way, open_bug, output_of
from small_programs import compile_c
from test_brief_locks import NOPS, share_of_held_time
from test_file_facts_beside_linux import BOTH_KINDS, answer_to, python
from test_underpriced_memory import seconds_of

pytestmark = pytest.mark.usefixtures("vm_kernel")

LISTENER = "import socket; s = socket.socket(type=socket.SOCK_DGRAM); s.bind(('', 9)); time.sleep(9)"
IN_32_BITS = r"""#include <stdio.h>
#include <time.h>
unsigned drawn, stack[1024];
void visit(void);
asm("visit: mov %rsp, %r8; mov $stack + 4096, %esp; lcall *there; mov %r8, %rsp; mov %eax, drawn; ret;"
    "there: .long 1f; .word 0x23;"
    ".code32; 1: mov $1000000, %ecx; 2: dec %ecx; jnz 2b; 3: rdrand %eax; jnc 3b; lret; .code64");
int main(void) {
  struct timespec before, after;
  for (int round = 0; round < 2; ++round) {
    clock_gettime(CLOCK_MONOTONIC, &before), visit(), clock_gettime(CLOCK_MONOTONIC, &after);
  }
  printf("%u %ld", drawn, (after.tv_sec - before.tv_sec) * 1000000000 + after.tv_nsec - before.tv_nsec);
}"""


@pytest.fixture
def in_32_bits(simclock):
    program = compile_c(simclock, IN_32_BITS, "-no-pie")
    if subprocess.run([program], cwd=simclock.folder, capture_output=True).returncode != 0:
        pytest.xfail("this host has no 32-bit segment to show it in")
    return {"kind": "vm", "run": program}


@open_bug("it has no translation, and runs in place")
def test_rdrand_repeats_in_a_vms_32_bit_segment(simclock, in_32_bits):
    assert output_of(simclock, in_32_bits) == output_of(simclock, in_32_bits)


@open_bug("it has no translation, and runs in place")
def test_computing_takes_time_in_a_vms_32_bit_segment(simclock, in_32_bits):
    assert int(output_of(simclock, in_32_bits).split()[1]) > 100_000


def test_a_vms_handler_is_told_the_number_of_an_x87_exception(simclock):
    source = """#include <signal.h>
      #include <stdio.h>
      #include <stdlib.h>
      short unmasked = 0x37b;
      static void tell(int number, siginfo_t* info, void* context) {
        printf("%lld", ((ucontext_t*)context)->uc_mcontext.gregs[REG_TRAPNO]), exit(0);
      }
      int main(void) {
        sigaction(SIGFPE, &(struct sigaction){.sa_sigaction = tell, .sa_flags = SA_SIGINFO}, 0);
        asm("fldcw unmasked(%rip); fld1; fldz; fdivrp; fwait");
      }"""
    program = compile_c(simclock, source)
    check_natively([simclock.folder / program], "16")
    assert output_of(simclock, {"kind": "vm", "run": program}) == "16"


@pytest.mark.parametrize(
    ("last", "trap"),
    [
        ("divss %xmm1, %xmm0", "19"),
        ("fwait", "16"),
        ("fld1", "16"),
        ("ldmxcsr masked; emms", "16"),
        pytest.param("emms", "16", marks=open_bug("an MMX instruction is taken for one of SSE")),
    ],
)
def test_a_vms_handler_is_told_which_unit_trapped_when_both_have_flags(simclock, last, trap):
    source = """#include <signal.h>
      #include <stdio.h>
      #include <stdlib.h>
      short unmasked = 0x37b;
      int flagged = 0x1f01, masked = 0x1f81;
      static void tell(int number, siginfo_t* info, void* context) {
        printf("%lld", ((ucontext_t*)context)->uc_mcontext.gregs[REG_TRAPNO]), exit(0);
      }
      int main(void) {
        sigaction(SIGFPE, &(struct sigaction){.sa_sigaction = tell, .sa_flags = SA_SIGINFO}, 0);
        asm("pxor %xmm0, %xmm0; pxor %xmm1, %xmm1; ldmxcsr flagged; fldcw unmasked; fld1; fldz; fdivrp; LAST");
      }"""
    program = compile_c(simclock, source.replace("LAST", last), "-no-pie")
    check_natively([simclock.folder / program], trap)
    assert output_of(simclock, {"kind": "vm", "run": program}) == trap


@open_bug("a child shares its parent's record of what is mapped in")
def test_a_child_has_faults_of_its_own_on_a_file_on_the_disk(simclock):
    start = """
      static char page[4096] = {1};
      const int file = open("data", O_RDWR | O_CREAT, 0600);
      for (int each = 0; each < 500; ++each) write(file, page, sizeof page);
      volatile char* mapped = mmap(0, 500 * 4096, PROT_READ, MAP_SHARED, file, 0);
      #define USE_ALL for (int each = 0; each < 500; ++each) mapped[each * 4096]
      USE_ALL;
      if (fork() != 0) return wait(0) < 0;
      for (volatile int step = 0; step < 3000000; ++step) {}
    """
    first, again = (seconds_of(simclock, start + end) for end in ("TIME(USE_ALL);", "USE_ALL; TIME(USE_ALL);"))
    assert (first - again) * 1e9 / 500 > 200


@open_bug("only `pause` and a mutex's sleep make bursts brief")
def test_cores_take_as_long_as_they_hold_a_lock_that_they_await_without_pause(simclock):
    lock = "\n#define pthread_spin_lock(lock) ({ while (__sync_lock_test_and_set(&locks->mutex.__align, 1)) {} })"
    unlock = "\n#define pthread_spin_unlock(lock) __sync_lock_release(&locks->mutex.__align)"
    with on_the_way():
        share = share_of_held_time(simclock, NOPS + lock + unlock, spins=1, forks=0, calls=1)
    assert share > 0.9


@beside_linux("past 4,096 runs of pages, only some stores are seen")
def test_mincore_shows_very_many_scattered_shared_pages_of_zeros(simclock, kind):
    script = """
view, resident = mmap.mmap(-1, 12000 * 4096), ctypes.create_string_buffer(12000)
for page in range(0, 12000, 2):
    view[page * 4096] = 0
assert libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(view)), len(view), resident) == 0
print(sum(byte & 1 for byte in resident.raw[::2]))
"""
    assert output_of(simclock, {"kind": kind, "run": python(script)}) == "6000"


@BOTH_KINDS
def test_a_mapping_is_one_line_of_maps_again_once_no_part_of_it_is_code(simclock, kind):
    script = """
view = mmap.mmap(uncached_file(4), 0)
for protection in (mmap.PROT_READ | mmap.PROT_EXEC, mmap.PROT_READ | mmap.PROT_WRITE):
    assert libc.mprotect(ctypes.byref(ctypes.c_char.from_buffer(view)), 4096, protection) == 0
print(open("/proc/self/maps").read().count("/data\\n"))
"""
    assert output_of(simclock, {"kind": kind, "run": python(script)}) == "1"


@beside_linux("each call has its own region")
def test_adjacent_parts_of_a_file_that_two_calls_mapped_are_one_line_of_maps(simclock, kind):
    script = """
MAP_FIXED = 0x10
file = uncached_file(4)
view = mmap.mmap(file, 0)
second_page = ctypes.byref(ctypes.c_char.from_buffer(view, 4096))
libc.mmap(second_page, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | MAP_FIXED, file, 4096)
print(open("/proc/self/maps").read().count("/data\\n"))
"""
    assert output_of(simclock, {"kind": kind, "run": python(script)}) == "1"


@BOTH_KINDS
def test_shm_lock_heeds_the_limit_on_locked_memory(simclock, kind):
    script = """
import resource
SHM_LOCK = 11
resource.setrlimit(resource.RLIMIT_MEMLOCK, (4096, 4096))
print(libc.shmctl(libc.shmget(0, 1 << 20, 0o600), SHM_LOCK, None))
"""
    assert answer_to(simclock, kind, script) == "-1"


@open_bug("the cache spares locked pages however many they are")
def test_a_guest_cannot_lock_more_of_a_file_than_its_memory(simclock):
    script = """
file = os.open("data", os.O_RDWR | os.O_CREAT)
for _ in range(96):
    os.write(file, b"x" * (1 << 20))
view = mmap.mmap(file, 0)
print("locking", flush=True)
print(libc.mlock(ctypes.byref(ctypes.c_char.from_buffer(view)), len(view)))
"""
    said = output_of(simclock, {"cpu": "free", "memory": "64MiB", "expect": "any", "run": python(script)}).split()
    with on_the_way():
        assert said[0] == "locking"
    assert said[1:] != ["0"]


@open_bug("a packet is hashed as delivered once it is due")
def test_the_digest_sees_that_a_packet_was_in_flight_at_the_end(simclock):
    network = {"routers": ["west", "east"], "links": [{"between": ["west", "east"], "latency": "500ms"}]}
    guests = {
        "a": {"at": "west", "run": "bash -c 'echo >/dev/udp/b/9; sleep 9'", "expect": "running"},
        "b": {"at": "east", "run": python(LISTENER), "expect": "running"},
    }
    with on_the_way():
        runs = [simclock.run({"duration": end, "network": network, "guests": guests}) for end in ("300ms", "1s")]
        assert [[row["fate"] for row in run.trace()] for run in runs] == [["in_flight"], ["delivered"]]
    assert runs[0].digest != runs[1].digest
