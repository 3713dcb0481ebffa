// Two threads add to one counter with no lock, or with `locked` by an atomic instruction. It prints how many were lost.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

static volatile long counter;
static long rounds, is_locked;

static void* add(void* unused) {
  for (long round = 0; round < rounds; ++round) {
    if (is_locked) {
      __atomic_add_fetch(&counter, 1, __ATOMIC_SEQ_CST);
    } else {
      counter = counter + 1;
    }
  }
  return unused;
}

int main(int count, char** words) {
  rounds = atol(words[1]);
  is_locked = count > 2;
  pthread_t other;
  pthread_create(&other, NULL, add, NULL);
  add(NULL);
  pthread_join(other, NULL);
  printf("%ld\n", 2 * rounds - counter);
}
