// A server has a thread for each connection. It counts requests in a mapped file, and lists them in a ledger.
#include <fcntl.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

#include "witness.h"

enum { kMostClients = 100000, kChurnWords = 32 * 1024, kRequestsPerSync = 16 };

static int ledger;
static long* counts;

// Costs real time and dirties pages, and ties every answer to all the thread's memory.
static long churn(uint64_t* memory, uint64_t hash) {
  for (int at = 0; at < kChurnWords; ++at) {
    memory[at] = hash = (hash ^ memory[at]) * 0x9E3779B97F4A7C15U + 1;
  }
  return (long)(hash >> 33);
}

static void* serve(void* argument) {
  const int connection = (int)(intptr_t)argument;
  struct Voice voice = {0};
  sprintf(voice.name, "connection%d", connection);
  uint64_t memory[kChurnWords] = {0};
  for (;;) {
    struct Header header = receive_message(connection);
    require(header.number == counts[header.client]++, "find the count of the last request");
    require(dprintf(ledger, "%ld %ld\n", header.client, header.number) > 0, "write the ledger");
    require(header.number % kRequestsPerSync != 0 || fsync(ledger) == 0, "sync the ledger");
    const long asked = header.size;
    header.size = 1 + churn(memory, asked) % kLargestMessage;
    say(&voice, "served %ld %ld %ld %ld", header.client, header.number, asked, header.size);
    send_message(connection, header);
  }
  return NULL;
}

void server(void) {
  ledger = open("ledger", O_WRONLY | O_CREAT | O_APPEND, 0644);
  const int file = open("counts", O_RDWR | O_CREAT, 0644);
  require(ledger >= 0 && ftruncate(file, kMostClients * sizeof(long)) == 0, "make files");
  counts = mmap(NULL, kMostClients * sizeof(long), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  require(counts != MAP_FAILED, "map a file");

  const struct sockaddr_in here = {.sin_family = AF_INET, .sin_port = htons(kPort)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int yes = 1;
  require(bind(listener, (const struct sockaddr*)&here, sizeof here) == 0 && listen(listener, 64) == 0, "listen");
  for (;;) {
    const intptr_t connection = accept(listener, NULL, NULL);
    require(setsockopt((int)connection, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes) == 0, "accept");
    pthread_t thread;
    require(pthread_create(&thread, NULL, serve, (void*)connection) == 0, "start a thread");
  }
}
