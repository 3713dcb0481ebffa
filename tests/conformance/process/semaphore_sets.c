// A System V operation waits until all of it can be done, and SEM_UNDO gives back what a process took.

#include <sys/sem.h>

#include "check.h"

int main(void) {
  const int id = semget(IPC_PRIVATE, 2, 0600);
  CHECK_EQ(semctl(id, 0, SETALL, (unsigned short[]){1, 0}), 0);
  struct sembuf take_both[] = {{0, -1, IPC_NOWAIT}, {1, -1, IPC_NOWAIT}};
  CHECK_ERRNO(semop(id, take_both, 2), EAGAIN);
  CHECK_EQ(semctl(id, 0, GETVAL), 1);
  const struct timespec moment = timespec_of(5 * MS);
  CHECK_ERRNO(semtimedop(id, &(struct sembuf){0, 0, 0}, 1, &moment), EAGAIN);

  const pid_t child = fork();
  if (child == 0) {
    sleep_ms(10);
    return semop(id, (struct sembuf[]){{0, -1, SEM_UNDO}, {1, 1, 0}}, 2);
  }
  take_both[0].sem_flg = take_both[1].sem_flg = 0;
  CHECK_EQ(semop(id, &take_both[1], 1), 0);
  CHECK_EQ(semop(id, &take_both[0], 1), 0);
  CHECK_EQ(semctl(id, 0, IPC_RMID), 0);
  CHECK_ERRNO(semop(id, take_both, 1), EINVAL);
  return wait_for(child);
}
