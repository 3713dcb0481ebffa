// A guest has its shared memory and its descriptors even if its host has a full /dev/shm and few descriptors.
// guest-wrapper: on-poor-host
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/shm.h>

#include "check.h"

enum { kPage = 4096, kBytes = 4 << 20, kSegments = 500 };

static char* map_new_segment(size_t size) {
  char name[64];
  snprintf(name, sizeof name, "/short-of-room-%d", getpid());
  const int fd = shm_open(name, O_RDWR | O_CREAT | O_EXCL, 0600);
  CHECK(fd >= 0);
  CHECK_EQ(shm_unlink(name), 0);
  CHECK_EQ(ftruncate(fd, size), 0);
  return mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
}

static void share_with_a_child(char* memory, size_t size) {
  CHECK(memory != MAP_FAILED);
  const pid_t child = fork();
  if (child == 0) {
    memset(memory, 7, size);
    _exit(0);
  }
  CHECK_EQ(wait_for(child), 0);
  CHECK(memory[0] == 7 && memory[size - 1] == 7);
}

int main(void) {
  share_with_a_child(map_new_segment(kBytes), kBytes);
  share_with_a_child(mmap(NULL, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), kBytes);
  const int id = shmget(IPC_PRIVATE, kBytes, 0600);
  char* attached = shmat(id, NULL, 0);
  CHECK_EQ(shmctl(id, IPC_RMID, NULL), 0);
  share_with_a_child(attached, kBytes);

  static int* segments[kSegments];
  for (int index = 0; index < kSegments; ++index) {
    segments[index] = (int*)map_new_segment(kPage);
    CHECK(segments[index] != MAP_FAILED);
    *segments[index] = index;
  }
  for (int index = 0; index < kSegments; ++index) {
    CHECK_EQ(*segments[index], index);
  }
}
