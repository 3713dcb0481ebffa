#include "guest/devices/stall_times.h"

#include <algorithm>

namespace simclock::devices {

StallTimes::StallTimes(const scenario::DiskStalls& settings, Instant from, Random random)
    : settings_(settings), random_(random) {
  if (settings.longest > 0ns) {
    begins_ = from + draw(0ns, draw(settings.least_period, settings.most_period));
    ends_ = begins_ + draw(settings.shortest, settings.longest);
  }
}

Duration StallTimes::draw(Duration least, Duration most) {
  return least + Duration{static_cast<int64_t>(random_.below((most - least).count() + 1))};
}

void StallTimes::draw_next() {
  begins_ += draw(settings_.least_period, settings_.most_period);
  ends_ = begins_ + draw(settings_.shortest, settings_.longest);
}

Instant StallTimes::end_of(Instant begins, Duration work) const {
  StallTimes next = *this;
  for (next.pass(begins); begins + work >= next.begins_; next.draw_next()) {
    work -= std::max(next.begins_ - begins, 0ns);
    begins = next.ends_;
  }
  return begins + work;
}

Duration StallTimes::work_between(Instant from, Instant until) const {
  Duration work = std::max(until - from, 0ns);
  StallTimes next = *this;
  for (next.pass(from); from < until && next.begins_ < until; next.draw_next()) {
    work -= std::min(next.ends_, until) - std::max(next.begins_, from);
  }
  return work;
}

}  // namespace simclock::devices
