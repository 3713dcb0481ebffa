"""Ways in which a program can tell that its code was translated or rewritten."""

import pytest

from open_bugs import check_natively, open_bug, output_of
from small_programs import compile_c

HEADERS = "".join(
    f"#include <{name}.h>\n" for name in "signal stdio string sys/mman sys/time time ucontext unistd".split()
)

FLAGS_AT_A_FAULT = """
static void on_fault(int number, siginfo_t* info, void* context) {
  dprintf(1, "%lld", ((ucontext_t*)context)->uc_mcontext.gregs[REG_EFL] & 1);
  _exit(0);
}
int main(void) {
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, 0);
  asm volatile("stc; jmp 1f; 1: mov 0, %%eax; cmp %%eax, %%eax" : : : "eax", "cc");
}"""
FLAGS_AT_A_SIGNAL = """
extern char head[];
static void on_alarm(int number, siginfo_t* info, void* context) {
  static int seen;
  const greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  const int carry = registers[REG_EFL] & 1;
  if (registers[REG_RIP] == (long)head && (!carry || ++seen == 5)) {
    dprintf(1, "%d", carry);
    _exit(0);
  }
}
int main(void) {
  sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = on_alarm, .sa_flags = SA_SIGINFO}, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, 0);
  asm volatile("stc; jmp head; head: add $1, %%rax; stc; jmp head" : : : "rax", "cc");
}"""
LAST_X87_ADDRESS = """
int main(void) {
  unsigned state[7];
  char* last;
  asm volatile("lea 1f(%%rip), %1; 1: fld1; fnstenv %0; fninit" : "=m"(state), "=&r"(last));
  printf("%d", state[3] == (unsigned)(long)last);
}"""
KEPT_X87_ADDRESS = """
int main(void) {
  unsigned first[7], loaded[7], saved[27], cleared[7];
  char* last;
  asm volatile("lea 1f(%%rip), %0; 1: fld1; fnclex" : "=r"(last));
  asm volatile("fnstenv %0; fld1; fldenv %0; fnstenv %1; fnsave %2; fld1; fninit; fnstenv %3"
               : "=m"(first), "=m"(loaded), "=m"(saved), "=m"(cleared));
  printf("%d", first[3] == (unsigned)(long)last && loaded[3] == first[3] && saved[3] == first[3] && cleared[3] == 0);
}"""
OWN_X87_ADDRESS = """
static void use_x87(int number) { asm volatile("fldz; fstp %st"); }
static int is_last(char* place) {
  unsigned wide[7];
  unsigned short narrow[7];
  asm volatile("fnstenv %0; fnstenvs %1" : "=m"(wide), "=m"(narrow));
  return wide[3] == (unsigned)(long)place && narrow[3] == (unsigned short)(long)place;
}
int main(void) {
  char* last;
  signal(SIGUSR1, use_x87);
  signal(SIGCHLD, use_x87);
  asm volatile("lea 1f(%%rip), %0; 1: fld1" : "=r"(last));
  raise(SIGUSR1);
  if (fork() == 0) {
    const int has_inherited = is_last(last);
    use_x87(0);
    _exit(has_inherited);
  }
  int status;
  extern int wait(int*);
  wait(&status);
  printf("%d", status == 1 << 8 && is_last(last));
}"""
POPPED_WORD = """
asm("popped: push $1; call 1f; mov -8(%rsp), %rax; ret; 1: ret $8");
long popped(void);
int main(void) { printf("%d", popped() == 1); }"""
OWN_CALL_SITE = """
asm("ask: mov $110, %eax; syscall; ret; .fill 16, 1, 0x90");  // getppid
void ask(void);
int main(void) {
  for (int call = 0; call < 1000; ++call) ask();
  printf("%d", memcmp(ask, (char[]){0xb8, 110, 0, 0, 0, 0x0f, 0x05}, 7) == 0);
}"""


def case(source, cpu, reason, name):
    return pytest.param(source, cpu, marks=open_bug(reason), id=name)


