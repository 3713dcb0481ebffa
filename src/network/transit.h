#pragma once

#include <memory>
#include <tuple>

#include "base/buffer_page.h"
#include "base/packet.h"
#include "network/guest_order.h"
#include "network/link_states.h"
#include "network/port_id.h"

namespace simclock::network {

// Checkpoints are numbered as they are ordered. The one from which a plan starts is 0.
using CheckpointNumber = uint64_t;
inline constexpr CheckpointNumber kCheckpointMarks = 255;
// Never 0.
constexpr uint8_t mark_of(CheckpointNumber checkpoint) { return 1 + checkpoint % kCheckpointMarks; }

// A packet on its way. Its bytes follow it in memory, and the two are copied as one between workers and into
// checkpoints. But a bulk segment has only its headers there, and holds its payload in its sender's pages, until it
// leaves the worker or arrives.
struct Transit {
  static constexpr uint8_t kGhost = 0xff;  // As `held_from`: only an IP header follows. See ghosts.h.

  Instant at;  // When it reaches `port`.
  Instant sent;
  Duration waited{};      // In all queues so far. Once it is dropped, the time from `sent` to that.
  uint32_t turn = 0;      // Among those that its guest sent at that instant. With `source` and `sent`, this names it.
  uint16_t spacers = 0;   // As in Trail.
  uint8_t ttl = 0;        // It is put in the bytes only on arrival, since a hop does not fetch them.
  uint8_t held_from = 0;  // If not 0, HeldBytes stand there for the rest of its bytes.
  PortId port = 0;
  PortId came_from = 0;
  GuestId source = 0;
  Rank destination = 0;
  uint32_t flow = 0;
  StateId link_state = kAllLinksUp;  // Whose routes the last router went by.
  // There is no room for both.
  union {
    PortId dropped_at = 0;
    uint32_t lead;  // As in Trail, while it travels.
  };
  uint16_t size : 15 = 0;
  uint16_t arrives_twice : 1 = 0;
  Fate fate = Fate::kDelivered;
  // Of the last checkpoint that the worker which passed it on had taken. It is no part of that one, even if it arrives
  // before its receiver has taken it too.
  uint8_t checkpoint_mark = 0;

  [[nodiscard]] bool dropped() const { return fate != Fate::kDelivered; }
  void drop(Fate as, Instant when) {
    fate = as;
    dropped_at = 0;
    waited = when - sent;
  }
  [[nodiscard]] Instant instant_of_drop() const { return sent + waited; }
  // It has crossed its port, and waits until the cues that bear on its arrival at the far end are known.
  [[nodiscard]] bool is_landing() const { return came_from == port; }
  // Of these two, only the headers may be used unless it is whole.
  MutableByteView bytes() { return {reinterpret_cast<uint8_t*>(this + 1), size}; }
  [[nodiscard]] ByteView with_bytes() const { return {reinterpret_cast<const uint8_t*>(this), carried_size()}; }
  [[nodiscard]] bool is_ghost() const { return held_from == kGhost; }
  [[nodiscard]] bool holds_bytes() const { return !is_whole() && !is_ghost(); }
  // Between workers, with all that follows it.
  [[nodiscard]] size_t carried_size() const { return sizeof *this + (is_ghost() ? kIpHeaderBytes : size); }
  [[nodiscard]] bool is_whole() const { return held_from == 0; }
  [[nodiscard]] HeldBytes held() const { return load<HeldBytes>(&with_bytes()[sizeof *this + held_from]); }
  // With all that follows it.
  [[nodiscard]] size_t stored_size() const {
    return holds_bytes() ? sizeof *this + held_from + sizeof(HeldBytes) : carried_size();
  }
  void prefetch_bytes() const;

  // Orders packets that reach a port together: by input link. Only dropped packets can share that too.
  [[nodiscard]] auto tie_order() const { return std::tie(came_from, source, sent, turn); }
};
static_assert(std::has_unique_object_representations_v<Transit>);

// Packets come from a pool that belongs to the thread.
struct FreeTransit {
  void operator()(Transit* transit) const;
};
using OwnedTransit = std::unique_ptr<Transit, FreeTransit>;

OwnedTransit make_transit(const Transit& header, ByteView bytes);
// It takes over the hold.
OwnedTransit make_transit(const Transit& header, ByteView headers, const HeldBytes& payload);
// The packet itself if it holds no bytes, or else a whole copy, which lasts until the thread's next call.
Transit& made_whole(Transit& packet);

// The first of a row of packets that were copied with_bytes(): its size, and a copy of it.
inline size_t first_transit_size(ByteView row) { return load<Transit>(row.data()).carried_size(); }
OwnedTransit copy_first_transit(ByteView row);

}  // namespace simclock::network
