#pragma once

#include <optional>

#include "engine/images/image_writer.h"
#include "engine/sync/pacer.h"
#include "engine/sync/sent_packets.h"
#include "engine/worker/agent_line.h"
#include "engine/worker/cache_warmer.h"
#include "engine/worker/forwarder.h"
#include "engine/worker/guest_pool.h"
#include "engine/worker/segment_cutter.h"

namespace simclock::engine {

// What a worker's process carries from one plan to the next.
struct Residents {
  std::map<GuestId, std::unique_ptr<guest::Guest>> guests;  // Between plans.
  std::optional<Instant> checkpoint;                        // They are just as in the one at that instant.
  ImageMemory images;
};

// One worker's whole job: its ports and guests, run in rounds up to the horizon that the other workers allow.
class Worker final : private Forwarder::Exits {
 public:
  struct Setup {
    const guest::World& world;
    const Plan& plan;
    const HostLayout& layout;
    WorkerId id;
    const std::optional<RestorePoint>& restore;
    Instant hold_at;
    Instant stop_at = kNever;
    network::CheckpointNumber first_checkpoint = 0;
    Instant abridged_until{};
  };

  enum class Ending : uint8_t {
    kFinished,  // It has reported that.
    kLeftPlan,  // Its guests are among the residents again.
  };

  // It takes the guests of `residents`, which must all be its own in this plan.
  Worker(const Setup& setup, Exchange& exchange, AgentLine& agent, const GuestFactory& make_guest,
         Residents& residents);

  Ending run();

 private:
  void start_guests(const GuestFactory& make_guest);
  void restore(const RestorePoint& point, const GuestFactory& make_guest);
  // Gives that of all guests together.
  News recall_news(const PieceLabels& labels);
  [[nodiscard]] uint32_t slot_of(GuestId guest) const;

  // A run that ends before its `stop_at` finishes as any other.
  [[nodiscard]] Instant stop_at() const { return end_ < setup_.stop_at ? kNever : setup_.stop_at; }
  [[nodiscard]] Instant next_wakeup() const;
  [[nodiscard]] Instant next_event() const;
  void run_round(Instant limit);
  void run_guests(Instant start, Instant until, Instant known_until);
  void show_outlook();
  // Returns false once nothing is left to happen anywhere.
  bool get_more_time();
  // Does a few microseconds of what would otherwise keep the others waiting later. Returns false if there was nothing.
  bool use_spare_time();
  void await_permit();
  void look_around();
  void receive_packets();
  void read_news();
  // By the news of all guests together.
  void bring_end_forward(const News& all);
  void hear_cues(const std::vector<scenario::CueId>& cues);
  void hear_of_services();
  void post_news(events::Topic topic, events::Sighting sighting);
  void obey_orders();
  void take_checkpoint(const WorkerCommand& order);
  void leave_plan();
  void finish();

  void to_worker(WorkerId worker, Instant due, network::Transit& packet) override;
  void expect(Instant due, network::Transit& packet) override { guests_.expect(due, packet); }
  void to_guest(network::OwnedTransit packet) override;

  Setup setup_;
  Exchange& exchange_;
  AgentLine& agent_;
  LocalIndex local_index_;
  Desk& desk_;
  Grid grid_;
  Lookahead own_lookahead_;
  Instant began_at_;
  records::Recorder recorder_;
  events::Decisions decisions_;
  Forwarder forwarder_;
  GuestPool guests_;
  SegmentCutter segments_;
  Pacer pacer_;
  SentPackets sent_packets_;
  CacheWarmer warmer_{forwarder_, guests_};
  std::vector<LocalIndex> ways_to_copiers_;  // The relay stands for all on other hosts.

  Instant clock_;                  // Everything before this shifted time is done.
  Instant horizon_ = kNotStarted;  // Every packet that is due before this is here.
  Instant end_;                    // For guests. The network goes on until it is empty.
  bool cut_short_by_failure_ = false;

  Instant permitted_until_ = kNotStarted;
  Instant permit_wanted_ = kNotStarted;
  Instant hold_ = setup_.hold_at;
  std::optional<WorkerCommand> checkpoint_;
  Residents& residents_;
  std::optional<Instant> last_checkpoint_;
  bool is_leaving_plan_ = false;
  uint32_t orders_seen_ = 0;
  uint8_t checkpoint_mark_ = network::mark_of(setup_.first_checkpoint);
};

}  // namespace simclock::engine
