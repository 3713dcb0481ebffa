#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "base/file_descriptor.h"
#include "engine/plan/plan_layout.h"
#include "engine/planner.h"
#include "engine/sync/call_ring.h"
#include "engine/sync/clock_board.h"
#include "engine/sync/core_scheduler.h"
#include "engine/sync/ring.h"
#include "engine/sync/sighting_board.h"
#include "engine/sync/step_log.h"

namespace simclock::engine {

// What one worker waits for another to show.
struct Awaited {
  WorkerId worker;
  Instant clock;
  bool or_quiet = false;  // A promise to be quiet until then will do too.
};

// How to reach one worker, and what it shows its agent.
struct Desk {
  alignas(kCacheLine) std::atomic<uint32_t> calls{0};  // It changes whenever there is a reason to look around.
  std::atomic<uint32_t> orders{0};                     // How many the agent has sent.
  std::atomic<Instant> permitted_until{kNever};
  std::atomic<bool> asleep{false};  // The relay alone, which waits for its bell.
  std::atomic<WorkerId> asleep_on{kNoWorker};
  std::atomic<Instant> wake_at{kNever};  // The clock of that worker.
  std::atomic<bool> wakes_at_quiet{false};
  std::atomic<bool> wakes_for_packets{false};
  alignas(kCacheLine) std::atomic<Stamp> stamp{0};

  static constexpr GuestId kNoGuest = ~GuestId{0};
  alignas(kCacheLine) std::atomic<uint64_t> packets_sent{0};
  std::atomic<uint64_t> grants{0};
  std::atomic<uint64_t> pulse{0};
  std::atomic<uint64_t> stops{0};  // At each, it tells the others its outlook.
  std::atomic<GuestId> running{kNoGuest};
  std::atomic<WorkerId> waiting_for{kNoWorker};
  std::atomic<Duration> waited{0ns};
  std::atomic<Duration> spun{0ns};
  std::atomic<Instant> end{kNever};
  std::atomic<GuestId> creeping{kNoGuest};
  std::atomic<Duration> crept_for{0ns};
  std::atomic<uint64_t> host_delays{0};
  std::atomic<uint64_t> computed_ns{0};
  std::atomic<uint32_t> guests_yet_to_start{0};

  // Only its owner writes a desk's counters, so they need no locked instruction.
  static void add_to(std::atomic<uint64_t>& counter, uint64_t amount) {
    counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
  }
  void beat() { add_to(pulse, 1); }
};

// The memory that one host's workers and relay share; or, if the plan says so, the workers of all hosts. Each process
// has its own view of it.
class Exchange {
 public:
  struct Descriptors {
    FileDescriptor memory;
    FileDescriptor relay_bell;
  };

  static Descriptors create(const Plan& plan, uint32_t host, std::span<const int> cpus);
  // Of another process. Throws if it is gone.
  static Descriptors open(const MemoryAddress& address);
  Exchange(const Plan& plan, uint32_t host, const Descriptors& descriptors);
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange();

  [[nodiscard]] size_t worker_count() const { return local_index_by_worker_.size(); }
  // Only their boards show clocks and outlooks.
  [[nodiscard]] const std::vector<WorkerId>& watched_workers() const { return watched_workers_; }
  // Whether each of those is in this memory, or is told of by its own host directly.
  [[nodiscard]] bool hears_all_directly() const { return hears_all_directly_; }
  // By local index.
  [[nodiscard]] const std::vector<WorkerId>& local_workers() const { return local_workers_; }
  [[nodiscard]] LocalIndex relay() const { return local_workers_.size(); }
  // The relay, for a worker on another host.
  [[nodiscard]] LocalIndex local_index_of(WorkerId worker) const { return local_index_by_worker_[worker]; }

  [[nodiscard]] bool has_guests(LocalIndex local) const { return has_guests_[local]; }
  // If not, whoever spins for a worker on another host may be keeping the relay from its core.
  [[nodiscard]] bool relay_has_core() const { return relay_has_core_; }

