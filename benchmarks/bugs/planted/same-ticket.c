// Two threads hand out tickets from one counter, with a load and then a store. Requests come about a millisecond apart,
// so one thread must stand still between those two instructions.
#include "store.h"

static volatile long next_ticket;
static long life;

static void* serve(void* port) {
  for (int s = bound(SOCK_DGRAM, (long)port);;) {
    struct sockaddr_in peer;
    long m[3];
    recvfrom(s, m, sizeof m, 0, (void*)&peer, &(socklen_t){sizeof peer});
    char line[64];
    snprintf(line, sizeof line, "request %ld", m[0]);
    m[1] = life;
    m[2] = mended ? __atomic_add_fetch(&next_ticket, 1, __ATOMIC_SEQ_CST) : (next_ticket = next_ticket + 1);
    sendto(s, m, sizeof m, 0, (void*)&peer, sizeof peer);
  }
}

static void server(char** unused) {
  pthread_t other;
  life = random();
  pthread_create(&other, 0, serve, (void*)7001);
  serve((void*)7000);
}

static int client(double end) {
  int s = bound(SOCK_DGRAM, 0), operations = 0, wrong = 0;
  for (long id = 0, last[3] = {0}; now() < end; usleep(random() % 40000)) {
    for (int port = 7000; port <= 7001; ++port, usleep(random() % 2000)) {
      struct sockaddr_in db = address("db0", port);
      sendto(s, (long[3]){++id}, sizeof last, 0, (void*)&db, sizeof db);
    }
    for (long m[3]; readable(s, 2) && recv(s, m, sizeof m, 0) > 0; memcpy(last, m, sizeof m), ++operations)
      if (m[1] == last[1] && m[2] == last[2] && !wrong++) printf("ticket %ld was given twice\n", m[2]);
  }
  return printf("operations=%d wrong=%d\n", operations, wrong) < 0;
}
