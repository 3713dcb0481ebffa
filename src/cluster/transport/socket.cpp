#include "cluster/transport/socket.h"

#include <fmt/format.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <memory>

#include "base/error.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

using AddressList = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

AddressList resolve(const HostAddress& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found)) {
    throw NetworkError(gai_strerror(error));
  }
  return {found, freeaddrinfo};
}

void set_option(int socket, int level, int name, int value) { setsockopt(socket, level, name, &value, sizeof value); }

int whole_milliseconds(Duration duration) {
  return static_cast<int>(std::min<int64_t>(std::chrono::ceil<std::chrono::milliseconds>(duration).count(), INT_MAX));
}

// Returns 0 or the errno value.
int try_connect(const FileDescriptor& socket, const addrinfo& address, const Patience& patience) {
  if (!socket || (connect(socket.get(), address.ai_addr, address.ai_addrlen) != 0 && errno != EINPROGRESS)) {
    return errno;
  }
  await_socket(socket.get(), POLLOUT, patience);
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  return error;
}

}  // namespace

FileDescriptor listen_on(const HostAddress& address) {
  try {
    const AddressList found = resolve(address);
    FileDescriptor listener(socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    set_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    if (bind(listener.get(), found->ai_addr, found->ai_addrlen) != 0 || listen(listener.get(), SOMAXCONN) != 0) {
      throw NetworkError(std::generic_category().message(errno));
    }
    return listener;
  } catch (const NetworkError& error) {
    throw InputError(fmt::format("cannot listen on {}: {}", address.text(), error.what()));
  }
}

uint16_t local_port(const FileDescriptor& socket) {
  sockaddr_in6 address{};  // The port lies at the same offset in an IPv4 address.
  socklen_t size = sizeof address;
  if (getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    throw_errno("cannot read a socket's address");
  }
  return ntohs(address.sin6_port);
}

FileDescriptor accept_from(const FileDescriptor& listener) {
  FileDescriptor accepted(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!accepted) {
    throw NetworkError(std::generic_category().message(errno));
  }
  set_option(accepted.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  return accepted;
}

FileDescriptor connect_to(const HostAddress& address, const Patience& patience) {
  const AddressList found = resolve(address);
  int error = 0;
  for (const addrinfo* each = found.get(); each != nullptr; each = each->ai_next) {
    FileDescriptor connected(socket(each->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    error = try_connect(connected, *each, patience);
    if (error == 0) {
      set_option(connected.get(), IPPROTO_TCP, TCP_NODELAY, 1);
      return connected;
    }
  }
  throw NetworkError(std::generic_category().message(error));
}

void gather_writes(int socket, bool on) { set_option(socket, IPPROTO_TCP, TCP_CORK, on ? 1 : 0); }

Duration least_round_trip(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::microseconds(info.tcpi_min_rtt);
}

void break_when_undelivered(int socket, Duration limit) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, whole_milliseconds(limit));
}

void break_when_cut_off(int socket, Duration limit) {
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  break_when_undelivered(socket, limit);
}

void stop_probing_for_cuts(int socket) { set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 0); }

void await_socket(int socket, short events, const Patience& patience) {
  const std::stop_callback wake(patience.stop, [socket] { shutdown(socket, SHUT_RDWR); });
  pollfd wanted{.fd = socket, .events = events};
  const auto ready = TEMP_FAILURE_RETRY(poll(&wanted, 1, whole_milliseconds(patience.silence)));
  if (patience.stop.stop_requested()) {
    throw NetworkError("no longer wanted");
  }
  if (ready <= 0) {
    throw NetworkError("no answer in " + scenario::format_duration(patience.silence));
  }
}

}  // namespace simclock::cluster