@pytest.mark.parametrize(
    "source, cpu",
    [
        pytest.param(LAST_X87_ADDRESS, "modelled", id="last x87 address"),
        pytest.param(KEPT_X87_ADDRESS, "modelled", id="kept x87 address"),
        case(LAST_X87_ADDRESS, "free", "only the host's record follows code that runs in place", "free x87 address"),
        case(OWN_CALL_SITE, "free", "it is rewritten in place", "own call site"),
        case(OWN_CALL_SITE, "measured", "it is rewritten in place", "own measured call site"),
    ],
)
def test_a_program_sees_what_it_would_natively(simclock, source, cpu):
    program = compile_c(simclock, HEADERS + source)
    check_natively(program, "1")
    assert output_of(simclock, {"run": program, "cpu": cpu}) == "1"


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("kind", ["process", "vm"])
@pytest.mark.parametrize(
    "source",
    [FLAGS_AT_A_FAULT, FLAGS_AT_A_SIGNAL, POPPED_WORD],
    ids=["flags at a fault", "flags at a signal", "popped word"],
)
def test_translations_leave_flags_and_the_stack_alone(simclock, source, kind):
    program = compile_c(simclock, HEADERS + source)
    check_natively(program, "1")
    assert output_of(simclock, {"kind": kind, "run": program}) == "1"


@pytest.mark.parametrize("pages", [4, pytest.param(40, marks=open_bug("only the first 16 pages are looked at"))])
def test_measured_generated_code_gets_the_seeded_stream(simclock, pages):
    source = """int main(void) {
      for (int page = 0; page < PAGES; ++page) {
        long (*code)(void) = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        memcpy(code, (char[]){0x48, 0x0f, 0xc7, 0xf0, 0xc3}, 5);  // rdrand %rax; ret
        mprotect(code, 4096, PROT_READ | PROT_EXEC);
        printf("%lx ", code());
      }
    }"""
    program = compile_c(simclock, HEADERS + source, f"-DPAGES={pages}")
    measured, modelled = (output_of(simclock, {"run": program, "cpu": cpu}) for cpu in ("measured", "modelled"))
    assert measured == modelled


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("cpu", ["modelled", "free"])
@pytest.mark.parametrize(
    "source", [LAST_X87_ADDRESS, KEPT_X87_ADDRESS, OWN_X87_ADDRESS], ids=["last", "kept", "each thread's own"]
)
def test_a_vm_gives_the_address_of_the_last_x87_instruction(simclock, source, cpu):
    assert output_of(simclock, {"kind": "vm", "cpu": cpu, "run": compile_c(simclock, HEADERS + source)}) == "1"


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("way", ["near", "far"])
def test_a_vm_pays_for_the_code_after_a_return(simclock, way):
    source = """
    asm("near: ret; far: pop %rax; mov %cs, %ecx; push %rcx; push %rax; lretq");
    void near(void), far(void);
    int main(void) {
      const clock_t began = clock();
      WAY();
      for (volatile int step = 0; step < 10000000; ++step) {}
      printf("%ld", clock() - began);
    }"""
    program = compile_c(simclock, HEADERS + source, f"-DWAY={way}")
    assert int(output_of(simclock, {"kind": "vm", "run": program})) > 1000


@pytest.mark.usefixtures("vm_kernel")
def test_a_signal_interrupts_a_vms_long_search(simclock):
    source = """
    enum { kSize = 64 << 20 };
    static void on_alarm(int number, siginfo_t* info, void* context) {
      const long left = ((ucontext_t*)context)->uc_mcontext.gregs[REG_RCX];
      dprintf(1, "%d", 0 < left && left < kSize);
      _exit(0);
    }
    int main(void) {
      char* bytes = mmap(0, kSize, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
      long left = kSize;
      sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = on_alarm, .sa_flags = SA_SIGINFO}, 0);
      setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 500}, 0);
      asm volatile("repne scasb; 1: jmp 1b" : "+D"(bytes), "+c"(left) : "a"(1) : "cc");
    }"""
    assert output_of(simclock, {"kind": "vm", "run": compile_c(simclock, HEADERS + source)}) == "1"
