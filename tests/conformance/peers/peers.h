#pragma once

// A program here has two sides, server() and client(). With no arguments it forks, and they meet on the loopback.
// In two guests, run `PROGRAM server SERVER_NAME` in one and `PROGRAM client SERVER_NAME` in the other.

#include <netdb.h>

#include "sockets.h"

#define MEETING_PORT 7000

static void server(void);
static void client(void);

static in_addr_t server_host = INADDR_LOOPBACK;
static int side_channel;

static inline void tell(int number) { CHECK_EQ(write(side_channel, &number, sizeof number), sizeof number); }

static inline int hear(void) {
  int number = 0;
  CHECK_EQ(recv(side_channel, &number, sizeof number, MSG_WAITALL), sizeof number);
  return number;
}

// Neither side goes on until both are here.
static inline void meet(void) {
  tell(0);
  hear();
}

// The server's and the client's halves of making a connection.
static inline int accept_client(void) {
  const int listener = new_listener(server_host, 1);
  tell(port_of(listener));
  const int fd = accept(listener, NULL, NULL);
  CHECK(fd >= 0);
  close(listener);
  return fd;
}

static inline int connect_to_server(int type) { return new_connected(type, server_host, hear()); }

static inline int announce_udp_socket(void) {
  const int fd = new_bound(SOCK_DGRAM, server_host);
  tell(port_of(fd));
  return fd;
}

static inline void run_side(int channel, void (*side)(void)) {
  CHECK(channel >= 0);
  side_channel = channel;
  set_option(channel, IPPROTO_TCP, TCP_NODELAY, 1);
  side();
  meet();
}

static inline int run_on_loopback(void) {
  const int listener = new_listener(server_host, 1);
  const pid_t child = fork();
  if (child == 0) {
    run_side(new_connected(SOCK_STREAM, server_host, port_of(listener)), client);
    return 0;
  }
  run_side(accept(listener, NULL, NULL), server);
  return wait_for(child);
}

int main(int count, char** arguments) {
  if (count != 3) {
    return run_on_loopback();
  }
  struct addrinfo* found = NULL;
  CHECK_EQ(getaddrinfo(arguments[2], NULL, NULL, &found), 0);
  server_host = ntohl(((struct sockaddr_in*)found->ai_addr)->sin_addr.s_addr);
  if (strcmp(arguments[1], "client") == 0) {
    sleep_ms(100);
    run_side(new_connected(SOCK_STREAM, server_host, MEETING_PORT), client);
    return 0;
  }
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  CHECK_EQ(bind_to(listener, server_host, MEETING_PORT), 0);
  CHECK_EQ(listen(listener, 1), 0);
  run_side(accept(listener, NULL, NULL), server);
  return 0;
}
