#include "guest/machine/memory/region_table.h"

#include <algorithm>

namespace simclock::machine {
namespace {

// Adjacent parts of a file that separate calls have mapped stay apart, so /proc/PID/maps has more lines than on Linux.
bool continues(const Region& first, const Region& second) {
  // The host lets loads through where there has been code, and withholds them from the rest.
  return first.file == second.file && first.leads_into(second) &&
         (first.ever_code == second.ever_code || !first.file || !first.file->watches_loads());
}

}  // namespace

Region Region::over(Range other) const {
  Region part = *this;
  part.range = other;
  if (file) {
    part.offset += other.start - range.start;
  }
  return part;
}

bool Region::leads_into(const Region& next) const {
  return range.end == next.range.start && (!file || offset + range.size() == next.offset) &&
         protection == next.protection && kind == next.kind && lock == next.lock &&
         omitted_on_fork == next.omitted_on_fork && wiped_on_fork == next.wiped_on_fork && shared == next.shared &&
         may_write == next.may_write;
}

RegionTable::RegionTable(Range placeable) : placeable_(placeable) { gaps_.add(placeable); }

const Region* RegionTable::find(uint64_t address) const {
  const auto found = regions_.upper_bound(address);
  return found != regions_.end() && found->second.range.contains(address) ? &found->second : nullptr;
}

bool RegionTable::is_free(Range range) const { return regions_.upper_bound(range.start) == first_past(range); }

Range RegionTable::mapped_prefix(Range range) const {
  uint64_t reached = range.start;
  for (const Region& region : overlapping(range)) {
    if (region.range.start > reached) {
      break;
    }
    reached = region.range.end;
  }
  return {range.start, std::min(reached, range.end)};
}

void RegionTable::insert(Region region) {
  const Range range = region.range;
  remove_regions(range);
  gaps_.remove(range);
  mapped_bytes_ += region.range.size();
  regions_.emplace(range.end, std::move(region));
  merge_around(range);
}

void RegionTable::erase(Range range) {
  remove_regions(range);
  gaps_.add(range.within(placeable_));
}

RegionTable::Regions::const_iterator RegionTable::first_past(Range range) const {
  if (range.empty()) {
    return regions_.upper_bound(range.start);
  }
  auto last = regions_.lower_bound(range.end);
  return last != regions_.end() && last->second.range.start < range.end ? std::next(last) : last;
}

void RegionTable::split_at(uint64_t address) {
  const auto found = regions_.upper_bound(address);
  if (found == regions_.end() || found->second.range.start >= address) {
    return;
  }
  Region& whole = found->second;
  regions_.emplace_hint(found, address, whole.over({whole.range.start, address}));
  whole = whole.over({address, whole.range.end});
}

void RegionTable::merge_around(Range range) {
  for (auto first = regions_.lower_bound(range.start); first != regions_.end() && first->first <= range.end;) {
    const auto second = std::next(first);
    if (second != regions_.end() && continues(first->second, second->second)) {
      second->second.range.start = first->second.range.start;
      second->second.offset = first->second.offset;
      second->second.ever_writable |= first->second.ever_writable;
      second->second.ever_code |= first->second.ever_code;
      regions_.erase(first);
    }
    first = second;
  }
}

void RegionTable::remove_regions(Range range) {
  split_at(range.start);
  split_at(range.end);
  for (const Region& region : overlapping(range)) {
    mapped_bytes_ -= region.range.size();
  }
  regions_.erase(regions_.upper_bound(range.start), regions_.upper_bound(range.end));
}

}  // namespace simclock::machine
