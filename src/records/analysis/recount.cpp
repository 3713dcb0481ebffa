#include "records/analysis/recount.h"

#include "records/store/tally.h"

namespace simclock::records {

Totals recount(const SavedRun& run) {
  struct Counter final : RecordVisitor {
    explicit Counter(const SavedRun& run) : tally(run.guest_count()), limit(run.manifest.limit()) {}
    void block(GuestId guest, int64_t interval, const Block& block) override {
      tally.add(guest, interval, block, limit);
    }
    Tally tally;
    Instant limit;
  } counter(run);
  const TapeDeck deck = run.open_tapes({});
  for (TapeReader* tape : deck.tapes()) {
    tape->read(0, run.manifest.end_interval(), counter);
  }
  return counter.tally.totals(run.manifest.has_ended());
}

}  // namespace simclock::records
