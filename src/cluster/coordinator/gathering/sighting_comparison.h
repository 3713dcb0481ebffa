#pragma once

#include <condition_variable>
#include <exception>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/ledger.h"
#include "guest/sightings.h"

namespace simclock::cluster {

// What other runs' guests have been told, if this run must agree with them. Both take the hash of each answer by its
// question, which is a digit for its kind and then its path. Both throw std::runtime_error if one differs.
struct OtherRuns {
  // In place of the digit. Their answers are DT_ numbers, so that a look-up can be held against its folder's listing.
  static constexpr char kTypeFound = 'f';
  static constexpr char kTypeListed = 'l';  // For each entry, and for the folder itself with a slash after it.
  // Before a library's name. The answer is the hash of where the loader's cache leads, or 0.
  static constexpr char kLibraryName = 'n';

  std::function<void(const Fingerprints&)> check = [](const Fingerprints&) {};
  // For answers that are part of this run's result, and so bind the others too.
  std::function<void(const Fingerprints&)> enter = [](const Fingerprints&) {};
};

// Given answers as OtherRuns takes them, the file about which they cannot all be true.
std::optional<std::string> find_disagreement(const Fingerprints& known, const Fingerprints& fresh);

// Holds all that guests have been told about their hosts' files to one version. Any thread may call it.
class SightingComparison {
 public:
  explicit SightingComparison(OtherRuns others = {}) : others_(std::move(others)) {}

  // Throws std::runtime_error, naming the file, if these do not fit what guests have been told before.
  void add(HostId host, Instant interval, const std::vector<guest::Sighting>& sightings);

  // Call it before the records up to there are committed. Throws if another run has meanwhile been told otherwise.
  void settle(Instant before);
  [[nodiscard]] bool has_unsettled(Instant before) const;

  // Throws what `add` has thrown, or throws soon. A changed file makes guests on other hosts repeat differently, and
  // their logs may be read before the one that names it.
  void await_difference() const;

  // The first few thousand, which is as many as a manifest should carry.
  [[nodiscard]] Fingerprints files_read(Instant before) const;
  // As OtherRuns takes them, for the first few thousand look-ups, links and listings.
  [[nodiscard]] Fingerprints answers_given() const;

 private:
  struct First {
    HostId host = 0;
    std::string answer;
  };
  using Answers = std::map<std::string, First, std::less<>>;

  void compare(HostId host, Instant interval, const std::vector<guest::Sighting>& sightings);
  void compare_with_other_runs(Instant interval, const std::vector<guest::Sighting>& sightings);
  // A file that is in a folder's listing must be found there, and no other may be.
  void check_against_listing(HostId host, const guest::Sighting& status);
  void check_against_lookups(HostId host, const guest::Sighting& listing);

  OtherRuns others_;
  mutable std::mutex mutex_;
  mutable std::condition_variable found_difference_;
  std::exception_ptr difference_;
  std::map<guest::Sighting::Kind, Answers> answers_;
  std::map<std::string, std::map<std::string_view, uint8_t>, std::less<>> types_in_folders_;
  std::map<std::string, std::pair<uint64_t, Instant>> files_read_;  // Each checksum, and when it was first seen.
  std::map<std::string, std::pair<uint64_t, Instant>> unsettled_;   // Likewise, by question.
  Fingerprints answers_given_;
};

}  // namespace simclock::cluster
