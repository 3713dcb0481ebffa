#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "cluster/protocol/ledger.h"
#include "guest/sightings.h"

namespace simclock::cluster {

// Holds all that guests have been told about their hosts' files to one version. Any thread may call it.
class SightingComparison {
 public:
  // Throws std::runtime_error, naming the file, if these do not fit what guests have been told before.
  void add(HostId host, const std::vector<guest::Sighting>& sightings);

  // The programs and libraries among the files.
  [[nodiscard]] Fingerprints programs() const;

 private:
  struct First {
    HostId host = 0;
    std::string answer;
  };
  using Answers = std::map<std::string, First, std::less<>>;

  // A file that is in a folder's listing must be found there, and no other may be.
  void check_against_listing(HostId host, const guest::Sighting& status);
  void check_against_lookups(HostId host, const guest::Sighting& listing);

  mutable std::mutex mutex_;
  std::map<guest::Sighting::Kind, Answers> answers_;
  std::map<std::string, std::map<std::string_view, uint8_t>, std::less<>> types_in_folders_;
  Fingerprints programs_;
};

}  // namespace simclock::cluster
