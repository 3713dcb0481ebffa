// A signal or a timeout that ends sendmmsg or recvmmsg within a message gives that message's short length.
#include <sys/time.h>

#include "sockets.h"

static char bytes[1 << 20];

static void ignore(int signal) { (void)signal; }

static void cut_short(int fd, int option, int by_signal) {
  const struct timeval soon = {0, 20000};
  CHECK_EQ(by_signal ? setitimer(ITIMER_REAL, &(struct itimerval){soon, soon}, NULL)
                     : setsockopt(fd, SOL_SOCKET, option, &soon, sizeof soon),
           0);
}

static long drain(int fd) {
  long total = 0;
  for (ssize_t count = 0; (count = recv(fd, bytes, sizeof bytes, MSG_DONTWAIT)) > 0;) {
    total += count;
  }
  return total;
}

int main(void) {
  CHECK_EQ(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, NULL), 0);
  for (int by_signal = 0; by_signal < 2; ++by_signal) {
    int ends[2];
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
    struct iovec few = {bytes, 10}, many = {bytes, sizeof bytes};
    struct mmsghdr batch[] = {{.msg_hdr = {.msg_iov = &few, .msg_iovlen = 1}},
                              {.msg_hdr = {.msg_iov = &many, .msg_iovlen = 1}},
                              {.msg_hdr = {.msg_iov = &few, .msg_iovlen = 1}}};
    cut_short(ends[0], SO_SNDTIMEO, by_signal);
    CHECK_EQ(sendmmsg(ends[0], batch, 3, 0), 2);
    CHECK_EQ(drain(ends[1]), 10 + batch[1].msg_len);
    CHECK_EQ(sendmmsg(ends[0], &batch[1], 2, 0), 1);
    CHECK_EQ(drain(ends[1]), batch[1].msg_len);

    CHECK_EQ(write(ends[0], bytes, 100), 100);
    cut_short(ends[1], SO_RCVTIMEO, by_signal);
    CHECK_EQ(recvmmsg(ends[1], &batch[1], 1, MSG_WAITALL, NULL), 1);
    CHECK_EQ(batch[1].msg_len, 100);
  }
}
