#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int main(void) {
  const time_t began = time(NULL);
  siginfo_t info = {.si_signo = 40, .si_code = SI_TIMER};
  info.si_ptr = (void*)5000000000;
  syscall(SYS_rt_sigqueueinfo, 1, 40, &info);
  usleep(1000);
  printf("%ld", time(NULL) - began);
}
