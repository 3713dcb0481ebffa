// A POSIX message queue orders by priority, can be polled, and makes senders and receivers wait.

#include <fcntl.h>
#include <mqueue.h>
#include <poll.h>

#include "check.h"

static char receive_one(mqd_t queue) {
  char text[16];
  CHECK_EQ(mq_receive(queue, text, sizeof text, NULL), 1);
  return text[0];
}

int main(void) {
  char name[32], text[16];
  snprintf(name, sizeof name, "/queue%d", getpid());
  CHECK_ERRNO(mq_open(name, O_RDWR), ENOENT);
  const mqd_t queue = mq_open(name, O_RDWR | O_CREAT, 0600, &(struct mq_attr){.mq_maxmsg = 3, .mq_msgsize = 16});
  const mqd_t impatient = mq_open(name, O_WRONLY | O_NONBLOCK);
  CHECK_ERRNO(mq_open(name, O_RDWR | O_CREAT | O_EXCL, 0600, NULL), EEXIST);
  CHECK_EQ(mq_unlink(name), 0);

  const struct timespec soon = timespec_of(clock_ns(CLOCK_REALTIME) + 10 * MS);
  CHECK_ERRNO(mq_timedreceive(queue, text, sizeof text, NULL, &soon), ETIMEDOUT);
  CHECK(mq_send(queue, "a", 1, 1) == 0 && mq_send(queue, "b", 1, 5) == 0 && mq_send(queue, "c", 1, 1) == 0);
  CHECK_ERRNO(mq_send(impatient, "x", 1, 0), EAGAIN);
  CHECK_ERRNO(mq_receive(queue, text, 15, NULL), EMSGSIZE);
  struct pollfd entry = {queue, POLLIN | POLLOUT};
  CHECK(poll(&entry, 1, 0) == 1 && entry.revents == POLLIN);
  struct mq_attr attributes;
  CHECK(mq_getattr(impatient, &attributes) == 0 && attributes.mq_curmsgs == 3 && attributes.mq_flags == O_NONBLOCK);

  const pid_t child = fork();
  if (child == 0) {
    _exit(mq_send(queue, "d", 1, 0));
  }
  sleep_ms(10);
  for (const char* next = "bacd"; *next != '\0'; ++next) {
    CHECK_EQ(receive_one(queue), *next);
  }
  CHECK_EQ(wait_for(child), 0);
  return 0;
}
