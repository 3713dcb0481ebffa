// A counter with a synced log, which is folded into a snapshot now and then. It must never be less than was
// acknowledged. The store unlinks its old snapshot before it renames the new one. A crash between those two calls, 15
// us apart, loses both.
#include "store.h"

static void fold(long count, int log) {
  int file = open("snapshot.new", O_WRONLY | O_CREAT | O_TRUNC, 0600), folder = open(".", O_RDONLY);
  write(file, &count, sizeof count);
  fsync(file);
  close(file);
  if (!mended) unlink("snapshot");
  rename("snapshot.new", "snapshot");
  fsync(folder);
  close(folder);
  ftruncate(log, 0);
  fsync(log);
  puts("folded the log");
}

static void server(char** unused) {
  long count = 0, entry, entries = 0;
  unlink("snapshot.new");
  read(open("snapshot", O_RDONLY), &count, sizeof count);
  int log = open("log", O_RDWR | O_CREAT | O_APPEND, 0600), s = bound(SOCK_DGRAM, 7000);
  fsync(open(".", O_RDONLY));
  for (; read(log, &entry, sizeof entry) == sizeof entry; ++entries) count += entry == count + 1;
  puts("serving");
  for (;;) {
    struct sockaddr_in peer;
    long m[2];
    recvfrom(s, m, sizeof m, 0, (void*)&peer, &(socklen_t){sizeof peer});
    m[1] = ++count;
    write(log, &count, sizeof count);
    fdatasync(log);
    sendto(s, m, sizeof m, 0, (void*)&peer, sizeof peer);
    if (++entries >= 60) fold(count, log), entries = 0;
  }
}

static int client(double end) {
  int s = bound(SOCK_DGRAM, 0), operations = 0, wrong = 0;
  struct sockaddr_in db = address("db0", 7000);
  for (long id = 0, highest = 0; now() < end; ++id, usleep(random() % 40000)) {
    long m[2] = {id};
    sendto(s, m, sizeof m, 0, (void*)&db, sizeof db);
    for (int wait = 50; readable(s, wait); wait = 0, ++operations) {
      recv(s, m, sizeof m, 0);
      if (m[1] <= highest && !wrong++) printf("the counter went from %ld to %ld\n", highest, m[1]);
      highest = m[1];
    }
  }
  return printf("operations=%d wrong=%d\n", operations, wrong) < 0;
}
