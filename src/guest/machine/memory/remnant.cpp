#include "guest/machine/memory/remnant.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "guest/machine/address_space.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/memory/snapshot.h"

namespace simclock::machine {
namespace {

// To copy this much takes about as long as a new process takes to fault its way in.
constexpr uint64_t kMostBytes = 32 * kMiB;

bool is_writable(const Region& region) { return (region.protection & PROT_WRITE) != 0; }

bool is_watched(const Region& region) {
  return StoreWatch::watches_loads(region) || StoreWatch::watches_stores(region);
}

bool has_touched_pages(const AddressSpace& space, const Region& region) {
  return region.may_have_own_pages() && space.touched.bytes_in(region.range) > 0;
}

// A file that can change may have been cut short under its pages.
bool can_read_own_pages(const Region& region) {
  return region.protection != PROT_NONE && !is_watched(region) && (!region.file || region.file->checksum());
}

void drop_untouched_pages(const AddressSpace& space, Range range) {
  std::vector<Range> kept;
  space.touched.append_runs_in(range, kept);
  kept.push_back({range.end, range.end});
  for (const Range run : kept) {
    if (range.start < run.start) {
      madvise(range.data(), run.start - range.start, MADV_DONTNEED);
    }
    range.start = run.end;
  }
}

}  // namespace

bool Remnant::suits(const AddressSpace& space) {
  return !space.roams() && space.touched.bytes() <= kMostBytes &&
         std::ranges::all_of(space.regions().all(), [&](const Region& region) {
           return !has_touched_pages(space, region) || can_read_own_pages(region);
         });
}

Remnant::Source Remnant::source_of(const Region& region) {
  using Kind = Source::Kind;
  if (!region.file) {
    return {.kind = region.is_anonymous() ? Kind::kAnonymous : Kind::kVdso};
  }
  const auto from = [&](Kind kind, uint64_t file) {
    return Source{file, region.range.start - region.offset, kind, region.shared, region.may_write};
  };
  if (const std::optional<uint64_t> checksum = region.file->checksum()) {
    return from(Kind::kUnchanging, *checksum);
  }
  const Result<int> descriptor = region.file->host_descriptor(false);
  struct stat status {};
  return descriptor && fstat(*descriptor, &status) == 0 ? from(Kind::kChanging, status.st_ino) : Source{};
}

Remnant::Remnant(const AddressSpace& space) : program_key_(space.layout.program_key) {
  for (const Region& region : space.regions().all()) {
    if (region.file && !region.file->checksum()) {
      inherited_.push_back(source_of(region));
    }
  }
}

bool Remnant::resembles(const AddressSpace& space) const { return program_key_ == space.layout.program_key; }

void Remnant::record(const AddressSpace& space) {
  mappings_.reserve(space.regions().size());
  for (const Region& region : space.regions().all()) {
    const Source source = source_of(region);
    // A mapping would keep the pages of a file that has been deleted.
    if (source.kind == Source::Kind::kUnknown ||
        (source.kind == Source::Kind::kChanging && std::ranges::find(inherited_, source) == inherited_.end())) {
      host_memory::unmap(region.range);
    } else {
      const int protection = is_writable(region) || is_watched(region) ? kMixed : region.protection;
      mappings_.push_back({region.range, source, protection, region.may_have_own_pages()});
    }
  }
}

void Remnant::unmap_surplus(const RegionTable& regions) const {
  for (const Mapping& mapping : mappings_) {
    Range rest = mapping.range;
    for (const Region& region : regions.overlapping(mapping.range)) {
      if (rest.start < region.range.start) {
        host_memory::unmap({rest.start, region.range.start});
      }
      rest.start = region.range.end;
    }
    if (!rest.empty()) {
      host_memory::unmap(rest);
    }
  }
}

void Remnant::reshape(const AddressSpace& space, const Region& region) const {
  const Source source = source_of(region);
  bool has_protection = true;
  bool may_have_own_pages = false;
  uint64_t reached = region.range.start;
  for (auto old = std::ranges::upper_bound(mappings_, reached, {}, [](const Mapping& one) { return one.range.end; });
       old != mappings_.end() && old->range.start < region.range.end; ++old) {
    if (old->source == source) {
      map_afresh(region.over({reached, old->range.start}));
      reached = old->range.end;
      has_protection &= old->protection == region.protection;
      may_have_own_pages |= old->may_have_own_pages;
    }
  }
  map_afresh(region.over({reached, region.range.end}));
  if (!has_protection && !is_watched(region)) {
    host_memory::protect(region.range, region.protection);
  }
  if (may_have_own_pages) {
    drop_untouched_pages(space, region.range);
  }
}

void Remnant::reshape(const AddressSpace& space) const {
  unmap_surplus(space.regions());
  for (const Region& region : space.regions().all()) {
    reshape(space, region);
  }
}

// A page that is left alone may go on being shared with the process that this one was forked from.
void Remnant::fill(const Region& region, Range pages, const uint8_t* contents) {
  bool unlocked = false;
  for (; !pages.empty(); pages.start += kPageSize, contents += kPageSize) {
    if (std::memcmp(pages.data(), contents, kPageSize) != 0) {
      if (!is_writable(region) && !std::exchange(unlocked, true)) {
        host_memory::protect(region.range, PROT_READ | PROT_WRITE);
      }
      std::memcpy(pages.data(), contents, kPageSize);
    }
  }
  if (unlocked) {
    host_memory::protect(region.range, region.protection);
  }
}

}  // namespace simclock::machine