  ClockBoard& board(WorkerId worker) { return boards_[worker]; }
  Desk& desk(LocalIndex local_index) { return desks_[local_index]; }
  CallRing& call_ring(LocalIndex local_index) { return call_rings_[local_index]; }
  CoreScheduler core_scheduler() { return {*cores_, {places_, relay()}}; }
  Ring ring(LocalIndex from, LocalIndex to) {
    const size_t index = to * (relay() + 1) + from;
    return {ring_positions_[index], ring_bytes_ + index * Ring::kBytes};
  }

  // Moves a board's clock on, and wakes the workers that were waiting for that.
  void publish_clock(WorkerId worker, Instant clock);
  // Likewise, for ClockBoard::quiet_until.
  void publish_quiet(WorkerId worker, Instant until, Stamp seen);
  [[nodiscard]] bool has_shown(const Awaited& awaited) const {
    const ClockBoard& board = boards_[awaited.worker];
    return board.clock.load() >= awaited.clock ||
           (awaited.or_quiet && board.quiet_until.load() >= awaited.clock &&
            board.stamp_seen.load() == desks_[local_index_of(awaited.worker)].stamp.load());
  }
  // Whether a packet has come since it last promised to be quiet.
  [[nodiscard]] bool is_stirred(LocalIndex local) const {
    return desks_[local].stamp.load() != boards_[local_workers_[local]].stamp_seen.load();
  }
  // Voids the promises of other hosts' workers, and gives the stamp for their next. If a packet has come for the relay
  // after `seen`, they are void already, and it gives that.
  Stamp restamp_relay(Stamp seen) {
    const Stamp next = next_stamp(relay());
    Stamp found = seen;
    return desks_[relay()].stamp.compare_exchange_strong(found, next) ? next : seen;
  }
  // For reports of progress. A quiet worker leaves its clock behind, but is as good as just ahead of the hindmost.
  [[nodiscard]] Instant apparent_clock(WorkerId worker) const;
  void publish_news(WorkerId worker, const News& news);
  void publish_sighting(events::Topic topic, events::Sighting sighting) {
    header_->news_version += header_->sightings.post(topic, sighting) ? 1 : 0;
  }
  SightingBoard& sightings() { return header_->sightings; }
  [[nodiscard]] uint32_t news_version() const { return header_->news_version.load(); }

  // Nothing happens anywhere before this shifted time that has not happened yet.
  [[nodiscard]] Instant idle_until() const { return header_->idle_until.load(); }
  void raise_idle_until(Instant until);
  // Raises idle_until() if the outlooks allow it to pass `worthwhile`.
  void skip_idle_time(Instant worthwhile);

  void call(LocalIndex local_index);
  // Returns once the desk's `calls` is not `seen`, after a while, or once what it awaits has been shown. One that rests
  // on a promise to be quiet is also woken by a packet, since until it has renewed that, its old clock holds all back.
  void sleep(LocalIndex local, uint32_t seen, const Awaited& awaited, bool rests);

  // Waking a sleeper takes the caller about 20 µs, for which all may be waiting. So a worker that spins with nothing to
  // do offers to do it for the others, and must then call help_to_wake() as it spins.
  void offer_help() { ++header_->helpers; }
  // Returns whether there was anything to do.
  bool help_to_wake() {
    const bool is_wanted = header_->wants_help.load() && header_->wants_help.exchange(false);
    if (is_wanted) {
      wake_one();
    }
    return is_wanted;
  }
  void withdraw_help() {
    if (--header_->helpers == 0) {
      help_to_wake();
    }
  }

