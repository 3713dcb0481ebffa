// What it costs hosts to keep step on corvid-wan's lookaheads, in several ways, with a busy loop in place of guests.
// The ways take turns, so that a network whose speed drifts treats them alike.
// Run on every host: keep-step INDEX PORT LOAD HOST0 HOST1 ...
// LOAD is the busy loop's CPU seconds for each simulated second. Host 0 prints.

#include <fmt/format.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>
#include <vector>

#include "base/error.h"
#include "cluster/transport/socket.h"

namespace simclock::cluster {
namespace {

constexpr int kHostsInAMetro = 5;
constexpr int kTurns = 15;
constexpr Duration kTurn = 200ms;
constexpr Duration kRound = 125us;
constexpr int kMillisecondsUntilResent = 20;

struct Way {
  const char* name;
  bool udp = false;
  bool spins = false;
  bool has_relay = false;  // Otherwise one thread both works and talks.
};

constexpr std::array<Way, 6> kWays{{{.name = "relay, TCP, sleeping", .has_relay = true},
                                    {.name = "relay, TCP, spinning", .spins = true, .has_relay = true},
                                    {.name = "relay, UDP, sleeping", .udp = true, .has_relay = true},
                                    {.name = "worker, TCP, sleeping"},
                                    {.name = "worker, TCP, spinning", .spins = true},
                                    {.name = "worker, UDP, sleeping", .udp = true}}};

struct Message {
  uint64_t sender = 0;
  Instant clock;
  std::array<uint8_t, 2032> packets{};
};

struct Peer {
  FileDescriptor stream;
  sockaddr_in address{};
  Duration lookahead = kForever;
  Instant heard;
  Instant told;
  Bytes received;
};

FileDescriptor connect_once_up(const HostAddress& address) {
  for (int attempt = 0;; ++attempt) {
    try {
      return connect_to(address, {10s});
    } catch (const NetworkError&) {
      ensure(attempt < 600, "a host does not answer");
      std::this_thread::sleep_for(100ms);
    }
  }
}

Duration lookahead_between(int one, int other, int hosts) {
  const int metros = (hosts + kHostsInAMetro - 1) / kHostsInAMetro;
  const int apart = std::abs(one / kHostsInAMetro - other / kHostsInAMetro);
  return apart == 0 ? 1ms : 5ms * std::min(apart, metros - apart);
}

class Host {
 public:
  Host(int index, uint16_t port, double load, const std::vector<std::string>& names)
      : index_(index), load_(load), peers_(names.size()) {
    const FileDescriptor listener = listen_on({"0.0.0.0", port});
    const sockaddr_in any{.sin_family = AF_INET, .sin_port = htons(port)};
    ensure(bind(datagrams_.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any) == 0, "the port is in use");
    for (int other = 0; other < index; ++other) {
      FileDescriptor stream = connect_once_up({names[other], port});
      stream.write_all(bytes_of(index));
      meet(other, std::move(stream), port);
    }
    for (size_t accepted = index + 1; accepted < names.size(); ++accepted) {
      FileDescriptor stream = accept_from(listener);
      int other = 0;
      await_socket(stream.get(), POLLIN, {});
      ensure(stream.read_fully(mutable_bytes_of(other)) == sizeof other, "a host hung up");
      meet(other, std::move(stream), port);
    }
    peers_[index].heard = kNever;
  }

  // Returns the slowdown.
  double take_turn(const Way& way) {
    const WallTime began = WallClock::now();
    const Instant until = clock_.load() + kTurn;
    const std::jthread worker = way.has_relay ? std::jthread([&] { work_until(until); }) : std::jthread();
    while (clock_.load() < until) {
      const bool works = !way.has_relay && clock_.load() < horizon_.load();
      if (works) {
        run_round(until);
      }
      tell(way, false);
      if (!listen(works || way.spins ? 0 : kMillisecondsUntilResent) && way.udp) {
        tell(way, true);
      }
    }
    tell(Way{}, true);
    return in_seconds(WallClock::now() - began) / in_seconds(kTurn);
  }

  void await_others() {
    while (std::ranges::any_of(peers_, [this](const Peer& peer) { return peer.heard < clock_.load(); })) {
      listen(kMillisecondsUntilResent);
    }
  }

 private:
  void meet(int other, FileDescriptor stream, uint16_t port) {
    Peer& peer = peers_.at(other);
    socklen_t size = sizeof peer.address;
    getpeername(stream.get(), reinterpret_cast<sockaddr*>(&peer.address), &size);
    peer.address.sin_port = htons(port);
    peer.stream = std::move(stream);
    peer.lookahead = lookahead_between(index_, other, static_cast<int>(peers_.size()));
  }

