// Chains that a program can make as long as it likes do not overflow the simulator's stack.
// guest-only: a real machine would take long over them

#include <ftw.h>
#include <sys/socket.h>

#include "files.h"
#include "readiness.h"

enum { kDepth = 50000 };

// Each socket is left unreceived in the next one.
static void sockets_within_sockets(void) {
  int inner = socket(AF_UNIX, SOCK_DGRAM, 0);
  for (int depth = 0; depth < kDepth; ++depth) {
    int ends[2];
    CHECK_EQ(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends), 0);
    _Alignas(struct cmsghdr) char room[CMSG_SPACE(sizeof inner)] = {0};
    const struct msghdr message = {.msg_control = room, .msg_controllen = sizeof room};
    struct cmsghdr* control = CMSG_FIRSTHDR(&message);
    *control = (struct cmsghdr){CMSG_LEN(sizeof inner), SOL_SOCKET, SCM_RIGHTS};
    memcpy(CMSG_DATA(control), &inner, sizeof inner);
    CHECK_EQ(sendmsg(ends[0], &message, 0), 0);
    CHECK_EQ(close(ends[0]) | close(inner), 0);
    inner = ends[1];
  }
  CHECK_EQ(close(inner), 0);
}

static void sets_within_sets(void) {
  int depth = 0;
  for (int outer = epoll_create1(0), inner = 0; watch(outer, EPOLL_CTL_ADD, inner = epoll_create1(0), EPOLLIN) == 0;
       outer = inner) {
    CHECK(++depth < 10);
  }
  CHECK_EQ(errno, ELOOP);
}

static int look(const char* path, const struct stat* status, int kind, struct FTW* place) {
  return path == NULL || status == NULL || kind == FTW_NS || place == NULL;
}

static void folders_within_folders(void) {
  CHECK_EQ(chdir("/tmp"), 0);
  for (int depth = 0; depth < kDepth; ++depth) {
    CHECK_EQ(mkdir("d", 0755) | chdir("d"), 0);
  }
  // The innermost keeps all the others alive, once they are deleted.
  const int innermost = open_or_fail(".", O_RDONLY);
  // Looking at many of the host's files makes the kernel sweep its whole tree.
  CHECK_EQ(nftw("/usr/include/linux", look, 8, FTW_PHYS), 0);
  for (int depth = 0; depth < kDepth; ++depth) {
    CHECK_EQ(chdir("..") | rmdir("d"), 0);
  }
  CHECK_EQ(close(innermost), 0);
}

int main(void) {
  sockets_within_sockets();
  sets_within_sets();
  folders_within_folders();
}
