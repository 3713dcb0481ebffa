"""The CPU model's observing stays a small part of a run. The counts that are bounded here repeat exactly."""

from pytest import approx, mark

from support.small_programs import compile_c
from support.timed_work import START, times_of

# Varied code, with some short loops. A round takes about 10 us.
WORDS = """
static int compare(const void* one, const void* other) { return strcmp(one, other); }
static void work(long rounds) {
  char words[40][32];
  for (unsigned seed = rounds; rounds > 0; --rounds) {
    for (int each = 0; each < 40; ++each) snprintf(words[each], 32, "%x %g", rand_r(&seed), rand_r(&seed) * 0.1);
    qsort(words, 40, 32, compare);
  }
}
"""


def chores_of(simclock, main):
    """With the milliseconds that the program has timed."""
    program = compile_c(simclock, START + WORDS + main, "-w")
    run = simclock.run({"duration": "600s", "guests": {"a": {"run": program}}})
    return run.chores("a"), float(run.stdout("a")) * 1000


def test_a_computing_program_is_seldom_observed_or_stopped(simclock):
    chores, ms = chores_of(simclock, "int main(void) { TIME(work(60000)); }")
    assert 100 < chores["observed_instructions"] / ms < 1200
    assert chores["interruptions"] / ms < 120


def test_a_server_that_mostly_waits_and_grows_slowly_is_left_alone(simclock):
    main = """int main(void) {
      char* log = map(MAP_PRIVATE);
      TIME(for (int request = 0; request < REQUESTS; ++request) {
        usleep(1000);
        log += sprintf(log, "%30d", request);
      });
    }"""
    short, long = (chores_of(simclock, main.replace("REQUESTS", count))[0] for count in ("10000", "110000"))
    more = {chore: long[chore] - short[chore] for chore in long}
    assert 0 < more["samples"] < 15 and more["observed_instructions"] < 25_000
    assert 0 < more["page_counts"] < 50


def test_servers_that_mostly_wait_have_their_pages_counted_at_the_same_instants(simclock):
    """One after another, each count would hold up every worker."""
    main = """#include <sys/resource.h>
    int main(void) {
      char* log = map(MAP_PRIVATE);
      for (int turn = 0; turn < 6000; ++turn) {
        usleep(5000);
        log[turn * 256] = 1;
        struct rusage usage;
        getrusage(RUSAGE_SELF, &usage);
        printf("%f %ld\\n", now() - 100, usage.ru_maxrss);
      }
    }"""
    guests = {"a": {"count": 3, "start": "0s..1s", "run": compile_c(simclock, START + main, "-w")}}
    run = simclock.run({"duration": "60s", "guests": guests})
    grid = 2**27 / 1e9
    on_the_grid = []
    for guest in "a0", "a1", "a2":
        sizes = [tuple(map(float, line.split())) for line in run.stdout(guest).splitlines()[200:]]
        on_the_grid += [a // grid != b // grid for (a, old), (b, new) in zip(sizes, sizes[1:]) if new != old]
        assert sizes[-1][1] - sizes[0][1] == approx(len(sizes) / 4, rel=0.1)
    assert len(on_the_grid) > 30 and sum(on_the_grid) > 0.8 * len(on_the_grid)


SHORT_LIVES = """
static void* run(void* rounds) { work((long)rounds); }
int main(int count, char** words) {
  if (count > 1) return work(50), 0;
  pthread_t thread;
  TIME(for (int each = 0; each < 100; ++each) {
    pthread_create(&thread, 0, run, (void*)50);
    pthread_join(thread, 0);
    if (fork() == 0) { work(50); _exit(0); }
    wait(0);
    if (vfork() == 0) execl(*words, *words, "again", 0);
    wait(0);
  });
}"""


def test_short_threads_forks_and_programs_are_observed_no_more_than_a_long_one(simclock):
    chores, ms = chores_of(simclock, SHORT_LIVES)
    assert 100 < chores["observed_instructions"] / ms < 1200


def test_short_threads_pay_for_work_what_a_long_one_does(simclock):
    main = """static void* run(void* rounds) { work((long)rounds); }
    int main(void) {
      pthread_t thread;
      TIME(for (int each = 0; each < 100; ++each) {
        pthread_create(&thread, 0, run, (void*)200);
        pthread_join(thread, 0);
      });
      TIME(work(100 * 200));
    }"""
    short, long = times_of(simclock, WORDS + main)
    assert short == approx(long, rel=0.2)


RING = """
static void** ring;
static void make_ring(void) {
  ring = (void**)map(MAP_PRIVATE | MAP_POPULATE);
  for (long line = 0; line < kSize / 64; ++line) ring[8 * line] = ring + 8 * ((line * 1664525 + 1) % (kSize / 64));
}
__attribute__((noipa)) static void** walk(void** at, long steps) {
  while (steps-- > 0) at = *at;
  return at;
}
"""


def test_walks_amid_varied_work_are_charged_after_a_long_calm(simclock):
    """Until its misses are known, each walk is priced at less than the gap between two checks."""
    main = """int main(void) {
      make_ring();
      work(50000);
      for (int round = 0; round < 30; ++round) {
        work(2500 + round);
        TIME(ring = walk(ring, 100000));
      }
    }"""
    assert sum(times_of(simclock, WORDS + RING + main)) / 30 / 100000 == approx(150e-9, rel=0.4)


@mark.parametrize("steps", [100, 200])
def test_a_thread_that_mostly_waits_still_pays_for_a_dear_loop(simclock, steps):
    main = """int main(void) {
      make_ring();
      ring = walk(ring, 200000);
      double took = 0;
      for (int request = 0; request < 20000; ++request) {
        usleep(1200);
        took -= now(), ring = walk(ring, STEPS), took += now();
      }
      printf("%f\\n", took);
    }"""
    (took,) = times_of(simclock, RING + main.replace("STEPS", str(steps)))
    assert took / 20000 / steps == approx(150e-9, rel=0.4)
