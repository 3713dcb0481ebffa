#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/time.h"
#include "guest/machine/pricing/work.h"

namespace simclock::machine {

class InstructionObserver;
class StringModel;
struct GuestSampling;
struct Range;

// Finds how far a thread's real cost lies from its blocks' prices, which know nothing of its data. Now and then it
// times a short run of its instructions on a Pipeline. When that is follows from the thread's own execution.
class Sampler {
 public:
  Sampler();
  ~Sampler();

  // Before each burst, but not between the parts of one, since a grant's end may make those. The thread is at `place`.
  // It `was_interrupted` if its last burst used up its budget, and read no clock. `program` names the one that it runs.
  void begin_burst(GuestSampling& guest, uint64_t program, uint64_t place, bool was_interrupted, Instant now) {
    if (guest_ == nullptr || program != program_) [[unlikely]] {
      begin_program(guest, program);
    }
    // Little of a waiting loop counts towards a check, for the same reason as its pauses do not. Some must, or a check
    // that was nearly due would keep every burst short.
    until_check_ +=
        std::clamp<Work>(std::exchange(beside_pauses_, 0), 0, std::exchange(pauses_, 0) * kRestOfAWait) * 7 / 8;
    // A stop that was made only for a spot check must not make a short loop seem long.
    const bool is_for_check =
        was_interrupted && (is_timing_loop_ || (until_check_ <= 0 && until_stop_ > leeway_ && observer_ == nullptr));
    if (is_timing_loop_) [[unlikely]] {
      finish_timing_loop(was_interrupted);
    } else if (observer_ != nullptr && !was_interrupted) [[unlikely]] {
      end_loops_in_sample();
    }
    if (!was_interrupted) {
      note_call();
    }
    if (!is_for_check) {
      note_stop(place, was_interrupted, now);
    }
    if (until_check_ <= 0) [[unlikely]] {
      check(place);
    }
  }
  // Null unless a sample is being taken.
  [[nodiscard]] InstructionObserver* observer() const { return observer_; }

  // It changes only in `begin_burst`.
  [[nodiscard]] int32_t factor() const { return factor_; }
  // Within a burst: the time that the lines of a long string take to come. It is corrected work.
  Work price_of_streaming(Range source, Range destination);
  // For all work that is run.
  void note_work(Work priced, uint32_t pauses = 0) {
    const Work scaled = priced * factor_ + remainder_;
    remainder_ = static_cast<int32_t>(scaled % kNoCorrection);
    until_next_ -= scaled / kNoCorrection;
    until_stop_ -= scaled / kNoCorrection;
    stretch_ += scaled / kNoCorrection;
    // Or what it owes for a dear loop under a lock would be paid while it waited for the lock, and hold up no other.
    const Work beside_pauses = priced - pauses * (kPriceOfAPause * kNoCorrection / factor_);
    until_check_ -= beside_pauses;
    beside_pauses_ += beside_pauses;
    pauses_ += pauses;
    among_calls_ += priced;
  }
  // The price of what would come to that much. A burst ends soon after its sample, whose finding then counts.
  // It also ends where the next is due, or samples would all be of the code that follows calls.
  [[nodiscard]] Work price_within(Work corrected) const {
    if (observer_ != nullptr) {
      return std::min({corrected * kNoCorrection / factor_, kPriceOfASample, until_check_});
    }
    return std::min(std::min({corrected, until_next_, until_stop_}) * kNoCorrection / factor_, until_check_);
  }

 private:
  struct Samples;
  enum class Change : uint8_t { kNone, kInLoop, kSettled, kLeftLoop };

  // A tight loop can cost a hundred times its price, so it is sampled as soon as it shows, and so is what follows it.
  // It shows in where the thread stops, which it does about every 10 us.
  static constexpr Work kBetweenStops = 320'000;
  static constexpr uint32_t kStopsOfATightLoop = 4;
  static constexpr uint32_t kStopsOfALongLoop = 8;
  // A loop that lasts so long is no part of a mixture.
  static constexpr uint32_t kStopsToSettle = 16;
  static constexpr Work kPriceOfASample = 8192;
  // Computing that goes on for this long with no call is likely to be of one kind, and not of the kind before it.
  static constexpr Work kLongStretch = 1'000'000;

