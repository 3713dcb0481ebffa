#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/folders.h"
#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

// records/origins.json: whose epoch each number in the tapes' names stands for. Two coordinators may have used one
// number, and their records must never meet in a tape.
class TapeOrigins {
 public:
  // A folder without the file, such as one from an earlier release, agrees with any log.
  explicit TapeOrigins(const std::filesystem::path& results);

  [[nodiscard]] bool agree_with(uint32_t epoch, const StoredFile& log) const;
  // Whether the ledger goes on from each epoch of which the folder has records.
  [[nodiscard]] bool all_precede(const Ledger& ledger) const;
  // Call it before any of the log goes into a tape, and only if none has come from another epoch of that number.
  // Returns once the file is on disk.
  void note(uint32_t epoch, const StoredFile& log);
  // Once no tape of a later epoch is left.
  void forget_after(uint32_t epoch);

 private:
  void save() const;
  [[nodiscard]] std::filesystem::path file() const;

  HeldFolder results_;
  std::map<uint32_t, std::string> names_;
};

}  // namespace simclock::cluster
