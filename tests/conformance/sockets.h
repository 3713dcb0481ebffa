#pragma once

// For programs that use sockets.

#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "readiness.h"

#define ADDRESS(address) (const struct sockaddr*)&(address), sizeof(address)

static inline struct sockaddr_in address_of(in_addr_t host, int port) {
  return (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(host)}};
}

static inline struct sockaddr_in local_address(int fd) {
  struct sockaddr_in address = {0};
  socklen_t size = sizeof address;
  CHECK_EQ(getsockname(fd, (struct sockaddr*)&address, &size), 0);
  return address;
}

static inline int port_of(int fd) { return ntohs(local_address(fd).sin_port); }

static inline int get_option(int fd, int level, int name) {
  int value = -1;
  socklen_t size = sizeof value;
  CHECK_EQ(getsockopt(fd, level, name, &value, &size), 0);
  return value;
}

static inline void set_option(int fd, int level, int name, int value) {
  CHECK_EQ(setsockopt(fd, level, name, &value, sizeof value), 0);
}

static inline void set_nonblocking(int fd) { CHECK_EQ(fcntl(fd, F_SETFL, O_NONBLOCK), 0); }

static inline int bind_to(int fd, in_addr_t host, int port) {
  const struct sockaddr_in address = address_of(host, port);
  return bind(fd, ADDRESS(address));
}

static inline int connect_to(int fd, in_addr_t host, int port) {
  const struct sockaddr_in address = address_of(host, port);
  return connect(fd, ADDRESS(address));
}

static inline int new_bound(int type, in_addr_t host) {
  const int fd = socket(AF_INET, type, 0);
  CHECK_EQ(bind_to(fd, host, 0), 0);
  return fd;
}

static inline int new_listener(in_addr_t host, int backlog) {
  const int fd = new_bound(SOCK_STREAM, host);
  CHECK_EQ(listen(fd, backlog), 0);
  return fd;
}

static inline int new_connected(int type, in_addr_t host, int port) {
  const int fd = socket(AF_INET, type, 0);
  CHECK_EQ(connect_to(fd, host, port), 0);
  return fd;
}

// A message with one stretch of data, and room for control messages.
struct Message {
  struct msghdr header;
  struct iovec part;
  union {
    struct sockaddr_in from;
    struct sockaddr_in6 from6;
  };
  char data[2048];
  _Alignas(struct cmsghdr) char controls[256];
};

static inline ssize_t receive_message(int fd, struct Message* message, int flags) {
  message->part = (struct iovec){message->data, sizeof message->data};
  message->header = (struct msghdr){
      &message->from, sizeof message->from6, &message->part, 1, message->controls, sizeof message->controls, 0};
  return recvmsg(fd, &message->header, flags);
}

// The data of the control message, which must be there.
static inline void* control_in(struct Message* message, int level, int type) {
  struct cmsghdr* control = CMSG_FIRSTHDR(&message->header);
  while (control != NULL && (control->cmsg_level != level || control->cmsg_type != type)) {
    control = CMSG_NXTHDR(&message->header, control);
  }
  CHECK(control != NULL);
  return CMSG_DATA(control);
}
