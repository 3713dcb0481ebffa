// System V messages are chosen by type, wait for each other, and can be listed as ipcs does.

#include <sys/msg.h>

#include "check.h"

struct message {
  long type;
  char text[8];
};

static void send_one(int id, long type, char letter) {
  CHECK_EQ(msgsnd(id, &(struct message){type, {letter}}, 2, 0), 0);
}

static char receive_one(int id, long type, int flags) {
  struct message got;
  CHECK_EQ(msgrcv(id, &got, sizeof got.text, type, flags), 2);
  return got.text[0];
}

static int is_listed(int id) {
  struct msginfo limits;
  struct msqid_ds status;
  for (int index = msgctl(0, MSG_INFO, (struct msqid_ds*)&limits); index >= 0; --index) {
    if (msgctl(index, MSG_STAT, &status) == id) {
      return 1;
    }
  }
  return 0;
}

int main(void) {
  const int id = msgget(IPC_PRIVATE, 0600);
  CHECK(is_listed(id));
  send_one(id, 3, 'a');
  send_one(id, 2, 'b');
  send_one(id, 1, 'c');
  send_one(id, 2, 'd');
  struct message got;
  CHECK_ERRNO(msgrcv(id, &got, 1, 0, 0), E2BIG);
  CHECK_EQ(receive_one(id, -2, 0), 'c');
  CHECK_EQ(receive_one(id, 3, MSG_EXCEPT), 'b');
  CHECK_EQ(receive_one(id, 2, 0), 'd');
  CHECK_ERRNO(msgrcv(id, &got, 8, 9, IPC_NOWAIT), ENOMSG);

  const pid_t child = fork();
  if (child == 0) {
    CHECK_EQ(receive_one(id, 9, 0), 'e');
    send_one(id, 8, 'f');
    CHECK_EQ(msgrcv(id, &got, 8, 9, 0), -1);
    _exit(errno != EIDRM && (in_guest() || errno != EINVAL));
  }
  sleep_ms(10);
  send_one(id, 9, 'e');
  CHECK_EQ(receive_one(id, 8, 0), 'f');
  sleep_ms(10);
  CHECK_EQ(msgctl(id, IPC_RMID, NULL), 0);
  CHECK_EQ(wait_for(child), 0);
  return 0;
}
