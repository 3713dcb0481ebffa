#pragma once

#include <fmt/format.h>

#include <map>
#include <optional>
#include <string>

#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

// Remembers which version of each file guests have read, and on which host that was first.
class FileComparison {
 public:
  // Describes the first of these files that guests have also read in another version.
  std::optional<std::string> add(HostId host, const Fingerprints& files) {
    std::optional<std::string> difference;
    for (const auto& [file, fingerprint] : files) {
      const HostId first = first_hosts_.try_emplace(file, host).first->second;
      if (versions_.try_emplace(file, fingerprint).first->second != fingerprint && !difference) {
        difference = first == host
                         ? fmt::format("{} has changed on {} since guests first read it", file, host_name(host))
                         : fmt::format("{} differs between {} and {}", file, host_name(first), host_name(host));
      }
    }
    return difference;
  }

  [[nodiscard]] const Fingerprints& versions() const { return versions_; }

 private:
  Fingerprints versions_;
  std::map<std::string, HostId> first_hosts_;
};

}  // namespace simclock::cluster
