#pragma once

// Hosts for the protocol to run against: the real votes, with a model of disks and workers.
// A log's length counts segments, and every packet's fate is recorded one interval after it is sent.

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/random.h"
#include "cluster/protocol/callers.h"
#include "cluster/protocol/hold_rounds.h"
#include "cluster/protocol/protocol_io.h"

namespace simclock::cluster::model {

inline constexpr GuestId kGuests = 6;
inline constexpr Instant kEnd = kStart + 30 * records::kInterval;

class Timeline {
 public:
  explicit Timeline(uint64_t seed) : random(seed, "schedule") {}

  // Usually a few milliseconds, and now and then a few hundred.
  Duration delay() { return Duration(random.below(random.chance(0.02) ? 300'000'000 : 10'000'000)); }
  void at(WallTime when, std::function<void()> action) { events_.emplace(when, std::move(action)); }
  void after(Duration span, std::function<void()> action) { at(now + span, std::move(action)); }

  void run_until(WallTime limit, const std::function<bool()>& done) {
    while (!events_.empty() && events_.begin()->first <= limit && !done()) {
      auto event = events_.extract(events_.begin());
      now = event.key();
      event.mapped()();
    }
  }

  Random random;
  WallTime now;

 private:
  std::multimap<WallTime, std::function<void()>> events_;
};

struct Disk {
  Vote vote;
  Inventory files;
  std::set<std::string> damaged;
};

class Hosts {
 public:
  using Reply = std::function<void(const Notice&)>;

  struct Work {
    Epoch epoch;
    uint64_t connection = 0;
    Reply reply;
    std::optional<Start> start;
    std::optional<Start> rehearsed;
    Instant clock;
    Instant permitted_until;
    HoldRounds rounds;
    std::optional<Instant> checkpoint_at;
    std::optional<WallTime> stopped_since;
    CheckpointId builds_on;
    std::optional<CheckpointId> pruned_to;
    std::set<std::string> copies;  // That count in this epoch.
  };

  struct Host {
    Disk disk;
    Callers callers;
    bool up = true;
    bool disk_full = false;
    bool disk_hangs = false;
    bool notices_hang = true;
    bool lacks_room = false;  // For checkpoints.
    bool refuses_rehearsals = false;
    uint64_t capacity = uint64_t{1} << 40;
    Duration sync_time{};  // Of a vote.
    std::optional<WallTime> syncing_since;
    WallTime paused_until;
    Duration workers_stall_for{};  // Once in each epoch.
    Duration workers_stall_after{};
    std::optional<Work> work;
    std::optional<Work> rehearsal;
  };

  Hosts(Timeline& timeline, size_t count);

  void handle(HostId host, uint64_t connection, const Order& order, const Reply& reply);
  void hang_up(HostId host, uint64_t connection);
  void wipe(HostId host) { all[host].disk = {.vote = {.disk = timeline_.random.next()}}; }
  void report(HostId host, Trouble::Kind kind, HostId peer = 0);

  [[nodiscard]] uint64_t used_bytes(HostId host) const;
  [[nodiscard]] Stock stock(HostId host) const;
  // What the host says several times a second.
  [[nodiscard]] Notice pulse(HostId host) const;
  [[nodiscard]] std::optional<Instant> slowest_clock(Epoch epoch) const;
  [[nodiscard]] bool has(HostId host, const StoredFile& file) const;
  [[nodiscard]] bool awake(HostId host) const { return all[host].up && timeline_.now >= all[host].paused_until; }

  std::vector<Host> all;
  Disk folder;  // The results folder, which all coordinators share.
  std::set<std::pair<HostId, HostId>> cuts;
  Duration time_to_find_peer_lost{};
  Duration time_for_interval = 30ms;
  // What the test knows and the protocol does not.
  std::map<std::string, std::vector<WorkerSegment>> log_contents;
  std::map<std::string, std::map<HostId, uint64_t>> ever_synced;
  std::map<std::string, size_t> workers_in_epoch_of;  // By log.
  std::vector<CheckpointId> prunes;
  std::vector<CheckpointId> discards;
  Version slow_after;  // Up to this ledger, syncs take no time.
  std::map<CheckpointId, std::map<GuestId, std::set<std::string>>> packs_needed;
  std::set<std::string> pruned;
  uint64_t pack_bytes = 1;
  uint64_t refusals = 0;  // Of files that a recovery needs.
  uint64_t files_shed = 0;
  uint64_t restores = 0;
  uint64_t rehearsals_begun = 0;
  uint64_t rehearsals_taken_over = 0;

 private:
  void tell(HostId host, decltype(Notice::body) body);
  void carry_out(HostId host, uint64_t connection, const Order& order, const Reply& reply);
  bool store(HostId host, const StoredFile& file, bool synced);
  [[nodiscard]] bool fits(HostId host, const std::vector<StoredFile>& files, uint64_t reserve) const;
  void later(HostId host, std::function<void()> action);
  void prune(HostId host, Epoch epoch, const CheckpointId& keep, bool is_cut_short);
  void obtain(HostId host, const Obtain& request);
  void rehearse(HostId host, Work& rehearsal, const Order& order);
  void start(HostId host, const Start& order);
  void stall_workers(HostId host, Epoch epoch);
  void step(HostId host);
  bool may_advance(HostId host);
  void record_interval(HostId host);
  void write_checkpoint(HostId host);

  Timeline& timeline_;
};

}  // namespace simclock::cluster::model
