// The traffic of the accuracy benchmark.
//   flow sink                             reads each connection to its end, and closes it
//   flow send HOST BYTES COUNT PERIOD_MS  makes COUNT transfers, and prints the seconds that each took
//   flow answer BYTES                     answers each byte of one connection with that many
//   flow gather BYTES COUNT HOST...       asks all hosts at once COUNT times, and prints the seconds that each round
//   took
#include <fmt/format.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <span>
#include <thread>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/time.h"

namespace simclock {
namespace {

constexpr uint16_t kPort = 5001;
constexpr size_t kChunkBytes = 128 << 10;

void watch(int poller, int descriptor) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  check_call(epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &event), "watch a socket");
}

int open_listener() {
  const int listener = check_call(socket(AF_INET, SOCK_STREAM, 0), "open a socket");
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kPort)};
  check_call(bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  check_call(listen(listener, SOMAXCONN), "listen");
  return listener;
}

[[noreturn]] void sink() {
  const int listener = open_listener();
  const int poller = check_call(epoll_create1(0), "make a poller");
  watch(poller, listener);
  Bytes chunk(kChunkBytes);
  while (true) {
    epoll_event event{};
    check_call(epoll_wait(poller, &event, 1, -1), "wait");
    if (event.data.fd == listener) {
      watch(poller, check_call(accept(listener, nullptr, nullptr), "accept"));
    } else if (read(event.data.fd, chunk.data(), chunk.size()) <= 0) {
      close(event.data.fd);
    }
  }
}

sockaddr_in address_of(const char* host) {
  const hostent* found = gethostbyname(host);
  if (found == nullptr) {
    throw std::runtime_error(fmt::format("cannot resolve {}", host));
  }
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kPort)};
  std::memcpy(&address.sin_addr, found->h_addr_list[0], sizeof address.sin_addr);
  return address;
}

FileDescriptor connect_to(const sockaddr_in& address) {
  FileDescriptor connection(check_call(socket(AF_INET, SOCK_STREAM, 0), "open a socket"));
  check_call(connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "connect");
  return connection;
}

// From the SYN until the sink's FIN says that it has everything.
void transfer(const sockaddr_in& sink, size_t bytes) {
  const FileDescriptor connection = connect_to(sink);
  Bytes chunk(std::min(bytes, kChunkBytes));
  for (size_t sent = 0; sent < bytes; sent += chunk.size()) {
    connection.write_all(ByteView(chunk).first(std::min(chunk.size(), bytes - sent)));
  }
  check_call(shutdown(connection.get(), SHUT_WR), "shut down");
  check_call(read(connection.get(), chunk.data(), 1), "wait for the sink");
}

void send(const char* host, size_t bytes, int count, Duration period) {
  const sockaddr_in sink = address_of(host);
  // Senders that start within a millisecond of each other keep in step.
  WallTime due = std::chrono::ceil<std::chrono::milliseconds>(WallClock::now());
  for (int round = 0; round < count; ++round, due += period) {
    std::this_thread::sleep_until(due);
    const WallTime began = WallClock::now();
    transfer(sink, bytes);
    fmt::print("{:.9f}\n", in_seconds(WallClock::now() - began));
  }
}

void answer(size_t bytes) {
  const FileDescriptor connection(check_call(accept(open_listener(), nullptr, nullptr), "accept"));
  const int on = 1;
  check_call(setsockopt(connection.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "turn Nagle's rule off");
  Bytes reply(bytes);
  while (read(connection.get(), reply.data(), 1) == 1) {
    connection.write_all(reply);
  }
}

void gather(size_t bytes, int count, std::span<char*> hosts) {
  const int poller = check_call(epoll_create1(0), "make a poller");
  std::vector<FileDescriptor> connections;
  for (const char* host : hosts) {
    watch(poller, connections.emplace_back(connect_to(address_of(host))).get());
  }
  Bytes chunk(kChunkBytes);
  for (int round = 0; round < count; ++round) {
    const WallTime began = WallClock::now();
    for (const FileDescriptor& connection : connections) {
      connection.write_all(ByteView(chunk).first(1));
    }
    for (size_t left = bytes * hosts.size(); left > 0;) {
      epoll_event event{};
      check_call(epoll_wait(poller, &event, 1, -1), "wait");
      left -= check_call(read(event.data.fd, chunk.data(), chunk.size()), "read");
    }
    fmt::print("{:.9f}\n", in_seconds(WallClock::now() - began));
  }
}

}  // namespace
}  // namespace simclock

int main(int count, char** arguments) {
  const std::string_view role = count > 1 ? arguments[1] : "";
  if (role == "sink" && count == 2) {
    simclock::sink();
  } else if ((role == "send" || role == "send-with-slack") && count == 6) {
    // Linux would wake 50 µs late, and where in a tick a transfer begins can change its time by a third.
    if (role == "send") {
      simclock::check_call(prctl(PR_SET_TIMERSLACK, 1), "ask for exact sleeps");
    }
    simclock::send(arguments[2], std::stoull(arguments[3]), std::stoi(arguments[4]),
                   std::chrono::milliseconds(std::stoi(arguments[5])));
  } else if (role == "answer" && count == 3) {
    simclock::answer(std::stoull(arguments[2]));
  } else if (role == "gather" && count > 4) {
    simclock::gather(std::stoull(arguments[2]), std::stoi(arguments[3]), {arguments + 4, arguments + count});
  } else {
    fmt::print(stderr,
               "usage: flow sink | send HOST BYTES COUNT PERIOD_MS | answer BYTES | gather BYTES COUNT HOST...\n");
    return 2;
  }
}
