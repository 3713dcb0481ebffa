#include "records/store/block_index.h"

#include <algorithm>

#include "records/format/directory.h"

namespace simclock::records {

void BlockIndex::History::cover(int64_t first, int64_t end) {
  std::erase_if(covered, [&](const auto& range) {
    const bool touches = range.first <= end && first <= range.second;
    if (touches) {
      first = std::min(first, range.first);
      end = std::max(end, range.second);
    }
    return touches;
  });
  covered[first] = end;
}

std::optional<Divergence> BlockIndex::History::compare(GuestId guest, const Blocks& repeated, int64_t first,
                                                       int64_t end) const {
  for (const auto& range : covered) {
    const int64_t shared_first = std::max(first, range.first);
    const int64_t shared_end = std::min(end, range.second);
    if (shared_first >= shared_end) {
      continue;
    }
    const Blocks was(blocks.lower_bound(shared_first), blocks.lower_bound(shared_end));
    const Blocks now(repeated.lower_bound(shared_first), repeated.lower_bound(shared_end));
    const auto [was_at, now_at] = std::mismatch(was.begin(), was.end(), now.begin(), now.end());
    const int64_t interval =
        std::min(was_at == was.end() ? kNoInterval : was_at->first, now_at == now.end() ? kNoInterval : now_at->first);
    if (interval != kNoInterval) {
      const Hashes before = was.contains(interval) ? was.at(interval) : Hashes{};
      const Hashes after = now.contains(interval) ? now.at(interval) : Hashes{};
      const auto stream = std::mismatch(before.begin(), before.end(), after.begin()).first - before.begin();
      return Divergence{guest, start_of(interval), std::string(name_of(static_cast<Stream>(stream)))};
    }
  }
  return std::nullopt;
}

std::optional<Divergence> BlockIndex::add(ByteView segment_file) {
  static_assert(std::tuple_size_v<Hashes> == kStreamCount);
  SegmentFile file(segment_file);
  const Directory directory = read_directory(file);
  const int64_t first = std::max(first_kept_, interval_of(file.header().from));
  const int64_t end = interval_of(file.header().until);
  if (first >= end) {
    return std::nullopt;
  }

  std::vector<Blocks> added(directory.guests.size());
  for (const Stretch& stretch : directory.stretches) {
    for (const Block& block : stretch.blocks) {
      added[block.local][stretch.interval][static_cast<size_t>(block.stream)] = block.fingerprint(stretch.interval);
    }
  }
  std::optional<Divergence> earliest;
  for (size_t local = 0; local < added.size(); ++local) {
    const GuestId guest = directory.guests[local];
    const auto divergence = guests_[guest].compare(guest, added[local], first, end);
    if (divergence && (!earliest || divergence->from < earliest->from)) {
      earliest = divergence;
    }
  }
  if (earliest) {
    return earliest;
  }
  for (size_t local = 0; local < added.size(); ++local) {
    History& history = guests_[directory.guests[local]];
    history.cover(first, end);
    history.blocks.merge(added[local]);
  }
  return std::nullopt;
}

void BlockIndex::forget_before(Instant checkpoint) {
  first_kept_ = std::max(first_kept_, interval_of(checkpoint));
  for (auto& [guest, history] : guests_) {
    history.blocks.erase(history.blocks.begin(), history.blocks.lower_bound(first_kept_));
  }
}

}  // namespace simclock::records
