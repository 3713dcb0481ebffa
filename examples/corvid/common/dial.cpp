#include "common/dial.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <stdexcept>
#include <system_error>
#include <thread>

namespace corvid {
namespace {

// Connections are opened a wave at a time, so that all the clients together do not overflow a server's backlog.
constexpr size_t kWave = 64;
constexpr Duration kRetryPause = 20ms;

[[noreturn]] void fail(int error, const std::string& address) {
  throw std::system_error(error, std::generic_category(), "connecting to " + address);
}

int begin_connecting(const std::string& address) {
  const size_t colon = address.rfind(':');
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(address.substr(0, colon).c_str(), &address[colon + 1], &hints, &found)) {
    throw std::runtime_error("looking up " + address + ": " + gai_strerror(error));
  }
  const int on = 1;
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  if (descriptor < 0 || setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on) != 0 ||
      (connect(descriptor, found->ai_addr, found->ai_addrlen) != 0 && errno != EINPROGRESS)) {
    fail(errno, address);
  }
  freeaddrinfo(found);
  return descriptor;
}

// Returns 0, or the reason for failing.
int finish_connecting(int descriptor, Time deadline) {
  int error = ETIMEDOUT;
  socklen_t size = sizeof error;
  if (wait_for(descriptor, POLLOUT, deadline)) {
    getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error, &size);
  }
  return error;
}

}  // namespace

bool wait_for(int descriptor, short events, Time deadline) {
  pollfd watched{descriptor, events};
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  return poll(&watched, 1, static_cast<int>(std::clamp<int64_t>(left.count(), 0, INT32_MAX))) == 1;
}

std::vector<int> dial(const std::vector<std::string>& addresses, Time deadline) {
  std::vector<int> sockets(addresses.size());
  for (size_t first = 0; first < addresses.size(); first += kWave) {
    const size_t end = std::min(first + kWave, addresses.size());
    std::transform(&addresses[first], addresses.data() + end, &sockets[first], begin_connecting);
    for (size_t i = first; i < end; ++i) {
      while (const int error = finish_connecting(sockets[i], deadline)) {
        close(sockets[i]);
        if (error != ECONNREFUSED || Clock::now() + kRetryPause > deadline) {
          fail(error, addresses[i]);
        }
        std::this_thread::sleep_for(kRetryPause);
        sockets[i] = begin_connecting(addresses[i]);
      }
    }
  }
  return sockets;
}

}  // namespace corvid
