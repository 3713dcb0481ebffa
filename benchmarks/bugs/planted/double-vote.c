// Three servers vote for whichever of two candidates asks first in each term, and sync the term just after they answer.
// The second candidate asks 30 ms after the first, so a voter must lose power in that gap and be back at once.
#include "store.h"

static void server(char** unused) {
  long term = 0;
  int s = bound(SOCK_DGRAM, 7000), file = open("term", O_RDWR | O_CREAT, 0600);
  fsync(open(".", O_RDONLY));
  read(file, &term, sizeof term);
  for (;;) {
    struct sockaddr_in peer;
    long m[3];
    recvfrom(s, m, sizeof m, 0, (void*)&peer, &(socklen_t){sizeof peer});
    if ((m[2] = m[1] > term)) term = m[1], pwrite(file, &term, sizeof term, 0);
    if (mended) fdatasync(file);
    sendto(s, m, sizeof m, 0, (void*)&peer, sizeof peer);
    fdatasync(file);
  }
}

// Each candidate asks two of the three.
static int wins(int s, long term) {
  static long id;
  static const char* const names[] = {"db0", "db1", "db2"};
  int votes = 0;
  for (int first = random() % 3, each = 0; each < 2; ++each) {
    long m[3] = {++id, term};
    votes += exchange(s, names[(first + each) % 3], 7000, m, sizeof m, 20) && m[2];
  }
  return votes == 2;
}

static int client(double end) {
  int s = bound(SOCK_DGRAM, 0), operations = 0, wrong = 0;
  for (long term = 1; now() < end; ++term, usleep(random() % 20000)) {
    const int has_won = wins(s, term);
    usleep(30000);
    if (wins(s, term) && has_won && !wrong++) printf("term %ld has two leaders\n", term);
    operations += has_won;
  }
  return printf("operations=%d wrong=%d\n", operations, wrong) < 0;
}
