#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/packet.h"
#include "base/time.h"
#include "scenario/scenario.h"

namespace simclock::records {

// Where a repeated stretch of a run did not come out as it did before.
struct Divergence {
  GuestId guest = 0;
  Instant from;      // The start of the interval.
  std::string what;  // Such as "stdout" or "received packets".
};

// Remembers the hashes of blocks, so that what a later epoch repeats can be compared with them. No I/O.
class BlockIndex {
 public:
  // For a run in which all repeats exactly.
  BlockIndex() = default;
  // A guest whose CPU time is measured is not compared. Any other still repeats for as long as it receives the same
  // packets and no event may have picked it. From a difference that either explains, the repeat replaces what was
  // remembered. If there is a measured
  // guest, each guest's segments must therefore come in the order in which they were recorded.
  explicit BlockIndex(const scenario::Scenario& scenario);

  // Takes segments in any order, from any epoch and placement, and more than once. Where the segment covers a guest's
  // interval that an earlier one covered, both must have the same blocks. If not, it returns the earliest difference
  // and remembers nothing of this segment. It ignores what the segment has from `until` on. Throws DamagedRecords.
  [[nodiscard]] std::optional<Divergence> add(ByteView segment_file, Instant until = kNever);
  // The same, but it remembers nothing.
  [[nodiscard]] std::optional<Divergence> compare(ByteView segment_file, Instant until = kNever) const;

  // Nothing before `checkpoint` will be repeated again. Calling this keeps memory flat.
  void forget_before(Instant checkpoint);

 private:
  using Hashes = std::array<uint64_t, 4>;  // By Stream; 0 where there is no block.
  using Blocks = std::map<int64_t, Hashes>;

  struct History {
    std::map<int64_t, int64_t> covered;  // Disjoint ranges of intervals: first, and one past the last.
    Blocks blocks;

    void cover(int64_t first, int64_t end);
    void forget_from(int64_t interval);
    [[nodiscard]] std::optional<Divergence> compare(GuestId guest, const Blocks& repeated, int64_t first,
                                                    int64_t end) const;
  };

  // What a segment has of the intervals from `first` to before `end`.
  struct Contents {
    int64_t first = 0;
    int64_t end = 0;
    std::map<GuestId, Blocks> guests;
  };

  [[nodiscard]] Contents read(ByteView segment_file, Instant until) const;
  [[nodiscard]] std::vector<Divergence> differences(const Contents& contents) const;
  [[nodiscard]] std::optional<Divergence> first_unexplained(const std::vector<Divergence>& divergences) const;

  std::map<GuestId, History> guests_;
  std::set<GuestId> measured_;
  std::map<GuestId, Instant>
      picked_from_;  // Beside a measured guest, a pick or a cue may go another way in the repeat.
  int64_t first_kept_ = 0;
};

}  // namespace simclock::records
