#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>

#include "guest/kernel/files/disk/pages.h"
#include "guest/kernel/files/storage/host_blocks.h"

namespace simclock::kernel {

// Further than any file or mapping reaches.
inline constexpr Pages kAllBlocks{0, uint64_t{1} << 51};

// Bytes without end, as references to blocks in the host's store. They begin as zeros, which take no room.
class BlockList {
 public:
  explicit BlockList(GuestId guest) : guest_(guest) {}
  BlockList(const BlockList&) = delete;
  ~BlockList() { clear(kAllBlocks); }

  void read(uint64_t offset, MutableByteView bytes) const;
  void write(uint64_t offset, ByteView bytes);
  void clear(Pages blocks);
  // Copies no bytes. If the source is this list, the two stretches may not overlap.
  void share(const BlockList& source, Pages blocks, uint64_t first);

  // The first from `block` on that is not zeros.
  [[nodiscard]] std::optional<uint64_t> next_used(uint64_t block) const;
  // In order. No run has a block of zeros, or more than Pages::kPerGroup.
  using RunVisitor = std::function<void(uint64_t first, std::span<const BlockId> blocks)>;
  void for_each_run(Pages blocks, const RunVisitor& visit) const;

  // With `is_memory`, its bytes need as much of a host's memory as a heap does.
  void save(ByteSink& image, bool is_memory) const;
  // The references that it had were another store's.
  void restore(ByteSource& image);

 private:
  static constexpr uint64_t kGroup = Pages::kPerGroup;
  using Group = std::array<BlockId, kGroup>;

  [[nodiscard]] BlockId at(uint64_t block) const;
  // It takes their references. They lie within one group.
  void replace(uint64_t first, std::span<const BlockId> blocks);
  void write_within_block(uint64_t offset, ByteView bytes);

  GuestId guest_;
  std::map<uint64_t, Group> groups_;  // None is all zeros.
};

}  // namespace simclock::kernel
