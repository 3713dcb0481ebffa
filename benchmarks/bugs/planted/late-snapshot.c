// A primary sends each write to its backup, and now and then all of its state by another socket. All messages have one
// size. The backup takes such a state even if it is older than its own.
#include "store.h"

enum { WRITE, READ, UPDATE, STATE };
struct message {
  long id, type, version;
};

static void server(char** index) {
  struct message m;
  long version = 0;
  int s = bound(SOCK_DGRAM, 7000), updates = bound(SOCK_DGRAM, 0), states = bound(SOCK_DGRAM, 0);
  int file = open("version", O_RDWR | O_CREAT, 0600);
  struct sockaddr_in peer, backup = address("db1", 7000);
  fsync(open(".", O_RDONLY));
  read(file, &version, sizeof version);
  while (recvfrom(s, &m, sizeof m, 0, (void*)&peer, &(socklen_t){sizeof peer}) > 0) {
    if (m.type == WRITE) ++version;
    if (m.type >= UPDATE && (m.version > version || (m.type == STATE && !mended))) version = m.version;
    if (m.type != READ) pwrite(file, &version, sizeof version, 0), fdatasync(file);
    m.version = version;
    if (m.type <= READ) sendto(s, &m, sizeof m, 0, (void*)&peer, sizeof peer);
    if (m.type != WRITE) continue;
    m.type = random() % 200 ? UPDATE : STATE;
    sendto(m.type == STATE ? states : updates, &m, sizeof m, 0, (void*)&backup, sizeof backup);
  }
}

static int client(double end) {
  int s = bound(SOCK_DGRAM, 0), operations = 0, wrong = 0;
  for (long id = 0, highest = 0; now() < end; ++id, usleep(random() % 40000)) {
    struct message m = {id, random() % 2};
    if (!exchange(s, m.type == WRITE ? "db0" : "db1", 7000, &m.id, sizeof m, 50)) continue;
    if (m.type == READ && m.version < highest && !wrong++) printf("the backup went back to %ld\n", m.version);
    if (m.type == READ) highest = m.version;
    ++operations;
  }
  return printf("operations=%d wrong=%d\n", operations, wrong) < 0;
}