  void run_round(Instant limit) {
    const Instant until = std::min({clock_.load() + kRound, horizon_.load(), limit});
    const auto done = WallClock::now() + (until - clock_.load()) * load_;
    while (WallClock::now() < done) {
    }
    clock_ = until;
  }

  void work_until(Instant until) {
    while (clock_.load() < until) {
      horizon_.wait(clock_.load());
      run_round(until);
      eventfd_write(bell_.get(), 1);
    }
  }

  void tell(const Way& way, bool everyone) {
    const Message message{static_cast<uint64_t>(index_), clock_.load()};
    for (Peer& peer : peers_) {
      if (!peer.stream || (!everyone && message.clock - peer.told < peer.lookahead / 2)) {
        continue;
      }
      peer.told = message.clock;
      if (way.udp) {
        sendto(datagrams_.get(), &message, sizeof message, 0, reinterpret_cast<const sockaddr*>(&peer.address),
               sizeof peer.address);
      } else {
        peer.stream.write_all(bytes_of(message));
      }
    }
  }

  void hear(const Message& message) {
    Instant& heard = peers_.at(message.sender).heard;
    heard = std::max(heard, message.clock);
  }

  void read_stream(Peer& peer) {
    std::array<uint8_t, 8 * sizeof(Message)> chunk;
    const ssize_t got = recv(peer.stream.get(), chunk.data(), chunk.size(), 0);
    append(peer.received, ByteView(chunk).first(std::max<ssize_t>(got, 0)));
    while (peer.received.size() >= sizeof(Message)) {
      hear(load<Message>(peer.received.data()));
      peer.received.erase(peer.received.begin(), peer.received.begin() + sizeof(Message));
    }
  }

  // Returns false if it waited in vain.
  bool listen(int milliseconds) {
    std::vector<pollfd> wanted{{bell_.get(), POLLIN}, {datagrams_.get(), POLLIN}};
    for (const Peer& peer : peers_) {
      wanted.push_back({peer.stream.get(), POLLIN});
    }
    const int ready = poll(wanted.data(), wanted.size(), milliseconds);
    if (eventfd_t rings = 0; wanted[0].revents != 0) {
      eventfd_read(bell_.get(), &rings);
    }
    for (Message message; wanted[1].revents != 0 && recv(datagrams_.get(), &message, sizeof message, 0) > 0;) {
      hear(message);
    }
    Instant horizon = kNever;
    for (size_t other = 0; other < peers_.size(); ++other) {
      if (wanted[2 + other].revents != 0) {
        read_stream(peers_[other]);
      }
      horizon = peers_[other].stream ? std::min(horizon, peers_[other].heard + peers_[other].lookahead) : horizon;
    }
    if (horizon_.exchange(horizon) != horizon) {
      horizon_.notify_one();
    }
    return ready > 0 || milliseconds == 0;
  }

  int index_;
  double load_;
  std::vector<Peer> peers_;
  FileDescriptor datagrams_{socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0)};
  FileDescriptor bell_{eventfd(0, EFD_NONBLOCK)};
  std::atomic<Instant> clock_{kStart};
  std::atomic<Instant> horizon_{kStart};
};

void compare_ways(int index, uint16_t port, double load, const std::vector<std::string>& names) {
  Host host(index, port, load, names);
  host.take_turn(kWays[0]);
  std::array<std::vector<double>, kWays.size()> slowdowns;
  for (size_t turn = 0; turn < kTurns * kWays.size(); ++turn) {
    slowdowns[turn % kWays.size()].push_back(host.take_turn(kWays[turn % kWays.size()]));
  }
  host.await_others();
  for (size_t way = 0; way < kWays.size() && index == 0; ++way) {
    std::vector<double>& each = slowdowns[way];
    std::ranges::sort(each);
    fmt::print("{}: {:.2f} ({:.2f} to {:.2f})\n", kWays[way].name, each[kTurns / 2], each.front(), each.back());
  }
}

}  // namespace
}  // namespace simclock::cluster

int main(int count, char** arguments) try {
  simclock::ensure(count > 5, "usage: keep-step INDEX PORT LOAD HOST0 HOST1 ...");
  simclock::cluster::compare_ways(std::stoi(arguments[1]), std::stoi(arguments[2]), std::stod(arguments[3]),
                                  {arguments + 4, arguments + count});
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
