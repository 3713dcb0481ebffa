// The traffic of the accuracy benchmark.
//   flow sink                             reads each connection to its end, and closes it
//   flow send HOST BYTES COUNT PERIOD_MS  makes COUNT transfers, and prints the seconds that each took
#include <fmt/format.h>
#include <netdb.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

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

[[noreturn]] void sink() {
  const int listener = check_call(socket(AF_INET, SOCK_STREAM, 0), "open a socket");
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kPort)};
  check_call(bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  check_call(listen(listener, SOMAXCONN), "listen");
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

// From the SYN until the sink's FIN says that it has everything.
void transfer(const addrinfo& sink, size_t bytes) {
  const FileDescriptor connection(check_call(socket(AF_INET, SOCK_STREAM, 0), "open a socket"));
  check_call(connect(connection.get(), sink.ai_addr, sink.ai_addrlen), "connect");
  Bytes chunk(std::min(bytes, kChunkBytes));
  for (size_t sent = 0; sent < bytes; sent += chunk.size()) {
    connection.write_all(ByteView(chunk).first(std::min(chunk.size(), bytes - sent)));
  }
  check_call(shutdown(connection.get(), SHUT_WR), "shut down");
  check_call(read(connection.get(), chunk.data(), 1), "wait for the sink");
}

void send(const char* host, size_t bytes, int count, Duration period) {
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* sink = nullptr;
  if (getaddrinfo(host, std::to_string(kPort).c_str(), &wanted, &sink) != 0) {
    throw std::runtime_error(fmt::format("cannot resolve {}", host));
  }
  // Senders that start within a millisecond of each other keep in step.
  WallTime due = std::chrono::ceil<std::chrono::milliseconds>(WallClock::now());
  for (int round = 0; round < count; ++round, due += period) {
    std::this_thread::sleep_until(due);
    const WallTime began = WallClock::now();
    transfer(*sink, bytes);
    fmt::print("{:.9f}\n", in_seconds(WallClock::now() - began));
  }
  freeaddrinfo(sink);
}

}  // namespace
}  // namespace simclock

int main(int count, char** arguments) {
  if (count == 2) {
    simclock::sink();
  }
  if (count != 6) {
    fmt::print(stderr, "usage: flow sink | flow send HOST BYTES COUNT PERIOD_MS\n");
    return 2;
  }
  simclock::send(arguments[2], std::stoull(arguments[3]), std::stoi(arguments[4]),
                 std::chrono::milliseconds(std::stoi(arguments[5])));
}
