#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>

#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

// How far each log has been read, and how much of that a checkpoint has *passed*: nothing is ever compared with those
// records again. Any thread may call it.
class LogProgress {
 public:
  // For the start of a log that will not be read. Its records are all from before `reach`.
  void skip(uint32_t epoch, const std::string& log, uint64_t length, Instant reach);
  // Takes each log's frames in order. `end` is the frame's in the log, and `until` is its segment's, if it has one.
  void add(uint32_t epoch, const std::string& log, uint64_t end, std::optional<Instant> until);
  void pass(Instant checkpoint);

  [[nodiscard]] uint64_t read_until(const std::string& log) const;
  // As in a LedgerBookmark. Nothing if a later checkpoint has passed them, and was then given up.
  std::optional<LogOffsets> unread_from(const CheckpointId& checkpoint);

 private:
  struct Log {
    uint32_t epoch = 0;
    uint64_t passed = 0;
    uint64_t read = 0;
    std::deque<std::pair<uint64_t, Instant>> segments;  // Those after `passed`: the end and `until` of each.
  };

  mutable std::mutex mutex_;
  std::map<std::string, Log> logs_;
  Instant passed_until_;
};

}  // namespace simclock::cluster
