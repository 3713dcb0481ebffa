#include "cluster/results/wall_time.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace simclock::cluster {

void WallTimeUse::add(const WallTimeUse& other, double scale) {
  for (const auto& [cause, seconds] : other.by_cause) {
    by_cause[cause] += seconds * scale;
  }
  for (const auto& [guest, seconds] : other.by_guest) {
    by_guest[guest] += seconds * scale;
  }
}

double WallTimeUse::total() const {
  double sum = 0;
  for (const auto& [cause, seconds] : by_cause) {
    sum += seconds;
  }
  return sum;
}

WallTimeUse WallTimeUse::abridged(size_t most_guests) const {
  const auto abridge = [](const Seconds& all, size_t most) {
    Seconds kept;
    for (const auto& [name, seconds] : largest_of(all, most)) {
      kept[name] = std::round(seconds * 1e6) / 1e6;
    }
    return kept;
  };
  return {abridge(by_cause, by_cause.size()), abridge(by_guest, most_guests)};
}

HostTime HostTime::abridged() const {
  const auto rounded = [](double seconds) { return std::round(seconds * 1e3) / 1e3; };
  HostTime kept = *this;
  std::ranges::transform(busy, kept.busy.begin(), rounded);
  for (WallTimeUse::Seconds* parts : {&kept.workers, &kept.cores}) {
    std::ranges::for_each(*parts, [&](auto& part) { part.second = rounded(part.second); });
    std::erase_if(*parts, [](const auto& part) { return part.second == 0; });
  }
  return kept;
}

std::string cause_name(Task task) {
  static constexpr std::array kNames{
      "starting", "programs", "kernel",      "translating", "pricing",      "switching",   "host_files",  "vms",
      "network",  "records",  "checkpoints", "finishing",   "keeping_step", "other_hosts", "coordinator", "recovering"};
  static_assert(kNames.size() == static_cast<size_t>(Task::kRecovering) + 1);
  return kNames.at(static_cast<size_t>(task));
}

std::vector<std::pair<std::string, double>> largest_of(const WallTimeUse::Seconds& seconds, size_t most) {
  std::vector<std::pair<std::string, double>> sorted(seconds.begin(), seconds.end());
  std::ranges::stable_sort(sorted, std::greater{}, [](const auto& each) { return each.second; });
  sorted.resize(std::min(most, sorted.size()));
  return sorted;
}

}  // namespace simclock::cluster
