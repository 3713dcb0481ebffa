// A store with a cache, and a thread for each of two ports. The client sends a write and a read together, and then
// reads again. A reader drops the lock between reading a value and caching it. A write in those few nanoseconds leaves
// the cache stale. It needs no fault, only a thread that is held there.
#include "store.h"

enum { KEYS = 8 };
struct message {
  long id, key, value;
};
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long stored[KEYS], cached[KEYS], epoch;

static long get(long key) {
  pthread_mutex_lock(&lock);
  long hit = cached[key], value = hit ? hit : stored[key];
  pthread_mutex_unlock(&lock);
  if (hit) return value;
  pthread_mutex_lock(&lock);
  if (!mended || stored[key] == value) cached[key] = value;
  pthread_mutex_unlock(&lock);
  return value;
}

static void put(long key, long value) {
  pthread_mutex_lock(&lock);
  if (value > stored[key]) stored[key] = value;
  cached[key] = 0;
  pthread_mutex_unlock(&lock);
}

static void* serve(void* port) {
  for (int s = bound(SOCK_DGRAM, (long)port);;) {
    struct message m;
    struct sockaddr_in peer;
    recvfrom(s, &m, sizeof m, 0, (void*)&peer, &(socklen_t){sizeof peer});
    if (m.value)
      put(m.key, m.value);
    else
      m.value = get(m.key);
    sendto(s, &m, sizeof m, 0, (void*)&peer, sizeof peer);
  }
}

static void server(char** unused) {
  pthread_t other;
  pthread_create(&other, 0, serve, (void*)7001);
  puts("serving");
  serve((void*)7000);
}

static long answer(int s, long id) {
  for (struct message m; readable(s, 50);)
    if (recv(s, &m, sizeof m, 0) > 0 && m.id == id) return m.value;
  return 0;
}

// The store keeps nothing on disk, so 0 is always a fair answer. An older value than the last acknowledged one is not.
static int client(double end) {
  int reads = bound(SOCK_DGRAM, 0), writes = bound(SOCK_DGRAM, 0), operations = 0, wrong = 0;
  struct sockaddr_in reader = address("db0", 7000), writer = address("db0", 7001);
  for (long id = 2; now() < end; id += 2, usleep(random() % 40000)) {
    long key = random() % KEYS, got;
    sendto(reads, &(struct message){id, random() % KEYS}, sizeof(struct message), 0, (void*)&reader, sizeof reader);
    usleep(random() % 400);
    sendto(writes, &(struct message){id, key, id}, sizeof(struct message), 0, (void*)&writer, sizeof writer);
    if (!answer(writes, id)) continue;
    ++operations;
    if (random() % 2) continue;
    sendto(reads, &(struct message){id + 1, key}, sizeof(struct message), 0, (void*)&reader, sizeof reader);
    if ((got = answer(reads, id + 1)) && got < id && !wrong++)
      printf("key %ld is %ld, after %ld was written\n", key, got, id);
  }
  return printf("operations=%d wrong=%d\n", operations, wrong) < 0;
}
