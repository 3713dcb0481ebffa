// Prints its real and effective ids, and whether the loader was told to distrust the environment.
#include <stdio.h>
#include <sys/auxv.h>
#include <unistd.h>

int main(void) { printf("%d %d %d %d %lu\n", getuid(), geteuid(), getgid(), getegid(), getauxval(AT_SECURE)); }
