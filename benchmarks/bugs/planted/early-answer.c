// A synced counter. Every 150th request begins a new log, and is answered before that log's folder is synced. A power
// loss in those 200 us takes the new log.
#include "store.h"

static int open_log(long number, int flags) {
  char name[32];
  sprintf(name, "log.%ld", number);
  return open(name, O_RDWR | O_APPEND | flags, 0600);
}

static void server(char** unused) {
  long count = 0, entry;
  int log = -1, s = bound(SOCK_DGRAM, 7000), folder = open(".", O_RDONLY);
  for (int next; (next = open_log(count / 150, 0)) >= 0;) {
    for (log = next; read(log, &entry, sizeof entry) == sizeof entry;) count = entry;
    if (count % 150 != 0 || lseek(log, 0, SEEK_END) == 0) break;
  }
  for (;;) {
    struct sockaddr_in peer;
    long m[2];
    recvfrom(s, m, sizeof m, 0, (void*)&peer, &(socklen_t){sizeof peer});
    const int is_new = count % 150 == 0;
    if (is_new) close(log), log = open_log(count / 150, O_CREAT);
    m[1] = ++count;
    write(log, &count, sizeof count);
    if (!is_new || mended) fsync(log), fsync(is_new ? folder : log);
    sendto(s, m, sizeof m, 0, (void*)&peer, sizeof peer);
    if (is_new) fsync(log), fsync(folder);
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
