#include "cluster/coordinator/gathering/log_progress.h"

namespace simclock::cluster {

void LogProgress::skip(uint32_t epoch, const std::string& log, uint64_t length, Instant reach) {
  const std::scoped_lock lock(mutex_);
  logs_[log] = {epoch, length, length};
  passed_until_ = std::max(passed_until_, reach);
}

void LogProgress::add(uint32_t epoch, const std::string& log, uint64_t end, std::optional<Instant> until) {
  const std::scoped_lock lock(mutex_);
  Log& its = logs_[log];
  its.epoch = epoch;
  if (end > its.read && until) {
    its.segments.emplace_back(end, *until);
  }
  its.read = std::max(its.read, end);
}

// Sightings come before the first segment that they affect, so they are passed together with that.
void LogProgress::pass(Instant checkpoint) {
  const std::scoped_lock lock(mutex_);
  if (checkpoint <= passed_until_) {
    return;
  }
  passed_until_ = checkpoint;
  for (auto& [name, log] : logs_) {
    for (; !log.segments.empty() && log.segments.front().second < checkpoint; log.segments.pop_front()) {
      log.passed = log.segments.front().first;
    }
  }
}

uint64_t LogProgress::read_until(const std::string& log) const {
  const std::scoped_lock lock(mutex_);
  return logs_.contains(log) ? logs_.at(log).read : 0;
}

std::optional<LogOffsets> LogProgress::unread_from(const CheckpointId& checkpoint) {
  pass(checkpoint.at);
  const std::scoped_lock lock(mutex_);
  if (passed_until_ > checkpoint.at) {
    return std::nullopt;
  }
  LogOffsets offsets;
  for (const auto& [name, log] : logs_) {
    if (log.epoch >= checkpoint.epoch.number || !log.segments.empty()) {
      offsets[name] = log.passed;
    }
  }
  return offsets;
}

}  // namespace simclock::cluster
