#include <signal.h>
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
}
