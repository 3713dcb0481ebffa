// A bank in a mapped file. The client moves money, and each reply carries the total, which must never change.
// A transfer in a mapped file is torn by a crash in 50 us of computing between its debit and its credit. No system call
// lies in that window.
#include "store.h"

enum { ACCOUNTS = 16, TOTAL = ACCOUNTS * 1000 };
struct message {
  long id, from, to, amount, total;
};
struct bank {
  long current, balances[2][ACCOUNTS];
};

// About 50 us of computing, with no system call.
static long sign(long x) {
  for (int i = 0; i < 29000; ++i) x = (x ^ (x >> 7)) * 6364136223846793005 + i;
  return x;
}

static void server(char** unused) {
  int file = open("bank", O_RDWR | O_CREAT, 0600), s = bound(SOCK_DGRAM, 7000);
  ftruncate(file, 4096);
  volatile struct bank* bank = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  puts("serving");
  for (volatile long signature = 0;;) {
    struct message m;
    struct sockaddr_in peer;
    recvfrom(s, &m, sizeof m, 0, (void*)&peer, &(socklen_t){sizeof peer});
    long next = mended ? !bank->current : bank->current;
    for (int i = 0; i < ACCOUNTS; ++i) bank->balances[next][i] = bank->balances[bank->current][i];
    bank->balances[next][m.from] -= m.amount;
    signature = sign(signature + m.id);
    bank->balances[next][m.to] += m.amount;
    bank->current = next;
    msync((void*)bank, 4096, MS_SYNC);
    m.total = TOTAL;
    for (int i = 0; i < ACCOUNTS; ++i) m.total += bank->balances[next][i];
    sendto(s, &m, sizeof m, 0, (void*)&peer, sizeof peer);
  }
}

static int client(double end) {
  int s = bound(SOCK_DGRAM, 0), operations = 0, wrong = 0;
  struct sockaddr_in db = address("db0", 7000);
  for (long id = 0; now() < end; ++id, usleep(random() % 40000)) {
    struct message m = {id, random() % ACCOUNTS, random() % ACCOUNTS, 1 + random() % 100};
    sendto(s, &m, sizeof m, 0, (void*)&db, sizeof db);
    for (int wait = 50; readable(s, wait); wait = 0, ++operations) {
      recv(s, &m, sizeof m, 0);
      if (m.total != TOTAL && !wrong++) printf("the total is %ld\n", m.total);
    }
  }
  return printf("operations=%d wrong=%d\n", operations, wrong) < 0;
}
