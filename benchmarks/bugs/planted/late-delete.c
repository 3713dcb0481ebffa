// A synced store over TCP. Its one client numbers its requests and repeats them after a timeout, so the store must
// ignore old ones. The store ignores old requests, except for the rare `clear`. The bug needs one `clear` to be held up
// until its client has repeated it on a new connection and written again.
#include "store.h"

enum { KEYS = 4, TIMEOUT_MS = 500, SLOTS = 64 };
struct state {
  long last_id, values[KEYS];
};

static void server(char** unused) {
  struct state state = {0};
  struct pollfd slots[SLOTS] = {{bound(SOCK_STREAM, 7000), POLLIN}};
  int file = open("state", O_RDWR | O_CREAT, 0600), used = 1;
  fsync(open(".", O_RDONLY));
  read(file, &state, sizeof state);
  listen(slots[0].fd, 16);
  puts("serving");
  while (poll(slots, used, -1) > 0) {
    for (int i = used - 1; i > 0; --i) {
      char line[64] = "", verb[16];
      long id, key;
      if (!slots[i].revents) continue;
      if (read(slots[i].fd, line, sizeof line - 1) <= 0 || sscanf(line, "%15s %ld %ld", verb, &id, &key) != 3) {
        close(slots[i].fd), slots[i] = slots[--used];
        continue;
      }
      int fresh = id > state.last_id;
      if (!strcmp(verb, "put") && fresh) state.values[key] = id;
      if (!strcmp(verb, "clear") && (fresh || !mended)) memset(state.values, 0, sizeof state.values);
      if (fresh) state.last_id = id;
      if (strcmp(verb, "get")) pwrite(file, &state, sizeof state, 0), fdatasync(file);
      dprintf(slots[i].fd, "%ld\n", state.values[key]);
    }
    if (slots[0].revents && used < SLOTS) slots[used++] = (struct pollfd){accept(slots[0].fd, 0, 0), POLLIN};
  }
}

// Sends a line until it is answered, on a new connection after each timeout.
static long ask(const char* line, double end) {
  static int s = -1;
  for (char reply[64]; now() < end; close(s), s = -1, usleep(20000)) {
    if (s < 0) {
      struct sockaddr_in db = address("db0", 7000);
      s = socket(AF_INET, SOCK_STREAM, 0);
      setsockopt(s, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){0, 100000}, sizeof(struct timeval));
      if (connect(s, (void*)&db, sizeof db)) continue;
    }
    memset(reply, 0, sizeof reply);
    if (write(s, line, strlen(line)) > 0 && readable(s, TIMEOUT_MS) && read(s, reply, sizeof reply - 1) > 0)
      return atol(reply);
  }
  return -1;
}

static int client(double end) {
  long expected[KEYS] = {0};
  int operations = 0, wrong = 0;
  for (long id = 1000; now() < end; ++id, ++operations, usleep(random() % 40000)) {
    long key = random() % KEYS, kind = random() % 300;
    char line[64];
    sprintf(line, "%s %ld %ld\n", !kind ? "clear" : kind % 2 ? "put" : "get", id, key);
    if (!kind) memset(expected, 0, sizeof expected);
    if (kind % 2) expected[key] = id;
    long got = ask(line, end);
    if (got >= 0 && got != expected[key] && !wrong++)
      printf("key %ld is %ld, and should be %ld\n", key, got, expected[key]);
  }
  return printf("operations=%d wrong=%d\n", operations, wrong) < 0;
}
