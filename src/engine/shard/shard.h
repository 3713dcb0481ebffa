#pragma once

#include <optional>

#include "engine/images/image_writer.h"
#include "engine/shard/agent_line.h"
#include "engine/shard/forwarder.h"
#include "engine/shard/guest_pool.h"
#include "engine/shard/segment_cutter.h"
#include "engine/shard/warmer.h"
#include "engine/sync/pacer.h"

namespace simclock::engine {

// One worker's whole job: its ports and guests, run in rounds up to the horizon that the other shards allow.
class Shard final : private Forwarder::Exits {
 public:
  struct Setup {
    const guest::World& world;
    const Plan& plan;
    const Layout& layout;
    ShardId id;
    const std::optional<RestorePoint>& restore;
    Instant hold_at;
  };

  Shard(const Setup& setup, Exchange& exchange, AgentLine& agent, const GuestFactory& make_guest);

  // Returns once it has reported Finished.
  void run();

 private:
  void start_guests(const GuestFactory& make_guest);
  void restore(const RestorePoint& point, const GuestFactory& make_guest);
  [[nodiscard]] uint32_t slot_of(GuestId guest) const;

  [[nodiscard]] Instant next_wakeup() const;
  [[nodiscard]] Instant next_event() const;
  void run_round(Instant limit);
  void run_guests(Instant start, Instant until, Instant known_until);
  // Returns false once nothing is left to happen anywhere.
  bool get_more_time();
  void look_around();
  void receive_packets();
  void read_news();
  void obey_orders();
  void take_checkpoint(const Order& order);
  void finish();

  void to_shard(ShardId shard, Instant due, network::Transit& packet) override;
  void expect(Instant due, network::Transit& packet) override { guests_.expect(due, packet); }
  void to_guest(network::Transit& packet) override;

  Setup setup_;
  Exchange& exchange_;
  AgentLine& agent_;
  Party party_;
  Desk& desk_;
  Grid grid_;
  Lookahead own_lookahead_;
  Instant began_at_;
  records::Recorder recorder_;
  events::Picks picks_;
  Forwarder forwarder_;
  GuestPool guests_;
  SegmentCutter segments_;
  Pacer pacer_;
  Warmer warmer_{forwarder_, guests_};

  Instant clock_;                  // Everything before this shifted time is done.
  Instant horizon_ = kNotStarted;  // Every packet that is due before this is here.
  Instant sent_until_ = kNotStarted;
  Instant end_;  // For guests. The network goes on until it is empty.
  bool ends_when_settled_;
  bool cut_short_by_failure_ = false;
  uint32_t news_seen_ = 0;

  Instant hold_ = setup_.hold_at;
  std::optional<Order> checkpoint_;
  ImageMemory images_;
  uint32_t orders_seen_ = 0;
  bool odd_checkpoints_ = false;
};

}  // namespace simclock::engine
