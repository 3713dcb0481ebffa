#pragma once

// The parts of a ledger that commands change: who the run's hosts are, its settings, and who keeps it going.

#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/time.h"
#include "scenario/cluster_file.h"

namespace simclock::cluster {

enum class HostState : uint8_t {
  kJoining,  // It has had no vote yet, so it counts in no majority.
  kMember,   // Whether it answers or is lost.
  kLeaving,  // Its guests and copies are being moved. The next coordinator takes it for a member, until asked again.
  kDrained,  // The run needs nothing that it has.
};

// Only `greet`, in host_table.h, gives a host its disk and its rack.
struct ListedHost {
  scenario::HostAddress address;  // Where it was last reached. Empty for a number that no host has now.
  bool is_spare = false;
  bool was_added = false;  // In mid-run, so the cluster file may not list it.
  HostState state = HostState::kJoining;
  bool had_sigterm = false;        // Once drained, it is then taken back if its agent starts again.
  std::optional<uint64_t> disk;    // By which it is known. None until it has answered, unless the run began on it.
  std::string named_rack;          // What a user has said of this disk.
  std::string stated_rack;         // What its agent said when it last joined.
  bool left_before_drain = false;  // Set only by formats before the tenth, whose seals depend on it.
  uint64_t data_folder = 0;        // In which the disk last answered: see identify_folder. 0 until it has.

  // Empty if it is not sure.
  [[nodiscard]] const std::string& rack() const { return stated_rack.empty() ? named_rack : stated_rack; }
  // In the majority of all hosts.
  [[nodiscard]] bool counts() const { return state == HostState::kMember || state == HostState::kLeaving; }
  [[nodiscard]] bool is_drained() const { return state == HostState::kDrained; }
  // It is not called, though the cluster file may list it.
  [[nodiscard]] bool is_barred() const { return is_drained() && !had_sigterm; }
  [[nodiscard]] bool may_return() const { return is_drained() && had_sigterm; }
  bool operator==(const ListedHost&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    if (const auto* stored = dynamic_cast<const StoredFormat*>(&archive); stored != nullptr && stored->version < 10) {
      return serialize_as_flags(archive);
    }
    archive(address, is_spare, was_added, state, had_sigterm, disk, named_rack, stated_rack, left_before_drain,
            SinceFormat(11, data_folder));
  }

 private:
  // Formats before the tenth are read so, and every seal is made so.
  template <class Archive>
  void serialize_as_flags(Archive& archive) {
    bool is_out = is_barred();
    bool has_left = may_return() || left_before_drain;
    uint64_t machine_id = 0;
    std::optional<std::string> overruled_rack;
    archive(address, named_rack, is_spare, was_added, is_out, SinceFormat(7, has_left), SinceFormat(7, disk),
            SinceFormat(9, machine_id), SinceFormat(9, overruled_rack));
    if constexpr (Archive::is_loading::value) {
      state = is_out || has_left ? HostState::kDrained : disk ? HostState::kMember : HostState::kJoining;
      had_sigterm = has_left && !is_out;
      left_before_drain = has_left && is_out;
    }
  }
};

// The most that a run may take on each host. Each is 0 if there is no limit.
struct RoomLimits {
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;

  bool operator==(const RoomLimits&) const = default;
  SIMCLOCK_FIELDS(memory_bytes, disk_bytes)
};

// Those that `resume` may change.
struct ChangeableSettings {
  Duration checkpoint_every{};
  Duration host_timeout{};
  Duration stuck_timeout{};
  uint32_t copies = 2;
  RoomLimits limits;

  bool operator==(const ChangeableSettings&) const = default;
  SIMCLOCK_FIELDS(checkpoint_every, host_timeout, stuck_timeout, copies, SinceFormat(11, limits))
};

// What the run is to go on with, whoever coordinates it.
struct Charter {
  std::vector<ListedHost> hosts;  // By number.
  ChangeableSettings settings;
  uint64_t revision = 0;   // Counts its coordinator's changes.
  bool has_racks = false;  // As in a HostList.

  [[nodiscard]] bool says_the_same_as(const Charter& other) const {
    return hosts == other.hosts && settings == other.settings;
  }
  SIMCLOCK_FIELDS(hosts, settings, revision, SinceFormat(10, has_racks))
};

// A coordinator's JSON documents, less all that can be worked out from the records. Each may be empty.
struct Bulletin {
  std::string summary;
  std::string hosts;
  std::string progress;  // The last line.
  std::string usage;     // Only at the end.
  SIMCLOCK_FIELDS(summary, hosts, progress, usage)
};

// Who is to keep the run going. It is the same in all ledgers of an epoch.
struct Custody {
  enum class Holder : uint8_t {
    kCommand,  // A user's `run` or `resume`, if one is there.
    kHosts,
    kNobody,  // It was left to its hosts, and has ended, failed or been stopped.
  };
  Holder holder = Holder::kCommand;
  uint64_t term = 0;   // How often the run has been left to its hosts.
  uint32_t since = 0;  // The number of the epoch that set it.
  Duration began{};    // By the calendar, since 1970: when the run would have begun if it had never been stopped.
  Bulletin last_word;

  [[nodiscard]] bool is_with_hosts() const { return holder == Holder::kHosts; }
  [[nodiscard]] Custody ended_with(Bulletin word) const { return {Holder::kNobody, term, 0, began, std::move(word)}; }
  SIMCLOCK_FIELDS(holder, term, since, began, last_word)
};

}  // namespace simclock::cluster
