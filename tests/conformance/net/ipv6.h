#pragma once

// For programs that use AF_INET6 sockets. Hosts are given as text.

#include "sockets.h"

#define MAPPED_LOOPBACK "::ffff:127.0.0.1"

static inline struct sockaddr_in6 address6_of(const char* host, int port) {
  struct sockaddr_in6 address = {.sin6_family = AF_INET6, .sin6_port = htons(port)};
  CHECK_EQ(inet_pton(AF_INET6, host, &address.sin6_addr), 1);
  return address;
}

static inline int is_host(const struct in6_addr* address, const char* host) {
  const struct sockaddr_in6 expected = address6_of(host, 0);
  return IN6_ARE_ADDR_EQUAL(address, &expected.sin6_addr);
}

static inline int has_ends(int fd, const char* own, const char* peer) {
  struct sockaddr_in6 address;
  socklen_t size = sizeof address;
  if (getsockname(fd, (struct sockaddr*)&address, &size) != 0 || !is_host(&address.sin6_addr, own)) {
    return 0;
  }
  const int connected = getpeername(fd, (struct sockaddr*)&address, &size) == 0;
  return size == sizeof address && (peer == NULL ? !connected : connected && is_host(&address.sin6_addr, peer));
}

static inline int bind6(int fd, const char* host, int port) {
  const struct sockaddr_in6 address = address6_of(host, port);
  return bind(fd, ADDRESS(address));
}

static inline int connect6(int fd, const char* host, int port) {
  const struct sockaddr_in6 address = address6_of(host, port);
  return connect(fd, ADDRESS(address));
}

static inline int new_socket6(int type, int only) {
  const int fd = socket(AF_INET6, type, 0);
  set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, only);
  return fd;
}

static inline int new_bound6(int type, const char* host) {
  const int fd = new_socket6(type, 0);
  CHECK_EQ(bind6(fd, host, 0), 0);
  return fd;
}

static inline int new_connected6(int type, const char* host, int port) {
  const int fd = new_socket6(type, 0);
  CHECK_EQ(connect6(fd, host, port), 0);
  return fd;
}
