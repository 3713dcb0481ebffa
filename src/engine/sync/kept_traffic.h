#pragma once

#include <functional>
#include <map>
#include <vector>

#include "network/transit.h"

namespace simclock::engine {

// Names a packet at one port, with all its bytes, whichever checkpoints its sender has taken.
uint64_t fingerprint_of_packet(ByteView packet);

// Where a relay sent a packet. Peers are numbered from 0.
struct Way {
  static constexpr uint16_t kNoPeer = 0xffff;

  uint16_t to = kNoPeer;    // Not for a ghost, which goes to many.
  uint16_t from = kNoPeer;  // If it was only passing through.
};

// In `row`, each packet follows its way.
void for_each_with_way(ByteView row, const std::function<void(ByteView, Way)>& visit);

// What a relay keeps so that any one of its peers can be replayed: the packets that it has sent since the last
// checkpoint to count, and the fingerprints of those that it has received.
class KeptTraffic {
 public:
  // Beyond `most_bytes`, which it asks now and then, it gives up what follows the oldest checkpoint.
  KeptTraffic(network::CheckpointNumber first, std::function<uint64_t()> most_bytes);

  void note_sent(ByteView packet, Way way);
  void note_received(size_t peer, ByteView packet);
  void forget_before(network::CheckpointNumber committed);
  void give_up();

  [[nodiscard]] bool has_all_since(network::CheckpointNumber checkpoint) const { return whole_from_ <= checkpoint; }
  // To any peer.
  void for_each_sent(network::CheckpointNumber since, const std::function<void(ByteView, Way)>& visit) const;
  [[nodiscard]] std::vector<uint64_t> received(size_t peer, network::CheckpointNumber since) const;
  [[nodiscard]] uint64_t bytes() const { return bytes_; }

 private:
  // The packets whose senders had taken one checkpoint, and no later one.
  struct Stretch {
    std::vector<Bytes> sent;
    std::vector<std::vector<uint64_t>> received;  // By peer.
    uint64_t bytes = 0;
  };

  // Counts the bytes in. Null if the packet's stretch is given up.
  Stretch* room_for(ByteView packet, uint64_t bytes);
  void drop_before(network::CheckpointNumber checkpoint);

  std::function<uint64_t()> ask_for_limit_;
  uint64_t most_bytes_ = ask_for_limit_();
  uint64_t bytes_since_asking_ = 0;
  uint64_t bytes_ = 0;
  network::CheckpointNumber committed_;
  network::CheckpointNumber whole_from_;
  std::map<network::CheckpointNumber, Stretch> stretches_;
  std::vector<Bytes> spare_blocks_;  // Fresh pages would cost more than the copying does.
};

}  // namespace simclock::engine
