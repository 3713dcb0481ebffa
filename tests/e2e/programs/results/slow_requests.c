// Requests that each compute, take a lock, save and send. An argument gives the process another part:
// `sink` takes what is sent, `hog` only computes, and `holder` also has a thread that keeps the lock.
#include <fcntl.h>
#include <netdb.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define APART __attribute__((noinline))

static pthread_mutex_t index_lock = PTHREAD_MUTEX_INITIALIZER;
static char record[1 << 16];
static volatile long sum;

APART static void parse_request(void) {
  for (int round = 0; round < 20000; ++round) {
    sum += round;
  }
}

APART static void update_index(void) {
  pthread_mutex_lock(&index_lock);
  sum += pthread_mutex_unlock(&index_lock);
}

APART static void append_to_log(int file) { sum += write(file, record, 100) + fdatasync(file); }

APART static void send_reply(int peer) { sum += write(peer, record, sizeof record); }

APART static void handle_request(int file, int peer) {
  parse_request();
  update_index();
  append_to_log(file);
  send_reply(peer);
  ++sum;
}

APART static void compact_for_ever(void) {
  for (;;) {
    sum = sum * 3 / 4 + 1000 - sum % 7;
  }
}

APART static void* rebuild_index(void* unused) {
  for (;; usleep(100)) {
    pthread_mutex_lock(&index_lock);
    usleep(20000);
    pthread_mutex_unlock(&index_lock);
  }
  return unused;
}

static long microseconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

int main(int count, char** words) {
  const char* part = words[count - 1];
  struct addrinfo* sink = NULL;
  getaddrinfo("sink", "7000", &(struct addrinfo){.ai_family = AF_INET}, &sink);
  int peer = socket(AF_INET, SOCK_STREAM, 0);
  pthread_t holder;
  if (strcmp(part, "hog") == 0) {
    compact_for_ever();
  } else if (strcmp(part, "holder") == 0) {
    pthread_create(&holder, NULL, rebuild_index, NULL);
  } else if (strcmp(part, "sink") == 0 && bind(peer, sink->ai_addr, sink->ai_addrlen) + listen(peer, 1) == 0) {
    for (peer = accept(peer, NULL, NULL); read(peer, record, sizeof record) > 0;) {
    }
    return 0;
  }
  usleep(50000);
  setsockopt(peer, SOL_SOCKET, SO_SNDBUF, &(int){sizeof record}, sizeof(int));
  sum += connect(peer, sink->ai_addr, sink->ai_addrlen) + nice(19);
  for (const int file = open("log", O_WRONLY | O_CREAT, 0644);; usleep(1000)) {
    const long began = microseconds();
    handle_request(file, peer);
    dprintf(STDOUT_FILENO, "took %ld us\n", microseconds() - began);
  }
}
