#pragma once

#include <deque>
#include <string>

#include "schedules/world/descriptor.h"
#include "schedules/world/scheduler.h"

namespace simclock::schedules {

class Network;
struct Endpoint;

// A TCP socket that never blocks.
class Socket final : public Descriptor {
 public:
  Socket(Network& network, Process& process) : network_(network), process_(process) {}
  ~Socket() override;

  long listen();
  void connect(Machine& to, uint16_t its_port);
  // Null if nobody is waiting.
  std::shared_ptr<Socket> accept();
  long read(std::span<char> into) override;
  long write(std::string_view bytes) override;
  [[nodiscard]] short readiness() const override;
  void shut_down();

  [[nodiscard]] int error() const;
  [[nodiscard]] size_t unacknowledged_bytes() const;
  [[nodiscard]] const Machine* peer() const;
  void keep_alive();
  void give_up_after(Duration limit);

  uint16_t port = 0;
  bool blocks = false;  // In accept.

 private:
  friend class Network;

  void attach(std::shared_ptr<Endpoint> end);

  Network& network_;
  Process& process_;
  std::shared_ptr<Endpoint> end_;
  bool is_listening_ = false;
  std::deque<std::shared_ptr<Endpoint>> backlog_;
};

// TCP between machines, as programs can tell it. What is sent into a cut stays in the sender's kernel, even once its
// process has gone, and is tried again less and less often.
class Network {
 public:
  Network(Scheduler& scheduler, Random& random) : scheduler_(scheduler), random_(random) {}

  // Until then, what the first machine sends to the second is lost.
  std::map<std::pair<const Machine*, const Machine*>, WallTime> cut_until;
  // What a machine's line carries in a second, over all its connections. As in Linux, a socket whose buffer is full has
  // room again only once a third of it has drained.
  std::map<const Machine*, uint64_t> uplink_bytes;
  std::map<const Machine*, uint64_t> downlink_bytes;
  Duration latency = 1ms;  // Usually at most.
  size_t buffer_bytes = 256 << 10;
  uint64_t connections_made = 0;

  // Resets each of the machine's connections with that chance.
  void reset_connections(const Machine& machine, double chance);
  // Its kernel forgets them without a word.
  void lose_power(const Machine& machine);

 private:
  friend class Socket;
  using End = std::shared_ptr<Endpoint>;

  End make_end(Machine& machine, Machine& other);
  [[nodiscard]] bool reaches(const Machine& from, const Machine& to) const;
  [[nodiscard]] bool is_slow(const Endpoint& end) const;
  // Queues the next packet on the slow lines of its way, and returns how long it takes.
  Duration book_packet(Endpoint& end);
  void send_soon(const End& end);
  void transmit(const End& end);
  // Both return whether that needs no further try.
  bool open(const End& end);
  bool deliver(const End& end);
  void probe(const End& end);
  void fail(Endpoint& end, int error);

  Scheduler& scheduler_;
  Random& random_;
  std::map<std::pair<const Machine*, uint16_t>, Socket*> listeners_;
  std::vector<End> ends_;
  std::map<std::pair<const Machine*, bool>, WallTime> line_busy_until_;  // By whether it is the uplink.
};

}  // namespace simclock::schedules
