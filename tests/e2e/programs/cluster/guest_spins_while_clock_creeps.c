#include <pthread.h>
volatile long turn;
void* play(void* side) {
  for (long mine = (long)side;; mine += 2) {
    while (turn != mine)
      ;
    ++turn;
  }
}
int main() {
  pthread_t other;
  pthread_create(&other, 0, play, (void*)1);
  play(0);
}
