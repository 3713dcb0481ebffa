#include <netdb.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

#include "witness.h"

static long read_clock(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

long now(void) { return read_clock(CLOCK_MONOTONIC); }

void say(struct Voice* voice, const char* format, ...) {
  char line[256];
  const long monotonic = now();
  int size = sprintf(line, "%ld %ld %s %ld ", monotonic, read_clock(CLOCK_REALTIME), voice->name, voice->lines++);
  va_list values;
  va_start(values, format);
  size += vsprintf(line + size, format, values);
  va_end(values);
  line[size++] = '\n';
  require(write(STDOUT_FILENO, line, size) == size, "write a line");
}

void require(bool condition, const char* what) {
  if (!condition) {
    fprintf(stderr, "witness: could not %s (errno: %m)\n", what);
    exit(1);
  }
}

void sleep_until(long due) {
  const struct timespec time = {due / kSecond, due % kSecond};
  require(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) == 0, "sleep");
}

long random_between(long least, long most) {
  uint32_t bits = 0;
  require(getrandom(&bits, sizeof bits, 0) == sizeof bits, "get random bytes");
  return least + bits % (most - least + 1);
}

struct sockaddr_in address_of(const char* host) {
  const struct addrinfo wanted = {.ai_family = AF_INET};
  struct addrinfo* found = NULL;
  require(getaddrinfo(host, NULL, &wanted, &found) == 0, "resolve a name");
  struct sockaddr_in address = *(struct sockaddr_in*)found->ai_addr;
  freeaddrinfo(found);
  address.sin_port = htons(kPort);
  return address;
}

static char letter_of(struct Header header) { return (char)('a' + (header.client + header.number) % 26); }

void send_message(int socket, struct Header header) {
  struct Message message = {.header = header};
  memset(message.filling, letter_of(header), header.size);
  const long size = (long)sizeof header + header.size;
  require(write(socket, &message, size) == size, "send a message");
}

struct Header receive_message(int socket) {
  struct Message message;
  struct Header* header = &message.header;
  require(recv(socket, header, sizeof *header, MSG_WAITALL) == sizeof *header, "receive a header");
  require(header->size > 0 && header->size <= kLargestMessage, "believe a size");
  require(recv(socket, message.filling, header->size, MSG_WAITALL) == header->size, "receive a message");
  for (long at = 0; at < header->size; ++at) {
    require(message.filling[at] == letter_of(*header), "believe a message");
  }
  return *header;
}

// It makes the program large enough to be sent apart, so that faults strike the hosts' copies of such files too.
__attribute__((used)) static const char kBallast[300 << 10] = {1};

int main(int count, char** words) {
  if (count == 3 && strcmp(words[1], "probe") == 0) {
    probe(words[2]);
  } else if (count == 2 && strcmp(words[1], "server") == 0) {
    server();
  } else if (count == 4 && strcmp(words[1], "client") == 0) {
    client(atol(words[2]), atol(words[3]));
  } else if (count == 4 && strcmp(words[1], "burst") == 0) {
    burst(words[2], atol(words[3]));
  } else if (count == 2 && strcmp(words[1], "sink") == 0) {
    sink();
  } else if (count == 3 && strcmp(words[1], "hoard") == 0) {
    hoard(atol(words[2]));
  }
  fputs("usage: witness probe NEXT | server | client INDEX SERVERS | burst PEER DATAGRAMS | sink | hoard MEGABYTES\n",
        stderr);
  return 2;
}
