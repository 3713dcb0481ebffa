// The prices of sockets and packets. Only the loopback can be timed without privilege. There one call both sends and
// receives a packet, and each direction is given half.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <vector>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "calibration/calibration.h"
#include "calibration/stopwatch.h"

namespace simclock::calibration {
namespace {

// A server takes its clients in turn, so their sockets are not in the nearest cache.
constexpr int kConnections = 50;
constexpr size_t kMessageBytes = 100;

struct Connection {
  FileDescriptor client;
  FileDescriptor server;
};

FileDescriptor tcp_socket() {
  FileDescriptor made(check_call(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "making a socket"));
  const int on = 1;
  setsockopt(made.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return made;
}

class Listener {
 public:
  Listener() {
    socklen_t size = sizeof address_;
    check_call(bind(socket_.get(), address(), size), "binding to the loopback address");
    check_call(listen(socket_.get(), 1), "listening");
    getsockname(socket_.get(), address(), &size);
  }

  Connection connect() {
    FileDescriptor client = tcp_socket();
    check_call(::connect(client.get(), address(), sizeof address_), "connecting over the loopback");
    return {std::move(client), FileDescriptor(check_call(accept(socket_.get(), nullptr, nullptr), "accepting"))};
  }

 private:
  sockaddr* address() { return reinterpret_cast<sockaddr*>(&address_); }

  FileDescriptor socket_ = tcp_socket();
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

Connection local_pair() {
  std::array<int, 2> ends{};
  check_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "making a pair of sockets");
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

// Never waits for room, so it works whatever the buffers' sizes.
void pass(const FileDescriptor& from, const FileDescriptor& to, Bytes& message) {
  for (size_t left = message.size(); left > 0;) {
    const ssize_t sent = check_call(send(from.get(), message.data(), left, MSG_DONTWAIT), "sending");
    left -= check_call(recv(to.get(), message.data(), sent, MSG_WAITALL), "receiving");
  }
}

// What a message takes beyond its two calls and two copies. Each is answered, which carries its acknowledgement.
Picoseconds time_message(const Profile& profile, const std::vector<Connection>& connections, size_t size) {
  Bytes message(size);
  size_t next = 0;
  const Picoseconds exchange = time_each(2 * kConnections, [&] {
    const Connection& connection = connections[next++ % connections.size()];
    pass(connection.client, connection.server, message);
    pass(connection.server, connection.client, message);
  });
  return exchange / 2 - 2 * profile.socket_call - 2 * size * profile.byte_copied;
}

}  // namespace

void measure_network(Profile& profile) {
  Listener listener;
  std::vector<Connection> connections(kConnections);
  std::ranges::generate(connections, [&] { return listener.connect(); });
  char byte = 0;
  profile.socket_call = time_each(1000, [&] { recv(connections[0].client.get(), &byte, 1, MSG_DONTWAIT); });
  const Picoseconds packet = time_message(profile, connections, kMessageBytes);
  profile.packet_sent = profile.packet_received = packet / 2;

  constexpr size_t kSegmentBytes = 1448;
  connections.resize(1);
  const Picoseconds train = time_message(profile, connections, Profile::kSegmentsInATrain * kSegmentBytes);
  profile.packet_offloaded = (train - packet) / (2 * Profile::kSegmentsInATrain);

  // Three packets open a connection, and three close it.
  const Picoseconds calls =
      2 * profile.open_call + profile.path_call + profile.socket_call + 2 * profile.descriptor_call;
  profile.connection = (time_each(20, [&] { listener.connect(); }) - calls - 6 * packet) / 2;

  connections.resize(kConnections);
  std::ranges::generate(connections, local_pair);
  profile.local_message = time_message(profile, connections, kMessageBytes);
}

}  // namespace simclock::calibration
