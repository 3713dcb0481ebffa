#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "guest/machine/pricing/guest_sampling.h"

namespace simclock::machine {

// Charges for tight loops that cost several times as much as the rest of a thread's work. Their spells can be far too
// short and few for samples to meet, so the thread is stopped much more often, merely to see where it is. Each such
// *spot check* that finds it in a dear loop stands for all the work since the check before.
//
// A loop is named by a place in it. `usual` is always the factor of the thread's other work.
class DearLoops {
 public:
  // In corrected work, on average.
  static constexpr Work kBetweenChecks = 320'000;

  struct Timing {
    uint64_t place = 0;
    int64_t factor = 0;     // 0 if the thread did not stay in a tight loop there.
    bool is_short = false;  // It then counts only with another.
    bool is_provisional = false;
    bool is_in_doubt = false;  // Another should follow at once.
  };

  explicit DearLoops(ProgramSampling& program) : program_(program) {}

  [[nodiscard]] bool is_dear(uint64_t place, int64_t usual) const {
    return (loops_filter_ & bit_of(place)) != 0 && excess_at(place, usual) > 0;
  }

  // The thread is at `place`, after work of that price since the last check. Returns the price until the next.
  // Unless a timing may follow, the loop is charged by what is known of it.
  Work check(uint64_t place, Work priced, int64_t usual, bool may_time);
  // All the corrected work up to the last check.
  [[nodiscard]] Work now() const { return now_; }
  // To be added to the usual factor until the next check.
  [[nodiscard]] int64_t surcharge() const { return spell_.surcharge + instalment_; }

  // Whether the code at the place of the last check should now be timed.
  [[nodiscard]] bool wants_timing(uint64_t place) const;
  // The next check there need not wait for the place's turn.
  void order_timing(uint64_t place, Work payment);
  void note_timing(const Timing& timing, int64_t usual);
  // `is_of_mixture` if the thread's other work is one.
  void pay_for(const Timing& timing, Work cost, bool is_of_mixture);

 private:
  struct Loop {
    [[nodiscard]] int64_t factor() const { return earlier != 0 ? (earlier + latest) / 2 : 0; }

    uint64_t place = 0;
    int64_t earlier = 0;
    int64_t latest = 0;
    Work last_met = 0;
    Work last_spell = 0;      // In `all_priced_`.
    int32_t brief_stays = 0;  // Timings in a row that it did not last through.
  };
  // Any place that a check has found.
  struct Place {
    uint32_t address = 0;
    uint8_t checks = 0;
    uint8_t timings = 0;  // Since one last told something new.
    bool is_in_loop = false;
    bool is_paid_for : 1 = false;  // Its next timing.
    bool has_lasted : 1 = false;   // A second look found the thread still there.
    Work due = 0;
  };

  // The thread's stay in one dear loop. Debts are corrected work, times kNoCorrection.
  struct Spell {
    uint64_t place = 0;
    Work since_last = 0;  // The price of the work since the loop's last spell began, or 0 if this is its first.
    Work debt = 0;
    int64_t surcharge = 0;
  };

  static uint64_t bit_of(uint64_t place) { return uint64_t{1} << place % 61; }
  // An index into `loops_`, or its size.
  [[nodiscard]] size_t loop_at(uint64_t place) const;
  [[nodiscard]] int64_t excess_at(uint64_t place, int64_t usual) const;
  [[nodiscard]] size_t index_of(uint64_t place) const;
  void note_work(Work priced, int64_t usual);
  void meet(uint64_t place);
  void count(uint64_t place, int64_t excess, int64_t usual);
  void pay_for_closer_check();
  void end_spell();

  ProgramSampling& program_;
  Work now_ = 0;
  uint64_t loops_filter_ = 0;  // A bit for each place in `loops_`, which spares most searches.
  uint64_t suspect_ = 0;       // The place that the next check is a second look at.
  bool has_timed_ = false;     // Since the last check.

  // Every Work from here on is a price, but for the debt.
  Work all_priced_ = 0;
  uint64_t counts_ = 0;
  int64_t recent_factor_ = kNoCorrection;
  Work since_count_ = 0;
  Work between_counts_ = 0;
  uint64_t counted_place_ = 0;
  Work uncharged_ = 0;  // What the last count stands for, until its place is known to be dear.

  Spell spell_;
  Work spread_debt_ = 0;
  Work term_ = 0;  // It is to be paid within this.
  int64_t instalment_ = 0;

  std::array<Loop, 16> loops_{};
  std::array<Place, 128> places_{};
};

}  // namespace simclock::machine
