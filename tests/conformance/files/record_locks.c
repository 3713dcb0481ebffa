// fcntl locks: ranges, waiting, deadlock, and loss on any close.
#include "files.h"

static int lock(int fd, int command, short type, off_t start, off_t length) {
  return fcntl(fd, command, &(struct flock){.l_type = type, .l_start = start, .l_len = length});
}

static struct flock blocker_of(int fd, off_t start, off_t length) {
  struct flock asked = {.l_type = F_WRLCK, .l_start = start, .l_len = length};
  CHECK_EQ(fcntl(fd, F_GETLK, &asked), 0);
  return asked;
}

static int contend(int fd, int tell_parent) {
  const struct flock first = blocker_of(fd, 0, 50);
  CHECK(first.l_type == F_WRLCK && first.l_start == 0 && first.l_len == 40 && first.l_pid == getppid());
  CHECK_EQ(blocker_of(fd, 40, 20).l_type, F_UNLCK);
  CHECK_ERRNO(lock(fd, F_SETLK, F_RDLCK, 99, 1), EAGAIN);
  CHECK_EQ(lock(fd, F_SETLK, F_WRLCK, 60, -20), 0);
  CHECK_EQ(write(tell_parent, "", 1), 1);
  // Whichever of the two waits last is told of the deadlock.
  return lock(fd, F_SETLKW, F_WRLCK, 0, 1) == 0 ? 0 : errno;
}

int main(void) {
  const int fd = open_or_fail("file", O_RDWR | O_CREAT);
  CHECK_ERRNO(lock(open_or_fail("file", O_RDONLY), F_SETLK, F_WRLCK, 0, 0), EBADF);
  CHECK_EQ(lock(fd, F_SETLK, F_WRLCK, 0, 100), 0);
  CHECK_EQ(lock(fd, F_SETLK, F_UNLCK, 40, 20), 0);
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  const pid_t child = fork();
  if (child == 0) {
    return contend(fd, ends[1]);
  }
  close(ends[1]);
  CHECK_EQ(read(ends[0], &(char){0}, 1), 1);
  sleep_ms(50);
  const int own_error = lock(fd, F_SETLKW, F_WRLCK, 50, 1) == 0 ? 0 : errno;
  close(dup(fd));
  CHECK_EQ(own_error + wait_for(child), EDEADLK);
  CHECK_EQ(blocker_of(fd, 0, 0).l_type, F_UNLCK);

  // These belong to the open file, so two in one process exclude each other.
  const int other = open_or_fail("file", O_RDWR);
  CHECK_EQ(lock(other, F_OFD_SETLK, F_WRLCK, 0, 0), 0);
  CHECK_ERRNO(lock(fd, F_OFD_SETLK, F_RDLCK, 5, 1), EAGAIN);
  close(dup(other));
  CHECK_EQ(blocker_of(fd, 0, 1).l_pid, -1);
  close(other);
  CHECK_EQ(lock(fd, F_OFD_SETLK, F_RDLCK, 5, 1), 0);
}
