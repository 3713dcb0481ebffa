#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { kLarge = 64 << 20, kMiddling = 4 << 20, kSmall = 16 << 10 };
static char* bytes;

static void copy(long size) { memcpy(bytes, bytes + kLarge, size); }
static void fill(long size) { memset(bytes, 1, size); }
static void copy_as_string(long size) {
  char *to = bytes, *from = bytes + kLarge;
  asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(size) : : "memory");
}

static double time_of(void (*volatile work)(long), long size) {
  const clock_t began = clock();
  for (long done = 0; done < 2 * kLarge; done += size) work(size);
  return clock() - began;
}

int main(void) {
  bytes = malloc(2 * kLarge);
  memset(bytes, 2, 2 * kLarge);
  for (volatile long step = 0; step < 300000000; ++step) continue;  // The new pages are paid for meanwhile.
  void (*const ways[])(long) = {copy, fill, copy_as_string};
  for (int way = 0; way < 3; ++way) printf("%f\n", time_of(ways[way], kLarge) / time_of(ways[way], kSmall));
  printf("%f\n", time_of(copy, kMiddling) / time_of(copy, kSmall));
}
