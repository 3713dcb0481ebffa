#include "cluster/transport/socket.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <memory>
#include <utility>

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

int unacknowledged_bytes(int socket) {
  int bytes = 0;
  ioctl(socket, SIOCOUTQ, &bytes);
  return bytes;
}

bool is_ready_within(pollfd wanted, Duration span) {
  return TEMP_FAILURE_RETRY(poll(&wanted, 1, whole_milliseconds(span))) > 0;
}

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

bool is_ready_before_silence(pollfd wanted, const Patience& patience) {
  const Duration look_every = time_between_reassurances(patience.silence);
  Duration left = patience.silence;
  WallTime looked_at = WallClock::now();
  for (int queued = unacknowledged_bytes(wanted.fd); queued > 0 && left > look_every;) {
    const bool is_ready = is_ready_within(wanted, look_every);
    const int before = std::exchange(queued, unacknowledged_bytes(wanted.fd));
    const WallTime last_look = std::exchange(looked_at, WallClock::now());
    if (queued < before && patience.line != nullptr) {
      patience.line->moved_at = looked_at;
    }
    if (is_ready) {
      return true;
    }
    if (queued < before) {
      left = patience.silence;
    } else if (patience.line != nullptr && patience.line->moved_at.load() > last_look) {
      // It may not even be tried again before that timer has run out.
      left = patience.silence + std::chrono::microseconds(info_of(wanted.fd).tcpi_rto);
    } else {
      left -= look_every;
    }
  }
  return is_ready_within(wanted, left);
}

}  // namespace

Duration time_between_reassurances(Duration patience) {
  constexpr int kReassurancesInAPatience = 10;
  return std::clamp<Duration>(patience / kReassurancesInAPatience, 1ms, 100ms);
}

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

Duration least_round_trip(int socket) { return std::chrono::microseconds(info_of(socket).tcpi_min_rtt); }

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
  const bool is_ready = is_ready_before_silence({.fd = socket, .events = events}, patience);
  if (patience.stop.stop_requested()) {
    throw NetworkError("no longer wanted");
  }
  if (!is_ready) {
    throw NetworkError("no answer in " + scenario::format_duration(patience.silence));
  }
}

}  // namespace simclock::cluster
