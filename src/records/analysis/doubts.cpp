#include "records/analysis/doubts.h"

#include <algorithm>

namespace simclock::records {
namespace {

using Hop = Journey::Hop;

// In the replay or in the trace, whichever is later.
Instant end_of(const Journey& journey) {
  const Instant replayed = journey.hops.empty()                    ? journey.packet.sent
                           : journey.hops.back().arrived == kNever ? journey.hops.back().joined
                                                                   : journey.hops.back().arrived;
  return journey.packet.arrival == kNever ? replayed : std::max(replayed, journey.packet.arrival);
}

// Whether its time of arrival proves when it left each link from that place on. A wait hides how late a packet came.
bool arrival_proves_hops_from(const Journey& journey, size_t place) {
  return journey.packet.arrival != kNever && journey.hops.size() > place &&
         std::all_of(journey.hops.begin() + place + 1, journey.hops.end(),
                     [](const Hop& hop) { return hop.queued == 0ns; });
}

void withhold(Journey& journey) {
  journey.hops.clear();
  journey.matches_trace = false;
}

}  // namespace

void Doubts::add(const Journey& journey) {
  if (!burst_.empty() &&
      (burst_.front().packet.sent != journey.packet.sent || burst_.front().packet.source != journey.packet.source)) {
    judge_burst();
    pass_on_before(journey.packet.sent);
  }
  burst_.push_back(journey);
}

void Doubts::finish() {
  judge_burst();
  pass_on_before(Instant::max());
}

// The packets keep their order for as long as they all take the same links.
void Doubts::judge_burst() {
  size_t shared = SIZE_MAX;
  for (const Journey& journey : burst_) {
    const auto parting = std::ranges::mismatch(journey.hops, burst_.front().hops, {}, &Hop::port, &Hop::port).in1;
    shared = std::min<size_t>(shared, parting - journey.hops.begin());
  }
  const bool all_match = std::ranges::all_of(burst_, &Journey::matches_trace);
  for (Journey& journey : burst_) {
    if (!journey.matches_trace ||
        (journey.turn_is_guessed && !arrival_proves_hops_from(journey, all_match ? shared - 1 : 0))) {
      doubt(journey);
    }
    under_way_.push_back(std::move(journey));
  }
  burst_.clear();
}

void Doubts::doubt(Journey& journey) {
  const Instant end = end_of(journey);
  for (const Hop& hop : journey.hops) {
    doubted_until_[hop.port] = std::max(doubted_until_[hop.port], end);
  }
  // It may have gone on by links that the replay never came to.
  if (!journey.matches_trace && !ports_.is_downlink(journey.hops.back().port)) {
    all_doubted_until_ = std::max(all_doubted_until_, end);
  }
  withhold(journey);
}

void Doubts::pass_on_before(Instant sent) {
  const auto may_have_met_one = [&](const Hop& hop) {
    const auto doubted = doubted_until_.find(hop.port);
    return hop.joined <= all_doubted_until_ || (doubted != doubted_until_.end() && hop.joined <= doubted->second);
  };
  for (; !under_way_.empty() && end_of(under_way_.front()) < sent; under_way_.pop_front()) {
    Journey& journey = under_way_.front();
    // Its own uplink is the same for it in any order of other bursts.
    if (!journey.hops.empty() && !arrival_proves_hops_from(journey, 0) &&
        std::any_of(journey.hops.begin() + 1, journey.hops.end(), may_have_met_one)) {
      withhold(journey);
    }
    take_(journey);
  }
}

}  // namespace simclock::records
