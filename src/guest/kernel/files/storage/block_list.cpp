#include "guest/kernel/files/storage/block_list.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/file_blocks.h"

namespace simclock::kernel {
namespace {

static_assert(Pages::kBytesEach == kSummedBytes);

// A checkpoint has a list in parts of a page, each at a fixed place in the file, so that only those that change are
// stored again.
struct ListPart {
  static constexpr uint64_t kGroups = kSummedBytes / sizeof(BlockId) / Pages::kPerGroup;

  uint64_t first_group = 0;
  uint64_t groups = 0;  // A bit for each that follows. None ends the list.
};

bool is_used(BlockId block) { return block != blocks::kZeros; }

}  // namespace

BlockId BlockList::at(uint64_t block) const {
  const auto group = groups_.find(block / kGroup);
  return group == groups_.end() ? blocks::kZeros : group->second[block % kGroup];
}

void BlockList::read(uint64_t offset, MutableByteView bytes) const {
  while (!bytes.empty()) {
    const Pages whole = Pages::covered_by(offset, bytes.size()).in_first_group();
    size_t done = whole.count() * kSummedBytes;
    if (offset % kSummedBytes != 0 || whole.empty()) {
      done = std::min(bytes.size(), kSummedBytes - offset % kSummedBytes);
      read_part_of_block(at(offset / kSummedBytes), offset % kSummedBytes, bytes.first(done));
    } else if (const auto group = groups_.find(whole.first / kGroup); group != groups_.end()) {
      read_stored_blocks(std::span(group->second).subspan(whole.first % kGroup, whole.count()), bytes);
    } else {
      std::fill_n(bytes.data(), done, 0);
    }
    offset += done;
    bytes = bytes.subspan(done);
  }
}

void BlockList::write(uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const Pages whole = Pages::covered_by(offset, bytes.size()).in_first_group();
    size_t done = whole.count() * kSummedBytes;
    if (offset % kSummedBytes != 0 || whole.empty()) {
      done = std::min(bytes.size(), kSummedBytes - offset % kSummedBytes);
      write_within_block(offset, bytes.first(done));
    } else {
      Group stored;
      store_blocks(bytes, guest_, std::span(stored).first(whole.count()));
      replace(whole.first, std::span(stored).first(whole.count()));
    }
    offset += done;
    bytes = bytes.subspan(done);
  }
}

void BlockList::write_within_block(uint64_t offset, ByteView bytes) {
  blocks::Block block;
  read_part_of_block(at(offset / kSummedBytes), 0, block);
  copy_bytes(bytes, &block[offset % kSummedBytes]);
  std::array<BlockId, 1> stored{};
  store_blocks(block, guest_, stored);
  replace(offset / kSummedBytes, stored);
}

void BlockList::replace(uint64_t first, std::span<const BlockId> blocks) {
  const bool adds = std::ranges::any_of(blocks, is_used);
  const auto group = adds ? groups_.try_emplace(first / kGroup).first : groups_.find(first / kGroup);
  if (group == groups_.end()) {
    return;
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    blocks::host_store().release(std::exchange(group->second[first % kGroup + index], blocks[index]));
  }
  if (!adds && std::ranges::none_of(group->second, is_used)) {
    groups_.erase(group);
  }
}

void BlockList::clear(Pages blocks) {
  static constexpr Group kNone{};
  for (auto group = groups_.lower_bound(blocks.first / kGroup);
       !blocks.empty() && group != groups_.end() && group->first * kGroup < blocks.end;) {
    const uint64_t first = group++->first * kGroup;
    const Pages part = blocks.within({first, first + kGroup});
    replace(part.first, std::span(kNone).first(part.count()));
  }
}

void BlockList::share(const BlockList& source, Pages blocks, uint64_t first) {
  clear({first, first + blocks.count()});
  source.for_each_run(blocks, [&](uint64_t from, std::span<const BlockId> run) {
    std::ranges::for_each(run, [](BlockId block) { blocks::host_store().hold(block); });
    const uint64_t to = first + (from - blocks.first);
    const size_t in_first_group = Pages{to, to + run.size()}.in_first_group().count();
    replace(to, run.first(in_first_group));
    replace(to + in_first_group, run.subspan(in_first_group));
  });
}

std::optional<uint64_t> BlockList::next_used(uint64_t block) const {
  for (auto group = groups_.lower_bound(block / kGroup); group != groups_.end(); ++group) {
    const uint64_t base = group->first * kGroup;
    const auto rest = std::span(group->second).subspan(std::max(block, base) - base);
    if (const auto used = std::ranges::find_if(rest, is_used); used != rest.end()) {
      return base + kGroup - (rest.end() - used);
    }
  }
  return std::nullopt;
}

void BlockList::for_each_run(Pages blocks, const RunVisitor& visit) const {
  for (auto group = groups_.lower_bound(blocks.first / kGroup);
       !blocks.empty() && group != groups_.end() && group->first * kGroup < blocks.end; ++group) {
    const uint64_t base = group->first * kGroup;
    const Pages part = blocks.within({base, base + kGroup});
    const BlockId* const start = group->second.data();
    for (const BlockId *at = start + (part.first - base), *end = at + part.count(); at != end;) {
      const BlockId* const first = std::find_if(at, end, is_used);
      if (at = std::find_if_not(first, end, is_used); first != at) {
        visit(base + (first - start), {first, at});
      }
    }
  }
}

void BlockList::save(ByteSink& image, bool is_memory) const {
  std::array<BlockId, ListPart::kGroups * kGroup> listed;
  for (auto group = groups_.begin(); group != groups_.end();) {
    ListPart part{group->first - group->first % ListPart::kGroups};
    BlockId* end = listed.data();
    for (; group != groups_.end() && group->first < part.first_group + ListPart::kGroups; ++group) {
      part.groups |= uint64_t{1} << (group->first - part.first_group);
      end = std::copy(group->second.begin(), group->second.end(), end);
    }
    image.write(bytes_of(part));
    block_sink_of(image).write_blocks({listed.data(), end}, is_memory);
  }
  image.write(bytes_of(ListPart{}));
}

void BlockList::restore(ByteSource& image) {
  groups_.clear();
  std::array<BlockId, ListPart::kGroups * kGroup> listed;
  for (ListPart part; image.read(mutable_bytes_of(part)), part.groups != 0;) {
    block_source_of(image).read_blocks(std::span(listed).first(std::popcount(part.groups) * kGroup));
    for (const BlockId* next = listed.data(); part.groups != 0; part.groups &= part.groups - 1, next += kGroup) {
      const uint64_t number = part.first_group + std::countr_zero(part.groups);
      std::copy_n(next, kGroup, groups_.try_emplace(groups_.end(), number)->second.begin());
    }
  }
}

}  // namespace simclock::kernel
