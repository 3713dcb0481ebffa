#include "guest/kernel/cpu/hidden_load.h"

#include <fmt/format.h>

#include <cmath>
#include <utility>

namespace simclock::kernel {
namespace {

// To one digit, so that guests which did much the same share a warning.
double rough_seconds(Duration span) {
  const double seconds = std::chrono::duration<double>(std::max<Duration>(span, 1ms)).count();
  const double unit = std::pow(10, std::floor(std::log10(seconds)));
  return std::round(seconds / unit) * unit;
}

}  // namespace

void HiddenLoad::add(Instant now, Duration work) {
  extend(of_all_, now, work, kToleratedBacklog);
  if (std::exchange(has_traffic_, false)) {
    extend(in_traffic_, now, work, kToleratedBacklogInTraffic);
  }
}

void HiddenLoad::extend(Rush& rush, Instant now, Duration work, Duration tolerated) {
  rush.last = now;
  if (backlog_of(rush) < 0ns) {
    rush = {now, now};
  }
  rush.work += work;
  if (backlog_of(rush) > std::max(tolerated, backlog_of(worst_))) {
    worst_ = rush;
  }
}

std::optional<std::string> HiddenLoad::warning() const {
  if (worst_.work == 0ns) {
    return std::nullopt;
  }
  return fmt::format(
      "`cpu: free` hid real load: about {:g} s of real CPU time passed in {:g} s on {} {}, so its timings are too "
      "good; "
      "`cpu: modelled` charges for that work",
      rough_seconds(worst_.work), rough_seconds(worst_.last - worst_.began), cores_, cores_ == 1 ? "core" : "cores");
}

}  // namespace simclock::kernel
