#include "records/store/block_index.h"

#include <algorithm>

#include "records/format/segment_directory.h"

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

void BlockIndex::History::forget_from(int64_t interval) {
  blocks.erase(blocks.lower_bound(interval), blocks.end());
  covered.erase(covered.lower_bound(interval), covered.end());
  if (!covered.empty()) {
    covered.rbegin()->second = std::min(covered.rbegin()->second, interval);
  }
}

BlockIndex::BlockIndex(const scenario::Scenario& scenario) {
  for (GuestId guest = 0; guest < scenario.guests.size(); ++guest) {
    if (!scenario.guests[guest].cpu.repeats()) {
      measured_.insert(guest);
    }
  }
  for (GuestId guest = 0; guest < scenario.guests.size() && !measured_.empty(); ++guest) {
    if (!scenario.guests[guest].events.empty() && scenario.guests[guest].events.back().cued) {
      picked_from_[guest] = kStart;
    }
  }
  for (const scenario::Pick& pick : measured_.empty() ? std::vector<scenario::Pick>{} : scenario.picks) {
    for (const std::vector<GuestId>* guests : {&scenario.watches.at(pick.watch).among, &pick.named}) {
      for (const GuestId guest : *guests) {
        Instant& first = picked_from_.try_emplace(guest, kNever).first->second;
        first = std::min(first, start_of(interval_of(pick.at)));
      }
    }
  }
}

BlockIndex::Contents BlockIndex::read(ByteView segment_file, Instant until) const {
  static_assert(std::tuple_size_v<Hashes> == kStreamCount);
  SegmentFile file(segment_file);
  const SegmentDirectory directory = read_directory(file);
  // A measured guest may end the run at another time, which cuts every guest's last interval short.
  until = std::min({until, file.header().until, measured_.empty() ? kNever : directory.run_end});
  Contents contents{std::max(first_kept_, interval_of(file.header().from)), interval_of(until)};
  for (const GuestId guest : directory.guests) {
    if (contents.first < contents.end && !measured_.contains(guest)) {
      contents.guests.try_emplace(guest);
    }
  }
  for (const Section& section : directory.sections) {
    for (const Block& block : section.blocks) {
      const auto guest = contents.guests.find(directory.guests[block.local]);
      if (guest != contents.guests.end() && section.interval < contents.end) {
        guest->second[section.interval][static_cast<size_t>(block.stream)] = block.fingerprint(section.interval);
      }
    }
  }
  return contents;
}

std::vector<Divergence> BlockIndex::differences(const Contents& contents) const {
  std::vector<Divergence> found;
  for (const auto& [guest, blocks] : contents.guests) {
    if (const auto history = guests_.find(guest); history != guests_.end()) {
      if (auto divergence = history->second.compare(guest, blocks, contents.first, contents.end)) {
        found.push_back(std::move(*divergence));
      }
    }
  }
  return found;
}

// Received packets are the first stream, so they are what a divergence names if they differ at all.
std::optional<Divergence> BlockIndex::first_unexplained(const std::vector<Divergence>& divergences) const {
  std::optional<Divergence> earliest;
  for (const Divergence& divergence : divergences) {
    const auto picked = picked_from_.find(divergence.guest);
    if ((measured_.empty() || divergence.what != name_of(Stream::kPackets)) &&
        (picked == picked_from_.end() || divergence.from < picked->second) &&
        (!earliest || divergence.from < earliest->from)) {
      earliest = divergence;
    }
  }
  return earliest;
}

std::optional<Divergence> BlockIndex::compare(ByteView segment_file, Instant until) const {
  return guests_.empty() ? std::nullopt : first_unexplained(differences(read(segment_file, until)));
}

std::optional<Divergence> BlockIndex::add(ByteView segment_file, Instant until) {
  Contents contents = read(segment_file, until);
  const std::vector<Divergence> divergences = differences(contents);
  if (auto unexplained = first_unexplained(divergences)) {
    return unexplained;
  }
  for (const Divergence& divergence : divergences) {
    guests_[divergence.guest].forget_from(interval_of(divergence.from));
  }
  for (auto& [guest, blocks] : contents.guests) {
    History& history = guests_[guest];
    history.cover(contents.first, contents.end);
    history.blocks.merge(blocks);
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
