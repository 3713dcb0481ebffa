#pragma once

// The parts of a ledger that commands change: who the run's hosts are, its settings, and who keeps it going.

#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/time.h"
#include "scenario/cluster_file.h"

namespace simclock::cluster {

struct ListedHost {
  scenario::HostAddress address;  // Where it was last reached. Empty for a number that no host has now.
  std::string rack;               // A host without one shares it with no other.
  bool is_spare = false;
  bool was_added = false;        // In mid-run, so the cluster file may not list it.
  bool is_drained = false;       // It is not called, though the cluster file may list it.
  bool has_left = false;         // It is drained only until its agent starts again.
  std::optional<uint64_t> disk;  // By which it is known. None until it has joined, unless the run began on it.
  // Tells the rack of an empty disk. Agents on one machine or on clones share it, and 0 is for one that is not known.
  uint64_t machine_id = 0;
  std::optional<std::string> overruled_rack;  // That of this address in the cluster file, if the host is in another.

  [[nodiscard]] std::string listed_rack() const { return overruled_rack.value_or(rack); }
  void set_listed_rack(const std::string& listed) {
    overruled_rack = listed == rack ? std::nullopt : std::optional(listed);
  }

  [[nodiscard]] bool is_released() const { return is_drained || has_left; }
  [[nodiscard]] bool is_on_other_machine(uint64_t id) const { return machine_id != 0 && machine_id != id; }
  bool operator==(const ListedHost&) const = default;
  SIMCLOCK_FIELDS(address, rack, is_spare, was_added, is_drained, SinceFormat(7, has_left), SinceFormat(7, disk),
                  SinceFormat(9, machine_id), SinceFormat(9, overruled_rack))
};

// Those that `resume` may change.
struct ChangeableSettings {
  Duration checkpoint_every{};
  Duration host_timeout{};
  Duration stuck_timeout{};
  uint32_t copies = 2;

  bool operator==(const ChangeableSettings&) const = default;
  SIMCLOCK_FIELDS(checkpoint_every, host_timeout, stuck_timeout, copies)
};

// What the run is to go on with, whoever coordinates it.
struct Charter {
  std::vector<ListedHost> hosts;  // By number.
  ChangeableSettings settings;
  uint64_t revision = 0;  // Counts its coordinator's changes.

  [[nodiscard]] bool says_the_same_as(const Charter& other) const {
    return hosts == other.hosts && settings == other.settings;
  }
  SIMCLOCK_FIELDS(hosts, settings, revision)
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
