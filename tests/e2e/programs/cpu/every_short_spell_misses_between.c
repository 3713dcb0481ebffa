#include "hidden_work.h"

int main(void) {
  volatile unsigned long* ring = (void*)map(MAP_PRIVATE | MAP_POPULATE);
  unsigned long at = 0;
  for (unsigned long word = 0; word < kSize / 8; ++word) ring[word] = (word * 6364136223846793005 + 1) % (kSize / 8);
  for (int batch = 0; batch < 20; ++batch)
    TIME(for (int request = 0; request < 100; ++request) {
      getppid();
      for (volatile int step = 0; step < 5000; ++step) {
      }
      for (int step = 0; step < 500; ++step) at = ring[at];
    });
}
