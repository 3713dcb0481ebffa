"""The share of time for which a lock is held."""


from support.timed_work import times_of

SOURCE = """
#include <sys/wait.h>
static struct { pthread_mutex_t mutex; pthread_spinlock_t spin; } *locks;
static void hold(void) { HOLD }
static void* work(void* unused) {
  for (int turn = 0; turn < 5000; ++turn) {
    if (SPINS) pthread_spin_lock(&locks->spin), hold(), pthread_spin_unlock(&locks->spin);
    else pthread_mutex_lock(&locks->mutex), hold(), pthread_mutex_unlock(&locks->mutex);
    if (CALLS) getppid();
  }
}
int main(void) {
  pthread_t threads[8];
  locks = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_spin_init(&locks->spin, PTHREAD_PROCESS_SHARED);
  for (int turn = 0; turn < 8 * 5000; ++turn) hold();
  TIME(for (int turn = 0; turn < 8 * 5000; ++turn) hold());
  TIME(for (int each = 0; each < 8; ++each) {
         if (!FORKS) pthread_create(threads + each, 0, work, 0);
         else if (fork() == 0) { work(0); _exit(0); }
       }
       for (int each = 0; each < 8; ++each) FORKS ? wait(0) : pthread_join(threads[each], 0));
}"""
# About 130 ns. Its price needs no correction.
NOPS = 'for (int step = 0; step < 120; ++step) asm volatile(".rept 40; nop; .endr");'
# About 500 ns, which is three times its price.
CHAIN = 'for (long step = 0, x = 1; step < 600; ++step) asm volatile("imul %0, %0; inc %0" : "+r"(x));'


def share_of_held_time(simclock, hold, spins, forks, calls):
    start = f"enum {{ SPINS = {spins}, FORKS = {forks}, CALLS = {calls} }};\n#define HOLD {hold}\n"
    held, took = times_of(simclock, start + SOURCE, cpu={"cores": 8})
    return took / held
