// pinger INDEX COUNT SECONDS: a light guest. Ten times a second it pings a random one of COUNT guests, and it answers
// their pings. It fails if one of its own got no answer.

#include <arpa/inet.h>
#include <poll.h>
#include <stdint.h>
#include <stdlib.h>
#include <time.h>

enum { kPort = 7000, kFirstAddress = 0x0a000001, kPeriodUs = 100000, kMarginUs = 3 * kPeriodUs };

static int64_t microseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

// Returns how many answers came.
static int serve_until(int line, int64_t until) {
  int answers = 0;
  for (int64_t left = 0; (left = until - microseconds()) > 0;) {
    const struct timespec timeout = {left / 1000000, left % 1000000 * 1000};
    struct pollfd readable = {.fd = line, .events = POLLIN};
    struct sockaddr_in sender;
    socklen_t size = sizeof sender;
    char word = 0;
    if (ppoll(&readable, 1, &timeout, NULL) > 0 && recvfrom(line, &word, 1, 0, &sender, &size) == 1 && word == '?') {
      sendto(line, "!", 1, 0, &sender, size);
    }
    answers += word == '!';
  }
  return answers;
}

int main(int count, char** words) {
  if (count != 4) {
    return 2;
  }
  srandom(atoi(words[1]) + 1);
  const int64_t began = microseconds();
  const int64_t end = began + (int64_t)(atof(words[3]) * 1e6);
  const int line = socket(AF_INET, SOCK_DGRAM, 0);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(kPort)};
  if (bind(line, &address, sizeof address) != 0) {
    return 2;
  }
  int unanswered = 0;
  for (int64_t next = began + kMarginUs + random() % kPeriodUs; next < end - kMarginUs; next += kPeriodUs) {
    unanswered += 1 - serve_until(line, next);
    address.sin_addr.s_addr = htonl(kFirstAddress + random() % atoi(words[2]));
    sendto(line, "?", 1, 0, &address, sizeof address);
  }
  return unanswered != serve_until(line, end);
}
