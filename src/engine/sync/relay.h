#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "engine/sync/exchange.h"
#include "engine/sync/grid.h"
#include "engine/sync/host_tree.h"

namespace simclock::engine {

// Stands in for the other hosts' workers on this host. It gathers this host's packets and clocks into messages, and
// decides when each peer is worth one. No I/O.
class Relay {
 public:
  using Send = std::function<void(uint32_t host, ByteView message)>;

  // The most bytes that should wait for one link.
  static constexpr size_t kLongestBacklog = 16 << 20;

  // `while_stuck` is called while a worker's ring is full. It may throw to give up.
  Relay(Exchange& exchange, const Plan& plan, uint32_t own_host, const PlanLayout& layout, Grid grid,
        std::function<void()> while_stuck);

  // Sends whatever is due.
  void tell_peers(const Send& send);
  // Throws if the message is malformed.
  void hear(uint32_t host, ByteView message);
  // After a batch of hear().
  void consider_skipping();

 private:
  struct Peer {
    uint32_t host = 0;
    std::vector<WorkerId> workers;      // None, unless it is a neighbour.
    std::vector<Lookahead> lookaheads;  // From each local worker to the nearest of `workers`.
    Duration least_lookahead = kForever;
    Bytes message;  // Room for the header and worker states, then the packets so far.

    // As last told.
    Instant promise = kNotStarted;
    Instant interval = kNotStarted;
    Outlook outlook;
    std::vector<News> news;
    std::vector<events::Sighting> sightings;
    uint32_t news_version = 0;
  };
  struct Snapshot {
    Instant idle_until;
    Instant clock;  // The least.
    Outlook outlook;
    bool all_waiting = false;
    bool looks_idle = false;
  };

  [[nodiscard]] size_t preamble_size(const Peer& peer) const;
  Snapshot take_snapshot();
  void collect_packets();
  [[nodiscard]] Instant promise_to(const Peer& peer, const Snapshot& now) const;
  [[nodiscard]] bool is_due(const Peer& peer, const Snapshot& now) const;
  // Those that it has not been told; gives how many.
  uint64_t add_sightings(Peer& peer);
  void tell(Peer& peer, const Snapshot& now, const Send& send);
  void note_sent_until(const Outlook& outlook);
  void pass_on(ByteView packets);

  Exchange& exchange_;
  const PlanLayout& layout_;
  Grid grid_;
  std::function<void()> while_stuck_;
  HostTree host_tree_;
  std::vector<Peer> peers_;
  std::vector<uint32_t> peer_by_worker_;
  Duration least_lookahead_ = kForever;
  std::vector<WorkerState> local_;
  Instant remote_sent_until_ = kNotStarted;
};

}  // namespace simclock::engine
