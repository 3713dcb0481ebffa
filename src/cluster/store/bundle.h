#pragma once

// The scenario's own files, as they travel to the hosts.

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/content_id.h"
#include "base/fields.h"
#include "cluster/store/sent_store.h"
#include "guest/sightings.h"
#include "scenario/scenario.h"

namespace simclock::cluster {

struct BundleEntry {
  // A link's contents are its target. It is unpacked as a plain file, so that it leads nowhere on a host.
  enum class Kind : uint8_t { kFolder, kFile, kProgram, kLink };
  std::string name;
  Kind kind = Kind::kFile;
  std::string contents;
  std::optional<ContentId> sent_as;  // In place of the contents, for a large file.
  std::optional<uint32_t> mode;      // The permission bits that guests see, if it has a source.
  StrongId strong_id;                // Of a large file, unless an earlier release began the run.
  SIMCLOCK_FIELDS(name, kind, contents, SinceFormat(3, sent_as), SinceFormat(5, mode), SinceFormat(12, strong_id))
};

// This machine's, which goes into the bundle unless every guest has an image. Empty if it has none.
std::string read_loader_cache();

// Throws InputError if a file cannot be read.
std::vector<BundleEntry> pack_bundle(const scenario::Scenario& scenario);
// Each of the large files, once.
std::vector<ContentId> sent_apart(const std::vector<BundleEntry>& bundle);
StrongIds strong_ids_in(const std::vector<BundleEntry>& bundle);
// Those of them that are packed images.
std::set<ContentId> images_in(const std::vector<BundleEntry>& bundle);

// Returns the paths that it made, but for links to the store's files.
std::vector<std::filesystem::path> unpack_bundle(const std::vector<BundleEntry>& bundle,
                                                 const std::filesystem::path& folder, const SentStore& store);

// What a worker must find there.
std::vector<guest::Sighting> describe_bundle(const std::vector<BundleEntry>& bundle,
                                             const std::filesystem::path& folder);

}  // namespace simclock::cluster
