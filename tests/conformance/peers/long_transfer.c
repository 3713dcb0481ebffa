// One send and one MSG_WAITALL receive move far more than any buffer holds. Closing early loses none of it.

#include "peers.h"

#define WORDS 2000000
static uint32_t words[WORDS];

static void server(void) {
  for (uint32_t index = 0; index < WORDS; ++index) {
    words[index] = index;
  }
  const int fd = accept_client();
  CHECK_EQ(send(fd, words, sizeof words, 0), sizeof words);
  close(fd);
}

static void client(void) {
  const int fd = connect_to_server(SOCK_STREAM);
  uint32_t first[2];
  CHECK_EQ(recv(fd, first, sizeof first, MSG_PEEK | MSG_WAITALL), sizeof first);
  CHECK_EQ(first[1], 1);
  CHECK_EQ(recv(fd, words, sizeof words, MSG_WAITALL), sizeof words);
  for (uint32_t index = 0; index < WORDS; ++index) {
    CHECK_EQ(words[index], index);
  }
  expect(fd, "");
}
