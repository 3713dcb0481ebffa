#include "guest/machine/pricing/correction.h"

#include <algorithm>
#include <utility>

namespace simclock::machine {
namespace {

constexpr int32_t kSamplesInTheAverage = 32;
constexpr int64_t kPartsOfAllButEqual = 64;
constexpr int32_t kMostInARow = 4;
constexpr int32_t kMostBetweenSpikes = 128;
constexpr int32_t kLeastPatienceForASpike = 32;

bool are_far_apart(int64_t one, int64_t other) { return std::max(one, other) > 3 * std::min(one, other); }

}  // namespace

void Correction::inherit(int64_t factor) {
  level_ = factor_ = last_regular_ = factor;
  count_ = kSamplesOfANewLevel;
}

void Correction::forget_mixture() {
  forget_spikes();
  mixture_ = {};
}

Correction::Doubt Correction::add(const Sample& sample) {
  const int64_t sampled = sample.factor;
  const int64_t before = latest_.back();
  in_a_row_ = sample.follows_at_once ? in_a_row_ + 1 : 1;
  regular_before_row_ = sample.follows_at_once ? regular_before_row_ : last_regular_;
  if (sample.is_regular && agree(sampled, before, kPartsOfAllButEqual) &&
      (agree(sampled, factor_, kPartsOfAllButEqual) || agree(sampled, last_regular_, kPartsOfAllButEqual))) {
    mixture_.note_steady();
  }
  const bool is_more_of_the_same = mixture_.holds(sampled);
  if (sample.is_regular) {
    mixture_.add_regular(sampled, sample.stands_for);
    last_regular_ = sampled;
    before_drop_ = 0;
  }
  if (sample.is_regular || sample.is_of_long_stretch) {
    std::shift_left(latest_.begin(), latest_.end(), 1);
    latest_.back() = sampled;
  }
  if (!is_more_of_the_same) {
    return follow(sample, before);
  }
  surprise_ = 0;
  level_ = factor_ = mixture_.mean();
  count_ = std::min(count_ + (sample.is_regular ? 1 : 0), kSamplesInTheAverage);
  return Doubt::kNone;
}

Correction::Doubt Correction::follow(const Sample& sample, int64_t before) {
  const int64_t sampled = sample.factor;
  // Two samples in a row that agree with each other and not with the past mean that the past no longer counts.
  const int64_t surprise = std::exchange(surprise_, 0);
  const bool confirms =
      surprise != 0 && (sample.follows_at_once || sample.is_regular) && !are_far_apart(sampled, surprise);
  if (!confirms || !begin_afresh((sampled + surprise) / 2, 1)) {
    surprise_ = !confirms && are_far_apart(sampled, factor_) ? sampled : 0;
    if (const int64_t level = agreed_level(sample); level != 0 && begin_afresh(level, kSamplesOfANewLevel)) {
      surprise_ = 0;
    } else if (sample.is_regular) {
      note_regular(sampled);
    }
  }
  if (surprise_ != 0) {
    return Doubt::kGrave;
  }
  const bool may_agree = in_a_row_ < kSamplesOfANewLevel || (in_a_row_ < kMostInARow && agree(sampled, before, 8));
  const bool is_off = sample.is_of_long_stretch && !agree(sampled, factor_, 16);
  if (is_off && !may_agree) {
    mixture_.note_disagreement();
  }
  return is_off && may_agree ? Doubt::kSlight : Doubt::kNone;
}

void Correction::undo_drop() { level_ = factor_ = std::exchange(before_drop_, 0); }

// A smaller change shows as several samples that lie close together, and all to one side. 0 if there is none.
int64_t Correction::agreed_level(const Sample& sample) const {
  const auto [least, most] = std::ranges::minmax(latest_);
  const int64_t nearest = std::clamp(factor_, least, most);
  const bool has_moved = sample.is_regular && agree(least, most, 4) && !agree(nearest, factor_, 4);
  const bool is_steady = sample.is_of_long_stretch && agree(least, most, 8) && nearest != factor_;
  return has_moved || is_steady ? (least + most) / 2 : 0;
}

// Misses that come in short spells are in few samples. While those keep coming, the samples between are no news.
bool Correction::begin_afresh(int64_t level, int32_t count) {
  const bool is_same_level = agree(std::exchange(level_, level), level, 4);
  if (is_same_level && since_spike_ != 0 && since_spike_ < kLeastPatienceForASpike + 3 * between_spikes_) {
    return false;
  }
  if (!is_same_level) {
    forget_spikes();
  }
  if (are_far_apart(level, factor_)) {
    before_drop_ = level < factor_ && are_far_apart(level, regular_before_row_) ? factor_ : 0;
  }
  factor_ = level;
  count_ = count;
  return true;
}

void Correction::note_regular(int64_t sampled) {
  count_ = std::min(count_ + 1, kSamplesInTheAverage);
  factor_ += (sampled - factor_) / (count_ + 1);
  if (sampled > 2 * level_) {
    between_spikes_ = between_spikes_ != 0 ? (3 * between_spikes_ + since_spike_ + 3) / 4 : since_spike_;
    since_spike_ = 1;
  } else if (since_spike_ != 0 && ++since_spike_ > kMostBetweenSpikes) {
    forget_spikes();
  }
}

}  // namespace simclock::machine
