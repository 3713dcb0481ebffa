// drill_client SEED FILE SERVER...
//
// Increments and reads counters on Redis servers, and prints each call, answer and sleep after both of its clocks. It
// also prints bytes of FILE, and sums memory that it keeps rewriting.
#include <fcntl.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "say.h"

enum {
  kFirstServer = 3,
  kMostArguments = 16,
  kKeys = 5,
  kPages = 512,
  kWordsInAPage = 512,
  kSleepUs = 15000,
  kRoundsPerSum = 32
};

static long memory[kPages][kWordsInAPage];

static FILE* dial(const char* server) {
  const struct addrinfo hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  const struct timeval patience = {0, 400000};
  struct addrinfo* found = NULL;
  if (getaddrinfo(server, "6379", &hints, &found) != 0) {
    return NULL;
  }
  const int link = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(link, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  setsockopt(link, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
  const int has_failed = connect(link, found->ai_addr, found->ai_addrlen);
  freeaddrinfo(found);
  if (has_failed) {
    close(link);
    return NULL;
  }
  return fdopen(link, "r");
}

static int hear(FILE* link, char* line, int room) { return fgets(line, room, link) && strchr(line, '\n'); }

// Returns the counter, or -1 if there is no answer.
static long ask(FILE* link, int increments, int key) {
  char line[200];
  const int length = snprintf(line, sizeof line, "%s %d\r\n", increments ? "INCR" : "GET", key);
  if (send(fileno(link), line, length, MSG_NOSIGNAL) != length || !hear(link, line, sizeof line) || line[0] == '-') {
    return -1;
  }
  if (line[0] == ':') {
    return atol(line + 1);
  }
  if (line[1] == '-') {
    return 0;  // It has no such key yet.
  }
  return hear(link, line, sizeof line) ? atol(line) : -1;
}

static void report_state(long round, int file) {
  long sum = 0;
  for (int page = 0; page < kPages; ++page) {
    sum += memory[page][page % kWordsInAPage];
  }
  SAY("memory %ld %ld", sum, round);
  const long offset = random() % lseek(file, 0, SEEK_END);
  unsigned char byte = 0;
  SAY("byte %ld %d", offset, pread(file, &byte, 1, offset) == 1 ? byte : -1);
}

int main(int count, char** arguments) {
  if (count <= kFirstServer || count > kMostArguments) {
    return 2;
  }
  FILE* links[kMostArguments] = {0};
  const int file = open(arguments[2], O_RDONLY);
  srandom(atoi(arguments[1]) + 1);
  for (long round = 1;; ++round) {
    const long server = kFirstServer + random() % (count - kFirstServer);
    const int key = (int)(random() % kKeys);
    const int increments = (int)(random() % 2);
    links[server] = links[server] ? links[server] : dial(arguments[server]);
    if (links[server]) {
      SAY("call %s %d %d", arguments[server], key, increments);
      const long value = ask(links[server], increments, key);
      SAY("answer %ld", value);
      if (value < 0) {
        fclose(links[server]);
        links[server] = NULL;
      }
    }
    const long page = random() % kPages;
    ++memory[page][page % kWordsInAPage];
    if (round % kRoundsPerSum == 0) {
      report_state(round, file);
    }
    const long before = now(CLOCK_MONOTONIC);
    usleep(kSleepUs);
    SAY("overslept %ld", now(CLOCK_MONOTONIC) - before - kSleepUs * 1000L);
  }
}
