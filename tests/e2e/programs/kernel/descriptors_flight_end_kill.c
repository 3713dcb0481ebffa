#include "guest_kernel_limits.h"

int main(void) {
  int ends[2], lock = open("lock", O_RDWR | O_CREAT, 0600), listener = socket(AF_INET, SOCK_STREAM, 0);
  fsync(lock);
  struct sockaddr_in address = {AF_INET, htons(8080)};
  printf("%d %d\n", flock(lock, LOCK_EX | LOCK_NB),
         bind(listener, (void*)&address, sizeof address) + listen(listener, 1));
  fflush(stdout);
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  int files[] = {lock, listener, ends[1]};
  long room[CMSG_SPACE(sizeof files) / sizeof(long)] = {0};
  struct msghdr message = {
      .msg_iov = &(struct iovec){"x", 1}, .msg_iovlen = 1, .msg_control = room, .msg_controllen = sizeof room};
  *CMSG_FIRSTHDR(&message) = (struct cmsghdr){CMSG_LEN(sizeof files), SOL_SOCKET, SCM_RIGHTS};
  memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), files, sizeof files);
  if (sendmsg(ends[0], &message, 0) == 1) pause();
}
