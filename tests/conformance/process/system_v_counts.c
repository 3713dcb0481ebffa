// What the _INFO commands and /proc/sysvipc count. Other programs on a real machine may add to it.
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include "files.h"

static int lists(const char* path, int id) {
  char columns[32];
  snprintf(columns, sizeof columns, " %d   600 ", id);
  return strstr(text_of(path), columns) != NULL;
}

static void messages(void) {
  const int id = msgget(IPC_PRIVATE, 0600);
  struct {
    long type;
    char text[4];
  } message = {7, "abc"};
  CHECK_EQ(msgsnd(id, &message, 4, 0), 0);
  CHECK_EQ(msgrcv(id, &message, 4, 0, MSG_COPY | IPC_NOWAIT) == 4 || (errno == ENOSYS && !in_guest()), 1);
  struct msginfo info;
  CHECK(msgctl(0, MSG_INFO, (struct msqid_ds*)&info) >= 0);
  CHECK(info.msgpool >= 1 && info.msgmap >= 1 && info.msgtql >= 4);
  CHECK_EQ(info.msgssz, 16);
  CHECK(lists("/proc/sysvipc/msg", id));
  CHECK_EQ(msgctl(id, IPC_RMID, NULL), 0);
}

static void semaphores(void) {
  const int id = semget(IPC_PRIVATE, 5, 0600);
  struct seminfo info;
  CHECK(semctl(0, 0, SEM_INFO, &info) >= 0);
  CHECK(info.semusz >= 1 && info.semaem >= 5 && info.semaem != 32767);
  CHECK(semctl(0, 0, IPC_INFO, &info) >= 0);
  CHECK_EQ(info.semaem, 32767);
  CHECK(lists("/proc/sysvipc/sem", id));
  CHECK_EQ(semctl(id, 0, IPC_RMID), 0);
}

static void segments(void) {
  const int id = shmget(IPC_PRIVATE, 3 * 4096 + 1, 0600);
  struct shm_info info;
  CHECK(shmctl(0, SHM_INFO, (struct shmid_ds*)&info) >= 0);
  CHECK(info.used_ids >= 1 && info.shm_tot >= 4);
  CHECK(lists("/proc/sysvipc/shm", id));
  CHECK_EQ(shmctl(id, IPC_RMID, NULL), 0);
}

int main(void) {
  messages();
  semaphores();
  segments();
}
