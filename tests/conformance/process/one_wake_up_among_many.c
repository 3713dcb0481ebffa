// guest-only: it compares times
// guest-options: --cpu modelled
// Handing work to one of many waiting processes costs about what it does with few.
#include <fcntl.h>
#include <mqueue.h>
#include <sys/file.h>
#include <sys/msg.h>

#include "check.h"

enum Way { kFlock, kRecordLock, kSystemV, kPosixQueue, kWays };
enum { kFew = 2, kMany = 48, kRounds = 40 };

static int requests[2], replies[2], queue;
static mqd_t posix_queue;
static long message[1024] = {1};

static void take_request(enum Way way, int file) {
  if (way == kSystemV) {
    CHECK_EQ(msgrcv(queue, message, 1, 0, 0), 1);
  } else if (way == kPosixQueue) {
    CHECK_EQ(mq_receive(posix_queue, (char*)message, sizeof message, NULL), 1);
  } else {
    CHECK_EQ(way == kFlock ? flock(file, LOCK_EX) : lockf(file, F_LOCK, 0), 0);
    CHECK_EQ(read(requests[0], message, 1), 1);
    CHECK_EQ(way == kFlock ? flock(file, LOCK_UN) : lockf(file, F_ULOCK, 0), 0);
  }
}

static int64_t time_with(enum Way way, int workers) {
  pid_t children[kMany];
  for (int index = 0; index < workers; ++index) {
    children[index] = fork();
    for (const int file = open("lock", O_RDWR | O_CREAT, 0600); children[index] == 0; usleep(10)) {
      take_request(way, file);
      CHECK_EQ(write(replies[1], "x", 1), 1);
    }
  }
  sleep_ms(100);
  const int64_t began = now_ns();
  for (int round = 0; round < kRounds; ++round) {
    CHECK((way == kSystemV      ? msgsnd(queue, message, 1, 0)
           : way == kPosixQueue ? mq_send(posix_queue, "x", 1, 0)
                                : write(requests[1], "x", 1)) >= 0);
    CHECK_EQ(read(replies[0], &(char){0}, 1), 1);
  }
  const int64_t took = now_ns() - began;
  for (int index = 0; index < workers; ++index) {
    CHECK_EQ(kill(children[index], SIGKILL), 0);
    wait_for(children[index]);
  }
  return took;
}

int main(void) {
  CHECK(pipe(requests) == 0 && pipe(replies) == 0);
  queue = msgget(IPC_PRIVATE, 0600);
  posix_queue = mq_open("/work", O_RDWR | O_CREAT, 0600, NULL);
  for (enum Way way = kFlock; way < kWays; ++way) {
    CHECK(time_with(way, kMany) < 3 * time_with(way, kFew));
  }
}
