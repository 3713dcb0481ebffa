#include "guest/machine/memory/fault_probes.h"

#include <algorithm>

#include "base/hash.h"

namespace simclock::machine {
namespace {

// Each splits one of the host's mappings. One `add` takes at most half of those that are left.
constexpr uint64_t kMostProbes = 1024;
constexpr uint64_t kShortestStretch = 16;

}  // namespace

void FaultProbes::inherit(const FaultProbes& parent) {
  pages_ = parent.pages_;
  draws_ = parent.draws_;
  most_for_a_store_ = parent.most_for_a_store_;
}

void FaultProbes::add(std::span<const Range> runs) {
  uint64_t pages = 0;
  for (const Range run : runs) {
    pages += run.size() / kPageSize;
  }
  const uint64_t allowed = (kMostProbes - pages_.size()) / 2;
  if (pages == 0 || allowed == 0) {
    return;
  }
  const uint64_t stretch = std::max((pages + allowed - 1) / allowed, std::min(pages, kShortestStretch));
  // Pages are numbered through all the runs. A fixed place in each stretch could fall in step with a program's data.
  // They are asked for in order.
  auto address_of = [run = runs.begin(), passed = uint64_t{0}](uint64_t page) mutable {
    for (; page >= passed + run->size() / kPageSize; ++run) {
      passed += run->size() / kPageSize;
    }
    return run->start + (page - passed) * kPageSize;
  };
  for (uint64_t first = 0;; first += stretch) {
    const uint64_t chosen = first + mix64(++draws_) % stretch;
    if (chosen >= pages) {
      return;
    }
    const uint64_t start = address_of(first);
    const uint64_t probe = address_of(chosen);
    pages_[probe] = {stretch, {start, address_of(std::min(first + stretch, pages) - 1) + kPageSize}};
  }
}

void FaultProbes::guard(const Region& region, Range part) const {
  for (auto probe = pages_.lower_bound(part.start); probe != pages_.end() && probe->first < part.end; ++probe) {
    watch_.set_stores(region, probe->first, false);
  }
}

std::optional<Range> FaultProbes::on_store(const Region& region, uint64_t address) {
  const auto probe = pages_.find(page_floor(address));
  if (probe == pages_.end()) {
    return std::nullopt;
  }
  const Stretch stretch = probe->second;
  faults += std::min(stretch.pages, most_for_a_store_);
  most_for_a_store_ *= stretch.pages > most_for_a_store_ ? 2 : 1;
  remove(region, {probe->first, probe->first + kPageSize});
  return stretch.extent;
}

void FaultProbes::remove(const Region& region, Range part) {
  for (auto probe = pages_.lower_bound(part.start); probe != pages_.end() && probe->first < part.end;) {
    watch_.set_stores(region, probe->first, true);
    probe = pages_.erase(probe);
  }
}

}  // namespace simclock::machine
