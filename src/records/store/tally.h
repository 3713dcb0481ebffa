#pragma once

#include <cstdint>
#include <vector>

#include "base/fields.h"
#include "records/format/segment_directory.h"
#include "records/store/totals.h"

namespace simclock::records {

// Adds blocks up, in any order, into a run's digest and totals.
class Tally {
 public:
  explicit Tally(size_t guests) : guest_digests_(guests), kept_by_guest_(guests) {}

  // `limit` is RecordsManifest::limit(), which may only grow from call to call.
  void add(GuestId guest, int64_t interval, const Block& block, Instant limit);
  void merge(const Tally& other);
  void land_before(Instant limit);

  // `has_ended` is RecordsManifest::has_ended().
  [[nodiscard]] Totals totals(bool has_ended) const;
  [[nodiscard]] uint64_t sent() const { return sent_; }
  [[nodiscard]] uint64_t fates() const { return not_dropped_ + dropped_; }

  SIMCLOCK_FIELDS(guest_digests_, kept_by_guest_, sent_, not_dropped_, dropped_, kept_, kept_and_lost_, least_lateness_,
                  most_lateness_, in_flight_)

 private:
  struct InFlight {
    Instant due;
    GuestId guest = 0;
    bool is_in_digest = false;
    bool is_to_be_dropped = false;
    SIMCLOCK_FIELDS(due, guest, is_in_digest, is_to_be_dropped)
  };

  std::vector<uint64_t> guest_digests_;
  std::vector<int64_t> kept_by_guest_;  // Only in records of version 4.
  uint64_t sent_ = 0;
  uint64_t not_dropped_ = 0;
  uint64_t dropped_ = 0;
  int64_t kept_ = 0;  // By paused guests. These two are among the `not_dropped_`.
  uint64_t kept_and_lost_ = 0;
  Duration least_lateness_ = kForever;
  Duration most_lateness_ = -kForever;
  std::vector<InFlight> in_flight_;
};

}  // namespace simclock::records
