#include "scenario/reporters.h"

namespace simclock::scenario {
namespace {

bool is_program(const Process& process) {
  return process.role == Process::Role::kRun || process.role == Process::Role::kExec;
}

bool runs_only_any(const Guest& guest) {
  return std::ranges::all_of(guest.processes, [](const Process& each) {
    return each.role != Process::Role::kRun || each.expect.kind == Expectation::Kind::kAny;
  });
}

bool reports(const Process& process, const Guest& guest, bool is_named) {
  if (!is_program(process)) {
    return false;
  }
  if (!process.done.empty()) {
    return true;
  }
  if (process.expect.kind == Expectation::Kind::kAny) {
    return is_named && process.role == Process::Role::kRun && runs_only_any(guest);
  }
  return process.expect.kind != Expectation::Kind::kRunning;
}

// Empty for all guests.
const std::vector<GuestId>& guests_read_by(const Check& check, const std::vector<Metric>& metrics) {
  if (check.kind == Check::Kind::kMetric) {
    return std::ranges::find(metrics, check.metric, &Metric::name)->from;
  }
  return check.kind == Check::Kind::kAssertions ? check.guests : check.from;
}

std::vector<bool> marks_of(const std::vector<GuestId>& named, size_t guests) {
  std::vector<bool> marks(guests, named.empty());
  for (const GuestId guest : named) {
    marks[guest] = true;
  }
  return marks;
}

}  // namespace

Cast cast_of(const Check& check, const std::vector<Metric>& metrics, const std::vector<Guest>& guests) {
  const std::vector<GuestId>& named = check.from.empty() ? guests_read_by(check, metrics) : check.from;
  const std::vector<bool> is_rested_on = marks_of(named, guests.size());
  Cast cast;
  for (GuestId id = 0; id < guests.size(); ++id) {
    for (uint32_t place = 0; place < guests[id].processes.size(); ++place) {
      const Process& process = guests[id].processes[place];
      if (is_rested_on[id] && reports(process, guests[id], !named.empty())) {
        cast.reporters.push_back({id, place});
      }
      if (is_program(process) && process.expect.kind == Expectation::Kind::kRunning) {
        cast.servers.push_back({id, place});
      }
    }
  }
  return cast;
}

}  // namespace simclock::scenario
