// A segment is shared across fork, counts its attachments, and outlives its removal until the last detach.
#include <sys/shm.h>

#include "pages.h"

static long attachments(int id) {
  struct shmid_ds status;
  return shmctl(id, IPC_STAT, &status) == 0 ? (long)status.shm_nattch : -1;
}

int main(void) {
  const key_t key = 0x51c00000 + getpid();
  CHECK_ERRNO(shmget(key, 100, 0600), ENOENT);
  const int id = shmget(key, 100, IPC_CREAT | 0600);
  CHECK(id >= 0);
  CHECK_EQ(shmget(key, 0, 0), id);
  CHECK_ERRNO(shmget(key, 100, IPC_CREAT | IPC_EXCL | 0600), EEXIST);
  CHECK_ERRNO(shmget(key, 2 * PAGE, 0), EINVAL);

  char* memory = shmat(id, NULL, 0);
  CHECK_EQ(shmctl(id, IPC_RMID, NULL), 0);
  CHECK_ERRNO(shmget(key, 0, 0), ENOENT);
  const pid_t child = fork();
  if (child == 0) {
    sleep_ms(10);
    memory[0] = (char)attachments(id);
    return 0;
  }
  CHECK_EQ(wait_for(child), 0);
  CHECK_EQ(memory[0], 2);

  char* second = shmat(id, NULL, SHM_RDONLY);
  CHECK_EQ(second[0], 2);
  CHECK_ERRNO(mprotect(second, PAGE, READ_WRITE), EACCES);
  CHECK_ERRNO(shmdt(map_pages(1)), EINVAL);
  CHECK_EQ(shmdt(memory), 0);
  CHECK_EQ(attachments(id), 1);
  CHECK_EQ(shmdt(second), 0);
  CHECK_ERRNO(attachments(id), EINVAL);
  return 0;
}
