"""A host that takes longer to deliver a signal than the worker's alarm takes to ring again."""

import re

from harness import Run
from small_programs import compile_c

# Runs a command, and holds up each alarm of each of its processes for a millisecond.
SLOW_HOST = r"""#include <signal.h>
    #include <stdio.h>
    #include <sys/ptrace.h>
    #include <sys/wait.h>
    #include <unistd.h>
    int main(int count, char** words) {
      int status, held = 0;
      const pid_t command = fork();
      if (command == 0) {
        raise(SIGSTOP);
        return execv(words[1], words + 1);
      }
      waitpid(command, &status, WUNTRACED);
      ptrace(PTRACE_SEIZE, command, 0, PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACECLONE | PTRACE_O_EXITKILL);
      kill(command, SIGCONT);
      for (pid_t task; (task = waitpid(-1, &status, __WALL)) != command || WIFSTOPPED(status);) {
        const int number = WIFSTOPPED(status) && status >> 16 == 0 ? WSTOPSIG(status) : 0;
        if (number == SIGALRM) ++held, usleep(1000);
        ptrace(PTRACE_CONT, task, 0, number);
      }
      printf("held %d alarms\n", held);
      return WEXITSTATUS(status);
    }"""
CONTENDERS = """#include <pthread.h>
    #include <stdio.h>
    #include <unistd.h>
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static pthread_barrier_t start;
    static int turns;
    static void* work(void* unused) {
      pthread_barrier_wait(&start);
      for (int turn = 0; turn < 20; ++turn) {
        pthread_mutex_lock(&lock);
        for (volatile int step = 0; step < 30000; ++step) {}
        ++turns;
        pthread_mutex_unlock(&lock);
        getppid();
      }
    }
    int main(void) {
      pthread_t threads[4];
      pthread_barrier_init(&start, 0, 4);
      for (int each = 0; each < 4; ++each) pthread_create(threads + each, 0, work, 0);
      for (int each = 0; each < 4; ++each) pthread_join(threads[each], 0);
      printf("%d", turns);
    }"""


def test_measured_threads_outlive_alarms_that_are_slow_to_arrive(simclock):
    guest = {"run": compile_c(simclock, CONTENDERS), "cpu": {"model": "measured", "cores": 4}}
    out = simclock.fresh_path("results")
    words = ["run", simclock.scenario_file({"duration": "100s", "guests": {"a": guest}}), "--out", out, "--cores", "1"]
    run = Run(simclock, out, words, [compile_c(simclock, SLOW_HOST)]).wait()
    assert run.stdout("a") == "80" and not run.summary["recoveries"]
    assert re.search(r"held [1-9]\d* alarms", run.said)