  // Calls with so little between them that a sample takes in several rounds, and so is not tilted to the code after
  // one. Such work could go on for a million rounds before it had earned a sample, so each call counts as about 1 us of
  // it.
  static constexpr uint32_t kCallsInARun = 512;
  static constexpr Work kMostBetweenCloseCalls = kPriceOfASample / 8;
  static constexpr Work kWorthOfACloseCall = 32'000;

  // The most that a loop which waits is taken to do beside each `pause`.
  static constexpr Work kRestOfAWait = 16 * kWorkPerCycle;

  // Until there are samples.
  static constexpr Work kNoCheck = INT64_MAX;

  void note_call() {
    if (++calls_ % kCallsInARun == 0 && std::exchange(among_calls_, 0) < kCallsInARun * kMostBetweenCloseCalls &&
        observer_ == nullptr) [[unlikely]] {
      until_next_ -= kCallsInARun * kWorthOfACloseCall;
    }
  }
  void note_stop(uint64_t place, bool was_interrupted, Instant now) {
    const auto stop = static_cast<uint32_t>(was_interrupted ? place : 0);
    const bool stays = std::exchange(last_place_, stop) == stop && stop != 0;
    const bool leaves_loop = !stays && stops_in_place_ >= kStopsOfALongLoop;
    stops_in_place_ = stays ? stops_in_place_ + 1 : 0;
    const Change change = leaves_loop                             ? Change::kLeftLoop
                          : stops_in_place_ == kStopsOfATightLoop ? Change::kInLoop
                          : stops_in_place_ == kStopsToSettle     ? Change::kSettled
                                                                  : Change::kNone;
    const bool suspects_loop = stops_in_place_ > 0 && stops_in_place_ < kStopsOfATightLoop;
    // Spot checks come from a half to one and a half gaps apart, so most can serve as these stops too.
    leeway_ = suspects_loop ? 0 : between_checks_;
    until_stop_ = suspects_loop ? kBetweenStops / 8 : std::max<Work>(kBetweenStops, 3 * leeway_ / 2);
    stretch_ = was_interrupted ? stretch_ : 0;
    if (is_on_trial_ && !was_interrupted) [[unlikely]] {
      undo_drop();
    }
    const bool was_long = std::exchange(is_in_long_stretch_, stretch_ >= kLongStretch);
    if (until_next_ <= 0 || change != Change::kNone || (is_in_long_stretch_ && !was_long)) [[unlikely]] {
      attend(place, now, change);
    }
  }
  Sampler& operator=(Sampler&& other) noexcept;
  void hand_in_work();
  void begin_program(GuestSampling& guest, uint64_t program);
  void undo_drop();
  void end_loops_in_sample();
  void attend(uint64_t place, Instant now, Change change);
  [[nodiscard]] bool may_time() const;
  void check(uint64_t place);
  void charge_for_loop_at(uint64_t place);
  void finish_timing_loop(bool may_go_on);

  int32_t factor_ = kNoCorrection;
  int32_t remainder_ = 0;
  uint32_t last_place_ = 0;
  uint32_t stops_in_place_ = 0;
  uint32_t calls_ = 0;
  bool is_in_long_stretch_ = false;
  bool is_on_trial_ = false;
  bool is_timing_loop_ = false;  // That is all that the observer is for.
  uint32_t pauses_ = 0;          // These two are of all the parts of the last burst.
  int32_t between_checks_ = 0;   // Usually.
  int32_t leeway_ = 0;           // A check that comes so much before the next stop is due takes its place.
  Work beside_pauses_ = 0;
  Work stretch_ = 0;
  Work among_calls_ = 0;  // The price of the work in this run of calls.
  Work until_stop_ = kBetweenStops;
  Work until_check_ = kNoCheck;  // A price, and not corrected.
  Work until_next_;
  InstructionObserver* observer_ = nullptr;
  uint64_t program_ = 0;
  GuestSampling* guest_ = nullptr;
  std::unique_ptr<Samples> samples_;
  std::unique_ptr<StringModel> strings_;
};

}  // namespace simclock::machine
