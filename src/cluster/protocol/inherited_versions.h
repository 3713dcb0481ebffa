#pragma once

// A new run that starts from time 0 has none of the old run's logs, but its guests must meet the versions of the hosts'
// files that those name. They travel in `files_read`, which each manifest hands to the next. A letter before each key
// sets them apart from its absolute paths, so a manifest's format is the same with them as without.

#include <algorithm>
#include <string>
#include <utility>

#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

inline constexpr char kInheritedFile = 'f';
inline constexpr char kInheritedAnswer = 'a';

inline bool is_inherited(const std::string& key) {
  return key.starts_with(kInheritedFile) || key.starts_with(kInheritedAnswer);
}

inline bool has_inherited_versions(const CheckpointManifest& manifest) {
  return std::ranges::any_of(manifest.files_read, [](const auto& each) { return is_inherited(each.first); });
}

// For such a run's time 0. `files_read` may hold what the old run had inherited itself.
inline CheckpointManifest manifest_that_inherits(const Fingerprints& files_read, const Fingerprints& answers_given) {
  CheckpointManifest manifest;
  for (const auto& [key, checksum] : files_read) {
    manifest.files_read.emplace(is_inherited(key) ? key : kInheritedFile + key, checksum);
  }
  for (const auto& [question, hash] : answers_given) {
    manifest.files_read.emplace(kInheritedAnswer + question, hash);
  }
  return manifest;
}

// Turns those in `files_read` into plain entries of the two, as workers take them.
inline void unpack_inherited_versions(Fingerprints& files_read, Fingerprints& answers_given) {
  for (const auto& [key, value] : std::exchange(files_read, {})) {
    Fingerprints& plain = key.starts_with(kInheritedAnswer) ? answers_given : files_read;
    plain[is_inherited(key) ? key.substr(1) : key] = value;
  }
}

}  // namespace simclock::cluster
