#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(void) {
  const time_t began = time(NULL);
  sigqueue(1, 40, (union sigval){.sival_ptr = (void*)5000000000});
  usleep(1000);
  printf("%ld", time(NULL) - began);
}
