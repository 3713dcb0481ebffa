#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cluster/transport/greeting.h"
#include "engine/planner.h"
#include "scenario/scenario.h"

namespace simclock::cluster {

inline constexpr const char* kSetupFile = "setup";

struct BundleEntry {
  enum class Kind : uint8_t { kFolder, kFile, kProgram };
  std::string name;
  Kind kind = Kind::kFile;
  std::string contents;
  SIMCLOCK_FIELDS(name, kind, contents)
};

// The flags of `run` that a resumed run keeps.
struct RunSettings {
  engine::Placement placement = engine::Placement::kSpread;
  uint32_t core_limit = 0;
  Duration checkpoint_every{};  // Zero to suit what they cost.
  Duration host_timeout = 5s;
  Duration stuck_timeout = 2min;
  std::vector<GuestId> traced_guests;
  SIMCLOCK_FIELDS(placement, core_limit, checkpoint_every, host_timeout, stuck_timeout, traced_guests)
};

// All that a run starts from: its checkpoint at time 0. Every host keeps it, so any of them can tell a new coordinator.
struct Setup {
  scenario::Scenario scenario;
  RunSettings settings;
  uint32_t hosts = 0;
  uint64_t build = 0;
  Fingerprints fingerprints;  // Of the programs and libraries that the guests take from their hosts.
  std::vector<BundleEntry> bundle;
  SIMCLOCK_FIELDS(scenario, settings, hosts, build, fingerprints, bundle)
};

std::string encode_setup(const Setup& setup);
// Both return nothing if the file is damaged.
std::optional<Setup> decode_setup(std::string_view file);
std::optional<uint64_t> setup_checksum(std::string_view file);

// Throws InputError if a file cannot be read.
std::vector<BundleEntry> pack_bundle(const scenario::Scenario& scenario);
// Returns the paths that it made.
std::vector<std::filesystem::path> unpack_bundle(const std::vector<BundleEntry>& bundle,
                                                 const std::filesystem::path& folder);

// `folder / name`. Throws std::invalid_argument if that could lie outside the folder.
std::filesystem::path path_inside(const std::filesystem::path& folder, const std::string& name);

}  // namespace simclock::cluster