  // A helper may offer its core too. A sleeper starts there in a fifth of the time that it would on one that has
  // halted, so a few spinning cores can serve many workers. The other helpers then leave the waking to such *givers*.
  void offer_core() { ++header_->givers; }
  void withdraw_core() { --header_->givers; }
  [[nodiscard]] bool has_givers() const { return header_->givers.load() != 0; }
  // A giver calls it in place of help_to_wake(), and must sleep if it has then lost its seat.
  void give_way(LocalIndex giver);
  // With fewer, taking turns costs a twentieth of the speed, and spares only a tenth of the CPU time.
  static constexpr uint32_t kFewestAwake = 13;
  // Whether a giver should sleep, and let its core halt. The more there are, the more often one may.
  bool take_leave(WallTime now);

  // Sends a packet, calling `while_full` for as long as there is no room. That must empty the sender's own rings, or
  // two senders could wait for each other.
  template <class WhileFull>
  void send(LocalIndex from, LocalIndex to, ByteView packet, WhileFull while_full) {
    for (uint32_t attempt = 0; !ring(from, to).try_push(packet); ++attempt) {
      const LoggedStep step(Step::Kind::kRingFull);
      desks_[from].beat();
      call_urgently(to);
      while_full();
      back_off(attempt);
    }
    // A ghost voids no promise, so whoever gets ghosts must empty its rings whatever its stamp says.
    if (!load<network::Transit>(packet.data()).is_ghost()) {
      desks_[to].stamp.store(next_stamp(from), std::memory_order_release);
    }
  }

  // From now on, this view receives only from those that can have packets for that worker.
  void listen_as(WorkerId worker, const Lookaheads& lookaheads);

  template <class Take>
  void receive(LocalIndex to, Take take) {
    for (const LocalIndex from : senders_) {
      ring(from, to).prefetch_state();
    }
    for (const LocalIndex from : senders_) {
      ring(from, to).drain(take);
    }
  }

 private:
  struct alignas(kCacheLine) Header {
    std::atomic<Instant> idle_until{kNotStarted};
    std::atomic<uint32_t> news_version{0};
    std::atomic<uint32_t> resting_sleepers{0};
    alignas(kCacheLine) std::atomic<uint32_t> helpers{0};
    std::atomic<uint32_t> givers{0};
    std::atomic<WallTime> last_leave{};
    alignas(kCacheLine) std::atomic<bool> wants_help{false};
    std::atomic<int> wanted_seat{CoreScheduler::kNoSeat};  // The last of the sleeper that help is wanted for.
    alignas(kCacheLine) SightingBoard sightings;
  };

  Stamp next_stamp(LocalIndex from) { return ++packets_stamped_ * (relay() + 1) + from; }
  static size_t memory_size(size_t workers, size_t local_count);
  void wake_after_showing(WorkerId worker);
  // The two reasons to wake a sleeper.
  [[nodiscard]] bool has_waited_enough(LocalIndex local) const;
  [[nodiscard]] bool is_stirred_in_sleep(LocalIndex local) const;
  void ask_for_help(LocalIndex sleeper);
  void wake_one(std::optional<LocalIndex> giver = std::nullopt);
  // The sender may hold the only core.
  void call_urgently(LocalIndex local_index);
  static void back_off(uint32_t attempt);

  std::vector<WorkerId> watched_workers_;
  std::vector<WorkerId> local_workers_;
  std::vector<LocalIndex> local_index_by_worker_;
  std::vector<LocalIndex> senders_;
  std::vector<bool> has_guests_;
  int relay_bell_;
  bool hears_all_directly_;
  bool relay_has_core_ = false;
  uint64_t packets_stamped_ = 0;
  uint64_t packets_announced_ = 0;  // Their receivers have been woken.
  uint32_t spins_while_wanted_ = 0;
  Header* header_;
  ClockBoard* boards_;
  Desk* desks_;
  CoreScheduler::Cores* cores_;
  CoreScheduler::Place* places_;
  CallRing* call_rings_;
  Ring::Positions* ring_positions_;
  uint8_t* ring_bytes_;
};

}  // namespace simclock::engine
