// A send gives its message to a receiver that waits, so nothing that the sender does next can take it away.
#include <mqueue.h>
#include <sys/msg.h>

#include "sleepers.h"

static struct {
  long type;
  char text[8];
} message;

// The child exits with the type that it got, or with its error.
static pid_t start_receiver(int queue, long type, size_t room) {
  const pid_t child = fork();
  if (child == 0) {
    _exit(msgrcv(queue, &message, room, type, 0) < 0 ? 100 + errno : (int)message.type);
  }
  await_state(child, 'S');
  return child;
}

static void send_type(int queue, long type) {
  message.type = type;
  CHECK_EQ(msgsnd(queue, &message, 8, 0), 0);
}

static void check_system_v(void) {
  const int queue = msgget(IPC_PRIVATE, 0600);
  const pid_t stopped = start_receiver(queue, 0, 8);
  const pid_t dead = start_receiver(queue, 0, 8);
  const pid_t choosy = start_receiver(queue, 9, 8);
  const pid_t small = start_receiver(queue, 0, 1);
  const pid_t first = start_receiver(queue, -5, 8);
  const pid_t second = start_receiver(queue, 0, 8);
  kill(stopped, SIGSTOP);
  await_state(stopped, 'T');
  kill(dead, SIGKILL);
  wait_for(dead);
  send_type(queue, 3);
  send_type(queue, 2);
  CHECK_ERRNO(msgrcv(queue, &message, 8, 0, IPC_NOWAIT), ENOMSG);
  struct msqid_ds status;
  CHECK_EQ(msgctl(queue, IPC_STAT, &status), 0);
  CHECK_EQ(msgctl(queue, IPC_RMID, NULL), 0);
  kill(stopped, SIGKILL);
  CHECK_EQ(status.msg_lrpid, second);
  CHECK_EQ(wait_for(choosy), 100 + EIDRM);
  CHECK_EQ(wait_for(small), 100 + E2BIG);
  CHECK_EQ(wait_for(first), 3);
  CHECK_EQ(wait_for(second), 2);
}

static void check_posix(void) {
  char name[32];
  snprintf(name, sizeof name, "/waiters-%d", getpid());
  const mqd_t queue = mq_open(name, O_RDWR | O_CREAT, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 1});
  CHECK_EQ(mq_unlink(name), 0);
  const struct timespec at_once = {0};
  char byte = 0;
  pid_t child = fork();
  if (child == 0) {
    _exit(mq_receive(queue, &byte, 1, NULL) == 1 ? byte : 0);
  }
  await_state(child, 'S');
  CHECK_EQ(mq_send(queue, "q", 1, 0), 0);
  CHECK_ERRNO(mq_timedreceive(queue, &byte, 1, NULL, &at_once), ETIMEDOUT);
  CHECK_EQ(wait_for(child), 'q');

  // Room goes to a sender that waits in the same way.
  CHECK_EQ(mq_send(queue, "a", 1, 0), 0);
  child = fork();
  if (child == 0) {
    _exit(mq_send(queue, "b", 1, 7));
  }
  await_state(child, 'S');
  unsigned priority = 0;
  CHECK_EQ(mq_receive(queue, &byte, 1, NULL), 1);
  CHECK_ERRNO(mq_timedsend(queue, "c", 1, 0, &at_once), ETIMEDOUT);
  CHECK_EQ(mq_timedreceive(queue, &byte, 1, &priority, &at_once), 1);
  CHECK(byte == 'b' && priority == 7);
  CHECK_EQ(wait_for(child), 0);
}

int main(void) {
  check_system_v();
  check_posix();
}
