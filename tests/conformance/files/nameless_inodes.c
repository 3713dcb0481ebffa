// Pipes and sockets have inodes too, with owners, modes and locks.
#include <linux/magic.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/vfs.h>

#include "files.h"

static long file_system_of(int fd) {
  struct statfs status;
  CHECK_EQ(fstatfs(fd, &status), 0);
  return status.f_type;
}

int main(void) {
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  CHECK_EQ(file_system_of(ends[0]), PIPEFS_MAGIC);
  CHECK_EQ(fchmod(ends[0], 0640), 0);
  CHECK_EQ(status_of_fd(ends[1]).st_mode, S_IFIFO | 0640);
  CHECK_EQ(flock(ends[0], LOCK_EX | LOCK_NB), 0);
  CHECK_ERRNO(flock(ends[1], LOCK_EX | LOCK_NB), EAGAIN);
  CHECK_EQ(fcntl(ends[1], F_SETLK, &(struct flock){.l_type = F_WRLCK}), 0);
  struct flock asked = {.l_type = F_RDLCK};
  CHECK_EQ(fcntl(ends[0], F_OFD_GETLK, &asked), 0);
  CHECK_EQ(asked.l_pid, getpid());
  close(ends[0]);
  CHECK_EQ(flock(ends[1], LOCK_EX | LOCK_NB), 0);

  const int fd = socket(AF_UNIX, SOCK_STREAM, 0);
  CHECK_EQ(status_of_fd(fd).st_uid, geteuid());
  CHECK_EQ(file_system_of(fd), SOCKFS_MAGIC);
  CHECK_EQ(fchmod(fd, 0600), 0);
  const struct sockaddr_un address = {AF_UNIX, "socket"};
  CHECK_EQ(bind(fd, (const struct sockaddr*)&address, sizeof address), 0);
  CHECK_EQ(status_of("socket").st_mode, S_IFSOCK | 0600);

  CHECK_ERRNO(lseek(fd, 0, SEEK_SET), ESPIPE);
  CHECK_EQ(lseek(eventfd(0, 0), 0, SEEK_SET), 0);
  CHECK_ERRNO(fcntl(fd, F_SETFL, O_DIRECT), EINVAL);
  CHECK_ERRNO(open(".", O_RDONLY | O_DIRECT), EINVAL);
  CHECK_ERRNO(open("/dev/null", O_RDONLY | O_DIRECT), EINVAL);
}
