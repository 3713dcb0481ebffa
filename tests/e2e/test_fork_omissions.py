"""What a fork leaves out is gone from the child at once, and not when its host process first runs."""

from small_programs import compile_c

# At every instant at which there can be a checkpoint, a child has yet to run.
SOURCE = """
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static long now(int clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}
int main(void) {
  const long file = open("/usr/bin/python3", O_RDONLY), size = 1 << 20;
  for (long round = 1; round <= 10; ++round) {
    const long edge = (1000 + round) * 100000000;
    char* mapped = mmap(0, size, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file, 0);
    madvise(mapped, size, MADV_DONTFORK);
    usleep((edge - 400000 - now(CLOCK_MONOTONIC)) / 1000);
    const int child = fork();
    if (child == 0) _exit(0);
    munmap(mapped, size);
    while (now(CLOCK_MONOTONIC) < edge + 50000) getppid();
    char path[32], maps[8192] = {};
    sprintf(path, "/proc/%d/maps", child);
    read(open(path, O_RDONLY), maps, sizeof maps - 1);
    wait(0);
    printf("%d %d %ld\\n", !!strstr(maps, "[stack]"), !!strstr(maps, "python3"), now(CLOCK_PROCESS_CPUTIME_ID));
  }
}"""


def test_a_checkpoint_before_a_childs_first_step_changes_nothing(simclock):
    scenario = {"duration": "5s", "guests": {"a": {"run": compile_c(simclock, SOURCE, "-w")}}}
    plain = simclock.run(scenario)
    simclock.check_crash_changes_nothing(scenario, plain)
    rounds = [line.split()[:2] for line in plain.stdout("a").splitlines()]
    assert len(rounds) == 10 and ["1", "0"] in rounds and all(has_file == "0" for _, has_file in rounds), rounds
