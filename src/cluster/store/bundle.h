#pragma once

// The scenario's own files, as they travel to the hosts.

#include <filesystem>
#include <string>
#include <vector>

#include "base/fields.h"
#include "guest/sightings.h"
#include "scenario/scenario.h"

namespace simclock::cluster {

struct BundleEntry {
  enum class Kind : uint8_t { kFolder, kFile, kProgram };
  std::string name;
  Kind kind = Kind::kFile;
  std::string contents;
  SIMCLOCK_FIELDS(name, kind, contents)
};

// Throws InputError if a file cannot be read.
std::vector<BundleEntry> pack_bundle(const scenario::Scenario& scenario);
// Returns the paths that it made.
std::vector<std::filesystem::path> unpack_bundle(const std::vector<BundleEntry>& bundle,
                                                 const std::filesystem::path& folder);

// What a worker must find there.
std::vector<guest::Sighting> describe_bundle(const std::vector<BundleEntry>& bundle,
                                             const std::filesystem::path& folder);

}  // namespace simclock::cluster
