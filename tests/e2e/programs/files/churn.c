#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kSize = 24 << 20, kPiece = 40000 };
static char *shared, *private, *own;
static int file;

static void* churn(void* first) {
  unsigned seed = (long)first, sum = 0;
  char piece[kPiece];
  for (int turn = 0; turn < 1500; ++turn) {
    const long at = rand_r(&seed) % (turn % 2 ? kSize - kPiece : 1 << 20);
    switch (rand_r(&seed) % 16) {
      case 0:
        memcpy(piece, private + at, kPiece);
        sum += piece[turn];
        break;
      case 1:
        ++shared[at];
        break;
      case 2:
        if (pwrite(file, shared + at, kPiece, kSize) != kPiece) abort();
        break;
      case 3:
        if (pread(file, shared + at, 5000, kSize - 5000) != 5000) abort();
        break;
      case 4:
        if (turn % 16 == 0) msync(shared, kSize, MS_SYNC);
        break;
      case 5:
        memset(shared + at, turn, kPiece);
        break;
      case 6:
        sum += ++own[at % (2 << 20)];
        break;
      case 7:
        sum += own[at];
        break;
      default:
        sum += shared[at];
    }
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    sum = sum * 31 + now.tv_nsec;
  }
  dprintf(1, "%u\n", sum);
  return 0;
}

int main(void) {
  static char block[1 << 16];
  file = open("store", O_RDWR | O_CREAT, 0600);
  for (int at = 0; at < kSize; at += sizeof block)
    write(file, memset(block, 1 + (at >> 16), sizeof block), sizeof block);
  shared = mmap(0, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  private = mmap(0, kSize, PROT_READ, MAP_PRIVATE, file, 0);
  own = mmap(0, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
  const long seed = fork() ? 1 : 3;
  pthread_t other;
  pthread_create(&other, 0, churn, (void*)seed);
  churn((void*)(seed + 1));
  pthread_join(other, 0);
  int status = 0;
  wait(&status);
  return status != 0;
}
