#include "guest/devices/disk_statistics.h"

#include <algorithm>
#include <utility>

namespace simclock::devices {

void DiskStatistics::add(Kind kind, Instant now, Instant answered, uint64_t bytes) {
  std::list<Request>& latest = latest_[kind];
  if (kind == kFlush && !latest.empty() && latest.back().answered == answered) {
    return;  // One flush serves several syncs.
  }
  while (!latest.empty() && latest.front().answered <= now) {
    latest.pop_front();
  }
  latest.push_back({now, answered, bytes});
  Totals& totals = submitted_[kind];
  totals = {totals.requests + 1, totals.bytes + bytes, totals.time + (answered - now)};
  const Instant idle_from = std::max(now, busy_until_);
  busy_until_ = std::max(idle_from, answered);
  busy_ += busy_until_ - idle_from;
}

void DiskStatistics::follow(Instant now, const Retiming& retiming) {
  busy_ = busy(now);
  busy_until_ = now;
  for (const Kind kind : {kRead, kWrite, kFlush}) {
    for (Request& request : latest_[kind]) {
      const Instant before = std::exchange(request.answered, retiming(request.answered));
      submitted_[kind].time += request.answered - before;
      busy_until_ = std::max(busy_until_, request.answered);
    }
  }
  busy_ += busy_until_ - now;
}

DiskStatistics::Totals DiskStatistics::answered(Kind kind, Instant now) const {
  Totals totals = submitted_[kind];
  for (const Request& request : latest_[kind]) {
    if (request.answered > now) {
      totals = {totals.requests - 1, totals.bytes - request.bytes,
                totals.time - (request.answered - request.submitted)};
    }
  }
  return totals;
}

DiskStatistics::Totals DiskStatistics::in_flight(Kind kind, Instant now) const {
  Totals totals;
  for (const Request& request : latest_[kind]) {
    if (request.answered > now) {
      totals = {totals.requests + 1, totals.bytes + request.bytes, totals.time + (now - request.submitted)};
    }
  }
  return totals;
}

void DiskStatistics::lose_power(Instant now) {
  guest::Usage so_far;
  add_to(so_far, now);
  *this = {};
  of_earlier_boots_ = so_far.figures;
}

void DiskStatistics::add_to(guest::Usage& usage, Instant now) const {
  using enum guest::Usage::Figure;
  guest::Usage::Figures figures = of_earlier_boots_;
  for (const auto& [kind, figure] : {std::pair{kRead, kBytesRead}, {kWrite, kBytesWritten}, {kFlush, kFlushes}}) {
    const Totals done = answered(kind, now);
    figures[figure] += static_cast<int64_t>(kind == kFlush ? done.requests : done.bytes);
    figures[kDiskQueue] += (done.time + in_flight(kind, now).time).count();
  }
  figures[kDiskBusy] += busy(now).count();
  usage.add_disk(figures);
  usage.goes_on |= busy_until_ > now;
}

}  // namespace simclock::devices
