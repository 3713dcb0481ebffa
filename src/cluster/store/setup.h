#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/store/bundle.h"
#include "cluster/transport/greeting.h"
#include "engine/planner.h"
#include "scenario/scenario.h"

namespace simclock::cluster {

inline constexpr const char* kSetupFile = "setup";

// The flags of `run` that a resumed run keeps.
struct RunSettings {
  engine::Placement placement = engine::Placement::kSpread;
  uint32_t core_limit = 0;
  Duration checkpoint_every{};  // Zero to suit what they cost.
  Duration host_timeout = 5s;
  Duration stuck_timeout = 2min;
  // --strace gains a log of these guests' system calls, with the same digest. It is off because each call adds a line
  // to the records; the cost was not measured. Turn it on for a guest that fails or is stuck. See
  // journal/decisions/engine/stuck-guests.md.
  std::vector<GuestId> traced_guests;
  // They get guests only while another host is lost, so a run on one host can survive its loss; that gain alone was not
  // measured. There are none by default, as they leave cores idle. List some when runs share a cluster, as a study does
  // by itself. See journal/decisions/kernel/sharing-a-cluster.md.
  std::vector<HostId> spares;
  Instant stop_at = kNever;  // A study's warm-up takes a checkpoint there, and never goes further.
  uint32_t copies = 2;
  uint32_t local_racks = 0;  // Local hosts are dealt out among so many, in order.
  RoomLimits limits;

  // The ledger has the last word on these.
  [[nodiscard]] ChangeableSettings changeable() const {
    return {checkpoint_every, host_timeout, stuck_timeout, copies, limits};
  }
  void change_to(const ChangeableSettings& other) {
    checkpoint_every = other.checkpoint_every;
    host_timeout = other.host_timeout;
    stuck_timeout = other.stuck_timeout;
    copies = other.copies;
    limits = other.limits;
  }
  SIMCLOCK_FIELDS(placement, core_limit, checkpoint_every, host_timeout, stuck_timeout, traced_guests,
                  SinceFormat(3, spares), SinceFormat(3, stop_at), SinceFormat(6, copies), SinceFormat(6, local_racks),
                  SinceFormat(11, limits))
};

// All that a run starts from: its checkpoint at time 0. Every host keeps it, so any of them can tell a new coordinator.
struct Setup {
  scenario::Scenario scenario;
  RunSettings settings;
  uint32_t hosts = 0;
  uint64_t build = 0;
  Fingerprints fingerprints;  // Of the programs and libraries that the guests take from their hosts.
  std::vector<BundleEntry> bundle;
  Traits traits;  // That every host must have.
  SIMCLOCK_FIELDS(scenario, settings, hosts, build, fingerprints, bundle, SinceFormat(4, traits))
};

// Where the scenario named each of its large files.
std::map<ContentId, std::string> sources_of_sent_files(const Setup& setup);

std::string encode_setup(const Setup& setup);
// Both return nothing if the file is damaged. The first throws std::runtime_error if it has a name that is a path.
std::optional<Setup> decode_setup(std::string_view file);
std::optional<uint64_t> setup_checksum(std::string_view file);
// Of the one in a host's folder for a run. A block that cannot be read is damage too.
std::optional<uint64_t> stored_setup_checksum(const std::filesystem::path& run_folder);
// With its parity.
void store_setup(const std::filesystem::path& run_folder, const std::string& file);
// Of that one's large files. None if it is absent or cannot be read.
StrongIds stored_strong_ids(const std::filesystem::path& run_folder);

// Whether a repeat of any stretch of the scenario must come out the same.
bool is_repeatable(const scenario::Scenario& scenario);

}  // namespace simclock::cluster
