#pragma once

#include <sys/mman.h>

#include <boost/range/adaptor/map.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "guest/machine/layout.h"
#include "guest/machine/mappable.h"
#include "guest/machine/memory/gap_set.h"

namespace simclock::machine {

inline constexpr uint8_t kCodeProtection = PROT_READ | PROT_EXEC;

enum class RegionKind : uint8_t { kPlain, kHeap, kStack, kGrowsDown, kVdso };
enum class OnFork : uint8_t { kOmit, kWipe };
enum class MemoryLock : uint8_t { kNone, kOnFault, kWhole };

struct Region {
  Range range;
  std::shared_ptr<Mappable> file;
  uint64_t offset = 0;
  uint8_t protection = 0;
  RegionKind kind = RegionKind::kPlain;
  MemoryLock lock = MemoryLock::kNone;
  bool omitted_on_fork = false;
  bool wiped_on_fork = false;
  bool shared = false;
  bool may_write = true;
  bool ever_writable = false;  // If not, it has no pages of its own to save.
  bool ever_code = false;

  // The same mapping over another range, which may reach past its end.
  [[nodiscard]] Region over(Range other) const;
  // Between its addresses and its file's offsets. The first is empty where it maps none of the part.
  [[nodiscard]] Range addresses_of(Range part) const {
    part = part.within({offset, offset + range.size()});
    return part.empty() ? Range{} : Range{range.start + part.start - offset, range.start + part.end - offset};
  }
  [[nodiscard]] Range offsets_of(Range addresses) const {
    return {offset + addresses.start - range.start, offset + addresses.end - range.start};
  }
  // Whether `next` goes on where this ends, and is alike in all but its Mappable.
  [[nodiscard]] bool leads_into(const Region& next) const;
  [[nodiscard]] bool is_anonymous() const { return !file && kind != RegionKind::kVdso; }
  [[nodiscard]] bool may_have_own_pages() const { return !shared && ever_writable; }
  [[nodiscard]] bool stores_to_file() const { return shared && (protection & PROT_WRITE) != 0; }
};

// What is mapped where. It is only a record: it makes no system call.
class RegionTable {
 public:
  // New mappings are placed inside `placeable`.
  explicit RegionTable(Range placeable);

  [[nodiscard]] const Region* find(uint64_t address) const;
  [[nodiscard]] auto all() const { return boost::adaptors::values(regions_); }
  // Whole regions, so the first and last may reach outside the range.
  [[nodiscard]] auto overlapping(Range range) const {
    return boost::adaptors::values(boost::make_iterator_range(regions_.upper_bound(range.start), first_past(range)));
  }
  [[nodiscard]] bool is_free(Range range) const;
  // The part from the range's start up to its first hole.
  [[nodiscard]] Range mapped_prefix(Range range) const;
  // The highest free place that ends at or below `ceiling`.
  [[nodiscard]] std::optional<uint64_t> find_room(uint64_t length, uint64_t ceiling) const {
    return gaps_.find_room(length, ceiling);
  }
  [[nodiscard]] size_t size() const { return regions_.size(); }
  [[nodiscard]] uint64_t mapped_bytes() const { return mapped_bytes_; }

  // Replaces whatever was there.
  void insert(Region region);
  void erase(Range range);
  // Calls `change` on the part of each region that is inside the range. It leaves the range and the kind alone.
  template <class Change>
  void update(Range range, Change change) {
    split_at(range.start);
    split_at(range.end);
    for (auto next = regions_.upper_bound(range.start); next != regions_.end() && next->first <= range.end; ++next) {
      change(next->second);
    }
    merge_around(range);
  }

 private:
  using Regions = std::map<uint64_t, Region>;

  [[nodiscard]] Regions::const_iterator first_past(Range range) const;
  void split_at(uint64_t address);
  void merge_around(Range range);
  void remove_regions(Range range);

  Range placeable_;
  Regions regions_;  // By their end.
  GapSet gaps_;
  uint64_t mapped_bytes_ = 0;
};

}  // namespace simclock::machine
