#include "records/store/known_fates.h"

#include <algorithm>
#include <map>

#include "records/store/tape_deck.h"

namespace simclock::records {
namespace {

struct FateCounter final : RecordVisitor {
  void block(GuestId /*guest*/, int64_t interval, const Block& block) override {
    if (block.stream == Stream::kSends) {
      unresolved[interval] += static_cast<int64_t>(block.count);
    }
  }
  void packets(GuestId /*destination*/, int64_t /*interval*/, std::span<const TracedPacket> packets) override {
    for (const TracedPacket& packet : packets) {
      --unresolved[interval_of(packet.sent)];
    }
  }

  std::map<int64_t, int64_t> unresolved;  // By the interval of their sending.
};

}  // namespace

Instant fates_known_until(const std::filesystem::path& results, const RecordsManifest& manifest, size_t guests) {
  TapeDeck deck(results, guests, {.packets = true});
  deck.follow(manifest);
  FateCounter counter;
  for (TapeReader* tape : deck.tapes()) {
    tape->read(0, kNoInterval, counter);
  }
  const auto first = std::ranges::find_if(counter.unresolved, [](const auto& each) { return each.second > 0; });
  return first == counter.unresolved.end() ? kNever : start_of(first->first);
}

}  // namespace simclock::records
