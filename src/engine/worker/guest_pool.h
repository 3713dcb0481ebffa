#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "engine/host_engine.h"
#include "engine/sync/exchange.h"
#include "engine/sync/grid.h"
#include "engine/worker/arrivals.h"
#include "engine/worker/creep_watch.h"
#include "engine/worker/delivery_prefetcher.h"
#include "engine/worker/forwarder.h"
#include "engine/worker/wake_queue.h"
#include "events/output_watcher.h"
#include "events/timeline.h"
#include "guest/reception.h"
#include "guest/usage.h"
#include "guest/world.h"

namespace simclock::engine {

// What a guest has sent so far.
struct Sends {
  uint64_t count = 0;
  Instant last = kNever;
  uint32_t last_turn = 0;  // How many it had sent before the last, at the same instant.
  SIMCLOCK_FIELDS(count, last, last_turn)
};

// What a worker itself knows of a guest. It moves with the guest, in a checkpoint.
struct GuestStatus {
  GuestId guest = 0;
  Sends sends;
  Instant settled = kNever;
  Instant failed = kNever;
  std::string failure;
  guest::Reception reception;
  std::vector<Instant> kept;   // When each packet that its NIC keeps, or is about to, is due.
  uint32_t kept_recorded = 0;  // How many of them the records have been told of.
  events::WatchedOutput watched;
  bool has_missed_by_ttl = false;  // A packet for it has run out of TTL.
  SIMCLOCK_FIELDS(guest, sends, settled, failed, failure, reception, kept, kept_recorded, watched, has_missed_by_ttl)
};

News news_from(std::span<const GuestStatus> statuses);

// Starts a guest, or restores it if there is an image.
using GuestFactory = std::function<std::unique_ptr<guest::Guest>(GuestId id, uint32_t slot, ByteSource* image)>;

// One worker's guests: grants them time, and carries what they send and print to the network and the records.
class GuestPool final : private guest::Sink {
 public:
  GuestPool(const guest::World& world, const PlanLayout& layout, WorkerId worker, std::span<const GuestId> guests,
            Exchange& exchange, const events::Decisions& decisions, Forwarder& forwarder, records::Recorder& recorder,
            std::function<void()> relieve_recorder, events::OutputWatcher::Post post_news);

  void add(GuestStatus status, std::unique_ptr<guest::Guest> guest);
  // In its place, for one that an earlier pool has given up.
  void keep(GuestStatus status, std::unique_ptr<guest::Guest> guest);
  // Nothing else may be called afterwards.
  std::map<GuestId, std::unique_ptr<guest::Guest>> give_up_all();

  // News has given these an instant, or an earlier one.
  void expect_cues(const std::vector<scenario::CueId>& cues);

  [[nodiscard]] Instant next_wakeup() const { return std::min(wakeups_.first().at, next_decision_at_); }
  // Grants every guest that has anything to do the time up to `horizon`.
  void run(Instant horizon) {
    told_until_ = horizon;
    if (next_decision_at_ < horizon) [[unlikely]] {
      tell_decisions(horizon);
    }
    if (!arrivals_.empty()) {
      deliver_and_grant(horizon);
    }
    while (wakeups_.first().at < horizon) {
      grant(wakeups_.first().guest, horizon);
    }
  }
  // Starts to fetch what receive will need.
  void expect(Instant due, network::Transit& packet);
  // Its guest gets it at the next call of run(), which must come before anything else is asked.
  void receive(network::OwnedTransit packet);
  // For spare time. The second returns false if the next guests to wake before `soon` are warm already.
  void warm_for(network::Transit& packet);
  bool warm_next_to_wake(Instant soon);

  // Records what the guests have used since the last call. Returns whether any will use more without a grant.
  bool record_usage(Instant until);
  // For restored guests, whose usage until then is recorded already.
  void skip_usage(Instant until);

  [[nodiscard]] size_t size() const { return members_.size(); }
  [[nodiscard]] std::vector<GuestStatus> statuses() const;
  guest::Guest& guest(uint32_t local) { return *members_[local].guest; }

 private:
  // What every wake-up touches.
  struct Member {
    std::unique_ptr<guest::Guest> guest;
    Sends sends;
    GuestId id;
    bool has_events;
    bool may_have_used = true;    // Anything, since its usage was last recorded.
    Instant warmed_for = kNever;  // A wake-up.
  };

  // One that some of the guests may have to be told of.
  struct Decision {
    enum class Kind : uint8_t { kCue, kPick, kMove };
    Instant at;
    Kind kind;
    uint32_t id;

    auto operator<=>(const Decision&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  };

  uint32_t& local_of(network::Rank rank) { return local_by_slot_[rank % guest::kSlotCount]; }
  void await(Decision decision, scenario::Cued cued);
  void expect(Decision decision);
  void tell_decisions(Instant horizon);
  void tell_cue(scenario::CueId cue);
  void tell_pick(scenario::PickId pick);
  void tell_move(const scenario::GuestEvent& move);
  void deliver_and_grant(Instant horizon);
  void deliver(uint32_t local, network::Transit& packet);
  void launch(Instant sent, ByteView packet, const HeldBytes* rest);
  void grant(uint32_t local, Instant horizon);
  void follow_kept_packets(uint32_t local, Instant horizon);
  void count_recorded(size_t bytes);

  // An event may yet change its departure, so the uplink's port works that out.
  void transmit(Instant sent, Instant /*departed*/, ByteView packet) override { launch(sent, packet, nullptr); }
  void transmit_held(Instant sent, Instant /*departed*/, ByteView headers, const HeldBytes& payload) override {
    launch(sent, headers, &payload);
  }
  void output(Instant at, guest::OutputStream stream, ByteView text) override;
  void note(Instant at, std::string_view text) override;
  void settled(Instant at) override;
  void failed(Instant at, std::string_view reason) override;
  void still_running(Instant clock, bool has_spun) override;
  void held_up_by_host() override { Desk::add_to(desk_.host_delays, 1); }
  void got_on() override { desk_.beat(); }

  const guest::World& world_;
  const PlanLayout& layout_;
  WorkerId worker_;
  Exchange& exchange_;
  Desk& desk_;
  const events::Decisions& decisions_;
  Forwarder& forwarder_;
  records::Recorder& recorder_;
  std::function<void()> relieve_recorder_;  // Called often enough that no round can make a segment too large.
  size_t recorded_since_relief_ = 0;
  Grid grid_;
  bool records_grants_;

  std::vector<Member> members_;
  std::vector<GuestStatus> statuses_;                                          // But for `sends`.
  std::vector<guest::Usage::Figures> usages_;                                  // As last recorded.
  std::map<std::pair<uint32_t, uint8_t>, guest::Usage::Figures> disk_usages_;  // Likewise, by guest and disk.
  std::vector<CreepWatch> creep_watches_;
  std::vector<uint32_t> local_by_slot_;
  std::vector<events::ForeseenOutages> outages_;
  events::OutputWatcher watcher_;
  std::map<scenario::CueId, std::set<uint32_t>> waiting_for_;  // Those who have yet to be told of it.
  std::multimap<scenario::CueId, std::pair<Decision, scenario::Cued>> after_cues_;
  std::set<Decision> to_tell_;
  Instant next_decision_at_ = kNever;
  Instant told_until_ = Instant::min();
  WakeQueue wakeups_;
  Arrivals arrivals_;
  uint32_t running_ = 0;
  WallTime heard_at_;  // When the running guest began its grant, or last gave a sign of life.
  DeliveryPrefetcher prefetcher_;
};

}  // namespace simclock::engine
