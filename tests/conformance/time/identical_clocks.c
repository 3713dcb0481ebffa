// Three members that start together, and seed their election timers from the time, elect a leader within a few terms.
// As guests they are one each. On Linux they are three processes.
// guest-options: --copies 3 --latency-us 1000
#include <poll.h>

#include "sockets.h"

enum { kMembers = 3, kPort = 7000, kFirstGuest = 0x0a000001, kMostTerms = 5 };

struct Ballot {
  enum { kAsk, kGrant, kLead } kind;
  int term, from;
};

static struct sockaddr_in members[kMembers];

static void send_to(int fd, int to, struct Ballot ballot) {
  sendto(fd, &ballot, sizeof ballot, 0, (struct sockaddr*)&members[to], sizeof members[to]);
}

static void send_to_others(int fd, struct Ballot ballot) {
  send_to(fd, (ballot.from + 1) % kMembers, ballot);
  send_to(fd, (ballot.from + 2) % kMembers, ballot);
}

// A member votes once in a term, so those whose timers agree vote for themselves for ever.
static void elect(int fd, int self) {
  srandom(clock_ns(CLOCK_REALTIME) / 1000);
  for (int term = 0;;) {
    CHECK(term <= (in_guest() ? kMostTerms : 20 * kMostTerms));
    struct Ballot ballot;
    if (poll(&(struct pollfd){.fd = fd, .events = POLLIN}, 1, 150 + (int)(random() % 150)) == 0) {
      send_to_others(fd, (struct Ballot){kAsk, ++term, self});
      continue;
    }
    CHECK_EQ(recv(fd, &ballot, sizeof ballot, 0), sizeof ballot);
    if (ballot.kind == kLead) {
      return;
    }
    if (ballot.kind == kGrant && ballot.term == term) {
      send_to_others(fd, (struct Ballot){kLead, term, self});
      return;
    }
    if (ballot.kind == kAsk && ballot.term > term) {
      term = ballot.term;
      send_to(fd, ballot.from, (struct Ballot){kGrant, term, self});
    }
  }
}

static void elect_among_guests(void) {
  for (int index = 0; index < kMembers; ++index) {
    members[index] = address_of(kFirstGuest + index, kPort);
  }
  char name[16];
  CHECK_EQ(gethostname(name, sizeof name), 0);
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  CHECK_EQ(bind_to(fd, INADDR_ANY, kPort), 0);
  elect(fd, name[strlen("guest")] - '0');
}

static void elect_among_processes(void) {
  int sockets[kMembers];
  pid_t children[kMembers];
  for (int index = 0; index < kMembers; ++index) {
    sockets[index] = new_bound(SOCK_DGRAM, INADDR_LOOPBACK);
    members[index] = local_address(sockets[index]);
  }
  for (int index = 0; index < kMembers; ++index) {
    children[index] = fork();
    if (children[index] == 0) {
      elect(sockets[index], index);
      _exit(0);
    }
  }
  for (int index = 0; index < kMembers; ++index) {
    CHECK_EQ(wait_for(children[index]), 0);
  }
}

int main(void) { in_guest() ? elect_among_guests() : elect_among_processes(); }
