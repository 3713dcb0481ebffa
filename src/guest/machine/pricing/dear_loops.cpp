#include "guest/machine/pricing/dear_loops.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"

namespace simclock::machine {
namespace {

// Against the usual factor: what makes a loop dear, and the lower bar that keeps it so.
constexpr int64_t kRatioOfADearLoop = 2;
constexpr int64_t kHalvesToStayDear = 3;
constexpr int64_t kLargestInstalment = 1 << 28;
constexpr int64_t kCountsInTheRecentFactor = 256;
// After a loop that is new, others may be too.
constexpr int64_t kMoreChecksAfterNews = 32;
// Until counts tell better, a dear loop is taken to be one part in so many of the work.
constexpr int64_t kLikelyShareOfANewLoop = 8;

// Such a loop could hide long between two checks, so its program has as many as it wants.
constexpr int64_t kFactorOfAVeryDearLoop = int64_t{16} * kNoCorrection;
// Any other has about 1,600 closer ones at first, and then a quarter more than the usual number at most.
constexpr Work kCostOfACloserCheck = 4 * DearLoops::kBetweenChecks;
constexpr Work kMostSpentOnCloserChecks = 64 * kWorkOfAMillisecond;

// About 1 us. Few loops of ordinary code last so long.
constexpr Work kBeforeASecondLook = DearLoops::kBetweenChecks / 10;
// To a thread that has worked less, even its program's commonest loops are new.
constexpr Work kYouth = 8 * kWorkOfAMillisecond;

constexpr Work kMostSpent = 48 * kWorkOfAMillisecond;
// In a large program nearly every timing finds no dear loop, so those count for more than they cost, and are earned
// slowly.
constexpr Work kWeightOfFindingNothing = 4;
// The wait until a place is timed again doubles, up to about 1 ms in a tight loop and 16 ms elsewhere.
constexpr Work kFirstWait = DearLoops::kBetweenChecks / 4;
constexpr uint8_t kDoublingsAfterAFullTiming = 5;
constexpr uint8_t kMostDoublingsInALoop = 9;
constexpr uint8_t kMostDoublings = 13;
// The first may have met only the ends of spells.
constexpr uint8_t kTimingsWithNoWait = 3;
constexpr int32_t kBriefStaysByChance = 3;

Work price_of_gap_at(int64_t factor) { return std::max<Work>(DearLoops::kBetweenChecks * kNoCorrection / factor, 2); }

}  // namespace

size_t DearLoops::loop_at(uint64_t place) const {
  return (loops_filter_ & bit_of(place)) != 0 ? std::ranges::find(loops_, place, &Loop::place) - loops_.begin()
                                              : loops_.size();
}

int64_t DearLoops::excess_at(uint64_t place, int64_t usual) const {
  const size_t loop = loop_at(place);
  const int64_t factor = loop < loops_.size() ? loops_[loop].factor() : 0;
  return 2 * factor > kHalvesToStayDear * usual ? factor - usual : 0;
}

size_t DearLoops::index_of(uint64_t place) const { return mix64(place) % places_.size(); }

Work DearLoops::check(uint64_t place, Work priced, int64_t usual, bool may_time) {
  note_work(priced, usual);
  Place& known = places_[index_of(place)];
  if (const uint64_t suspect = std::exchange(suspect_, 0); suspect == 0 || suspect == place) {
    meet(place);
    known.has_lasted |= suspect == place;
  }
  const int64_t excess = excess_at(place, usual);
  if (spell_.place != (excess > 0 ? place : 0)) {
    end_spell();
    if (excess > 0) {
      const Work last = std::exchange(loops_[loop_at(place)].last_spell, all_priced_);
      spell_ = {.place = place, .since_last = last != 0 ? all_priced_ - last : 0};
    }
  }
  if (since_count_ >= between_counts_) {
    count(place, excess, usual);
    // Few places are timed when first met, and a calm program's next check is too far off to meet the same spell.
    if (known.checks == 1 && program_.ease() > 1 && now_ > kYouth && !wants_timing(place)) {
      suspect_ = place;
      pay_for_closer_check();
    }
  }
  // What is known of a loop may be from other data, so a timing that is due comes first.
  const bool has_timed = std::exchange(has_timed_, false);
  if (excess > 0 && place == counted_place_ && (has_timed || !may_time || !wants_timing(place))) {
    spell_.debt += std::exchange(uncharged_, 0) * excess;
  }
  // A spell is followed closely, so that it pays for itself. On average half of it was over when it was met.
  const Work until_count = between_counts_ - since_count_;
  const Work usual_step = suspect_ != 0 ? kBeforeASecondLook : until_count;
  const Work step = std::min(excess > 0 ? 3 * price_of_gap_at(usual + excess) / 2 : usual_step, until_count);
  spell_.surcharge = std::clamp(spell_.debt / step, int64_t{0}, 2 * excess);
  instalment_ = std::clamp(spread_debt_ / std::max(term_, step), int64_t{0}, kLargestInstalment);
  return step;
}

void DearLoops::note_work(Work priced, int64_t usual) {
  const Work passed = priced * (usual + surcharge()) / kNoCorrection;
  now_ += passed;
  program_.calm += passed;
  program_.for_loops.earn(passed);
  program_.for_other_places.earn(passed / kWeightOfFindingNothing);
  program_.for_closer_checks.earn(passed);
  all_priced_ += priced;
  since_count_ += priced;
  spell_.debt -= priced * spell_.surcharge;
  spread_debt_ -= priced * instalment_;
  term_ = std::max<Work>(term_ - priced, 0);
}

// Only checks that were planned without knowing where the thread would be may stand for work.
void DearLoops::count(uint64_t place, int64_t excess, int64_t usual) {
  const bool goes_on = std::exchange(counted_place_, place) == place && excess > 0;
  uncharged_ = (goes_on ? uncharged_ : 0) + std::exchange(since_count_, 0);
  // The more of the time dear loops take, the less is priced between counts. Even gaps could always miss one.
  recent_factor_ += (usual + excess - recent_factor_) / kCountsInTheRecentFactor;
  if (usual + excess > kFactorOfAVeryDearLoop) {
    program_.calm = 0;
  } else if (recent_factor_ > 2 * usual) {
    pay_for_closer_check();
  }
  const Work usual_gap = price_of_gap_at(std::max(recent_factor_, usual)) * program_.ease();
  between_counts_ = usual_gap / 2 + static_cast<Work>(mix64(++counts_) % usual_gap);
}

void DearLoops::pay_for_closer_check() {
  if (program_.for_closer_checks.spent() < 2 * kMostSpentOnCloserChecks) {
    program_.for_closer_checks.spend(kCostOfACloserCheck * program_.ease());
  }
}

// What a spell has left unpaid stands for others that no check met, so it is spread over as much work as lay between
// this one and the last. A loop's first stands for no others.
void DearLoops::end_spell() {
  const Spell spell = std::exchange(spell_, {});
  if (spell.debt <= 0) {
    spread_debt_ += spell.debt;
  } else if (spell.since_last != 0) {
    const __int128 earlier = std::max<Work>(spread_debt_, 0);
    term_ = static_cast<Work>((earlier * term_ + __int128{spell.debt} * spell.since_last) / (earlier + spell.debt));
    spread_debt_ += spell.debt;
  }
}

void DearLoops::meet(uint64_t place) {
  Place& known = places_[index_of(place)];
  if (known.address != static_cast<uint32_t>(place)) {
    known = {.address = static_cast<uint32_t>(place)};
  }
  known.checks += known.checks < UINT8_MAX ? 1 : 0;
  if (const size_t loop = loop_at(place); loop < loops_.size()) {
    loops_[loop].last_met = now_;
  }
}

// A large program has more places than could be timed. Those that matter are met again.
bool DearLoops::wants_timing(uint64_t place) const {
  const Place& known = places_[index_of(place)];
  if (known.address != static_cast<uint32_t>(place)) {
    return false;
  }
  const Work may_spend = known.checks == 1                    ? kMostSpent / 4
                         : known.timings < kTimingsWithNoWait ? kMostSpent
                         : loop_at(place) < loops_.size()     ? kMostSpent * 3 / 4
                                                              : kMostSpent / 2;
  const Ration& ration = known.is_in_loop || known.has_lasted ? program_.for_loops : program_.for_other_places;
  return known.is_paid_for ||
         (now_ >= known.due && ration.spent() < may_spend && program_.for_loops.spent() < kMostSpent);
}

void DearLoops::order_timing(uint64_t place, Work payment) {
  program_.for_loops.earn(payment);
  places_[index_of(place)].is_paid_for = true;
}

void DearLoops::pay_for(const Timing& timing, Work cost, bool is_of_mixture) {
  if (timing.factor != 0) {
    const bool finds_nothing = is_of_mixture && !timing.is_provisional && loop_at(timing.place) == loops_.size();
    // One that outlasts its timing may be a stream, whose price takes many to learn.
    program_.for_loops.spend((finds_nothing ? kWeightOfFindingNothing : 1) * (timing.is_short ? program_.ease() : 1) *
                             cost);
  } else {
    program_.for_other_places.spend(kWeightOfFindingNothing * cost);
  }
}

void DearLoops::note_timing(const Timing& timing, int64_t usual) {
  auto [place, factor, is_short, is_provisional, is_in_doubt] = timing;
  meet(place);
  Place& known = places_[index_of(place)];
  known.is_paid_for = known.has_lasted = false;
  const bool is_in_loop = factor != 0;
  if (is_in_loop && !std::exchange(known.is_in_loop, true) &&
      program_.for_closer_checks.spent() < kMostSpentOnCloserChecks) {
    recent_factor_ = std::max(recent_factor_, kMoreChecksAfterNews * usual);
  }
  has_timed_ = true;
  uncharged_ = is_in_loop ? uncharged_ : 0;
  factor = is_in_loop ? factor : usual;
  auto* loop = loops_.begin() + loop_at(place);
  bool is_news = false;
  if (loop != loops_.end()) {
    loop->brief_stays = is_in_loop ? 0 : loop->brief_stays + 1;
    if (!is_in_loop && loop->brief_stays <= kBriefStaysByChance) {
      return;
    }
    is_news = std::max(factor, loop->latest) > 2 * std::min(factor, loop->latest);
    loop->earlier = loop->earlier != 0 ? loop->latest : factor;
    loop->latest = factor;
  } else if (factor > kRatioOfADearLoop * usual) {
    is_news = true;
    recent_factor_ = std::max(recent_factor_, factor / kLikelyShareOfANewLoop);
    loop = std::ranges::min_element(loops_, {}, &Loop::last_met);
    *loop = {.place = place, .earlier = is_short ? 0 : factor, .latest = factor, .last_met = now_};
    loops_filter_ = 0;
    for (const Loop& each : loops_) {
      loops_filter_ |= bit_of(each.place);
    }
  }
  const uint8_t most = is_provisional     ? kDoublingsAfterAFullTiming
                       : known.is_in_loop ? kMostDoublingsInALoop
                                          : kMostDoublings;
  known.timings = is_news || (is_in_doubt && is_in_loop)
                      ? 0
                      : std::clamp<uint8_t>(known.timings + 1, is_short ? 0 : kDoublingsAfterAFullTiming, most);
  const Work wait = known.timings < kTimingsWithNoWait ? 0 : kFirstWait << known.timings;
  known.due = now_ + wait * (known.timings < kMostDoublingsInALoop ? 1 : program_.ease());
}

}  // namespace simclock::machine
