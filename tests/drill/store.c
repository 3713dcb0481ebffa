// drill_store UNTIL PEER FILE...
//
// Writes a counter to each FILE in every round, syncs each at a pace of its own, and prints what it finds in them as it
// starts. Every round also sends PEER a datagram on each of two ports. It stops at UNTIL, in seconds since 1970.
#include <arpa/inet.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "say.h"

enum { kFirstFile = 3, kMostArguments = 8, kBlockBytes = 4096, kFirstPort = 7000, kSleepUs = 40000 };

static _Alignas(kBlockBytes) long block[kBlockBytes / sizeof(long)];

static void require(int holds, const char* what) {
  if (!holds) {
    perror(what);
    _exit(1);
  }
}

static int recover(const char* path, long* highest) {
  const int is_device = strncmp(path, "/dev/", strlen("/dev/")) == 0;
  const int file = open(path, O_RDWR | (is_device ? O_DIRECT : O_CREAT), 0600);
  block[0] = 0;
  require(pread(file, block, kBlockBytes, 0) >= 0, path);
  SAY("found %s %ld", path, block[0]);
  *highest = block[0] > *highest ? block[0] : *highest;
  return file;
}

int main(int count, char** arguments) {
  if (count <= kFirstFile || count > kMostArguments) {
    return 2;
  }
  const struct addrinfo hints = {.ai_family = AF_INET};
  struct addrinfo* found = NULL;
  require(getaddrinfo(arguments[2], NULL, &hints, &found) == 0, arguments[2]);
  struct sockaddr_in peer = *(struct sockaddr_in*)found->ai_addr;
  const int out = socket(AF_INET, SOCK_DGRAM, 0);
  int files[kMostArguments];
  long round = 0;
  for (int each = kFirstFile; each < count; ++each) {
    files[each] = recover(arguments[each], &round);
  }
  while (time(NULL) < atol(arguments[1])) {
    block[0] = ++round;
    for (int each = kFirstFile; each < count; ++each) {
      require(pwrite(files[each], block, kBlockBytes, 0) == kBlockBytes, arguments[each]);
      if (round % each == 0) {
        SAY("syncing %s %ld", arguments[each], round);
        require(fsync(files[each]) == 0, arguments[each]);
        SAY("synced %s %ld", arguments[each], round);
      }
    }
    for (int port = kFirstPort; port <= kFirstPort + 1; ++port) {
      peer.sin_port = htons(port);
      sendto(out, &round, sizeof round, 0, (struct sockaddr*)&peer, sizeof peer);
    }
    usleep(kSleepUs);
  }
  SAY("finished %ld", round);
  return pause();
}
