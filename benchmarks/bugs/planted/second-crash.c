// A counter with a synced log. A server that finds a log packs it as it starts, and empties it before it writes the
// packed form. So it takes two faults, of which the second falls within 20 us of the recovery.
#include "store.h"

static void server(char** unused) {
  long count = 0, entry;
  int log = open("log", O_RDWR | O_CREAT | O_APPEND, 0600), s = bound(SOCK_DGRAM, 7000);
  while (read(log, &entry, sizeof entry) == sizeof entry) count = entry;
  if (count > 0) {
    close(log);
    log = open(mended ? "log.new" : "log", O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0600);
    write(log, &count, sizeof count);
    fsync(log);
    if (mended) rename("log.new", "log");
  }
  fsync(open(".", O_RDONLY));
  for (;;) {
    struct sockaddr_in peer;
    long m[2];
    recvfrom(s, m, sizeof m, 0, (void*)&peer, &(socklen_t){sizeof peer});
    m[1] = ++count;
    write(log, &count, sizeof count);
    fdatasync(log);
    sendto(s, m, sizeof m, 0, (void*)&peer, sizeof peer);
  }
}

static int client(double end) {
  int s = bound(SOCK_DGRAM, 0), operations = 0, wrong = 0;
  for (long id = 0, highest = 0; now() < end; ++id, usleep(random() % 40000)) {
    long m[2] = {id};
    if (!exchange(s, "db0", 7000, m, sizeof m, 50)) continue;
    if (m[1] <= highest && !wrong++) printf("the counter went from %ld to %ld\n", highest, m[1]);
    highest = m[1], ++operations;
  }
  return printf("operations=%d wrong=%d\n", operations, wrong) < 0;
}
