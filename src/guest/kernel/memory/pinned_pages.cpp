#include "guest/kernel/memory/pinned_pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <boost/icl/interval_set.hpp>
#include <boost/range/adaptor/reversed.hpp>

#include "guest/kernel/core/process.h"
#include "guest/machine/other_memory.h"

namespace simclock::kernel {
namespace {

using machine::AddressSpace;
using machine::Range;
using machine::Region;
using Addresses = boost::icl::interval_set<uint64_t, std::less, boost::icl::right_open_interval<uint64_t>>;

constexpr int kReadAndWrite = PROT_READ | PROT_WRITE;
constexpr int kMovesThere = MREMAP_MAYMOVE | MREMAP_FIXED;

Range pages_of(Range bytes) { return {machine::page_floor(bytes.start), machine::page_ceil(bytes.end)}; }
Addresses::interval_type as_interval(Range range) { return {range.start, range.end}; }

// A hole among the dropped addresses will not do.
Result<uint64_t> find_shelter(const AddressSpace& space, uint64_t size, const Addresses& dropped) {
  uint64_t ceiling = space.layout.mapping_ceiling;
  while (const std::optional<uint64_t> start = space.regions().find_room(size, ceiling)) {
    const Addresses common = dropped & as_interval({*start, *start + size});
    if (common.empty()) {
      return *start;
    }
    ceiling = dropped.find(common.begin()->lower())->lower();
  }
  return Errno{ENOMEM};
}

}  // namespace

// One process's.
class PinnedPages {
 public:
  void add(const std::shared_ptr<Pin>& pin) {
    if (std::has_single_bit(pins_.size())) {
      std::erase_if(pins_, [](const auto& known) { return known.expired(); });
    }
    pins_.push_back(pin);
  }

  void follow(Range moved, uint64_t to) {
    for (const std::weak_ptr<Pin>& known : pins_) {
      if (const std::shared_ptr<Pin> pin = known.lock()) {
        pin->follow(moved, to);
      }
    }
    shelters_ -= as_interval(moved);
  }

  Status spare(AddressSpace& space, const Addresses& dropped, const std::function<Status()>& drop) {
    for (const auto unused : shelters_.empty() ? Addresses{} : shelters_ - pinned_among(shelters_)) {
      std::ignore = space.unmap(unused.lower(), length(unused));
      shelters_ -= unused;
    }
    std::vector<Move> moves;
    Status done = move_out(space, dropped, moves);
    done = done ? drop() : done;
    for (const auto& [from, to] : boost::adaptors::reverse(moves)) {
      if (done) {
        std::ignore = space.set_on_fork(to, machine::OnFork::kOmit);
        shelters_ += as_interval(to);
      } else {
        std::ignore = space.remap({to.start, to.size(), to.size(), kMovesThere, from.start});
        follow(to, from.start);
      }
    }
    return done;
  }

 private:
  struct Move {
    Range from;
    Range to;
  };

  [[nodiscard]] Addresses pinned_among(const Addresses& addresses) const {
    Addresses pinned;
    for (const std::weak_ptr<Pin>& known : pins_) {
      if (const std::shared_ptr<Pin> pin = known.lock()) {
        for (const Range place : pin->places_of(pin->range())) {
          add_intersection(pinned, addresses, as_interval(pages_of(place)));
        }
      }
    }
    return pinned;
  }

  Status move_out(AddressSpace& space, const Addresses& dropped, std::vector<Move>& moves) {
    for (Addresses left = pinned_among(dropped); !left.empty(); left = pinned_among(dropped)) {
      const Region* region = space.regions().find(left.begin()->lower());
      if (region == nullptr) {
        break;  // Another process that shares the space has unmapped it.
      }
      const Range from = region->range.within({left.begin()->lower(), left.begin()->upper()});
      const uint64_t to = TRY(find_shelter(space, from.size(), dropped));
      TRY(space.remap({from.start, from.size(), from.size(), kMovesThere | MREMAP_DONTUNMAP, to}));
      follow(from, to);
      moves.push_back({from, {to, to + from.size()}});
    }
    return {};
  }

  std::vector<std::weak_ptr<Pin>> pins_;
  Addresses shelters_;
};

Pin::Pin(const std::shared_ptr<AddressSpace>& space, Range range)
    : space_(space), range_(range), places_{range}, shared_start_(space->shared_word(range.start)) {}

std::vector<Range> Pin::places_of(Range part) const {
  std::vector<Range> found;
  uint64_t named = range_.start;
  for (const Range place : places_) {
    if (const Range common = part.within({named, named + place.size()}); !common.empty()) {
      found.push_back({place.start + (common.start - named), place.start + (common.end - named)});
    }
    named += place.size();
  }
  return found;
}

bool Pin::is_in_reach_of(const AddressSpace& space) const {
  if (space_.lock().get() == &space) {
    return true;
  }
  uint64_t before = 0;
  for (const Range place : places_) {
    const std::optional<machine::SharedWord> word = space.shared_word(place.start);
    if (!word || !shared_start_ || word->object != shared_start_->object ||
        word->offset != shared_start_->offset + before || space.regions().find(place.start)->range.end < place.end) {
      return false;
    }
    before += place.size();
  }
  return true;
}

Result<Bytes> Pin::read(Range part) const {
  const std::shared_ptr<AddressSpace> space = space_.lock();
  Bytes bytes;
  for (const Range place : space ? places_of(part) : std::vector<Range>{}) {
    append(bytes, machine::read_memory_of(*space, place.start, place.size(), machine::Protection::kOverridden));
  }
  return bytes.size() == part.size() ? Result<Bytes>(std::move(bytes)) : Errno{EFAULT};
}

Status Pin::write(uint64_t address, ByteView bytes) const {
  const std::shared_ptr<AddressSpace> space = space_.lock();
  for (const Range place : places_of({address, address + bytes.size()})) {
    const ByteView part = bytes.first(place.size());
    if (!space || machine::write_memory_of(*space, place.start, Bytes(part.begin(), part.end()),
                                           machine::Protection::kOverridden) < part.size()) {
      return Errno{EFAULT};
    }
    bytes = bytes.subspan(part.size());
  }
  return {};
}

void Pin::follow(Range moved, uint64_t to) {
  for (const Range place : std::exchange(places_, {})) {
    const Range common = place.within(moved);
    if (common.empty()) {
      places_.push_back(place);
    } else {
      const uint64_t start = to + (common.start - moved.start);
      places_.insert(places_.end(), {Range{place.start, common.start}, Range{start, start + common.size()},
                                     Range{common.end, place.end}});
    }
  }
  std::erase_if(places_, [](Range place) { return place.empty(); });
}

Result<std::shared_ptr<const Pin>> pin_pages(Process& process, Range range) {
  const auto is_writable = [](const Region& region) { return (region.protection & PROT_WRITE) != 0; };
  if (range.end <= range.start || range.end > machine::kUserAddressLimit ||
      !process.memory->is_mapped(pages_of(range)) ||
      !std::ranges::all_of(process.memory->regions().overlapping(pages_of(range)), is_writable)) {
    return Errno{EFAULT};
  }
  if (!process.pinned_pages) {
    process.pinned_pages = std::make_shared<PinnedPages>();
  }
  const auto pin = std::make_shared<Pin>(process.memory, range);
  process.pinned_pages->add(pin);
  return std::shared_ptr<const Pin>(pin);
}

Status sparing_pinned_pages(Process& process, const std::vector<Range>& dropped, const std::function<Status()>& drop) {
  if (!process.pinned_pages) {
    return drop();
  }
  Addresses pages;
  for (const Range range : dropped) {
    if (range.start < range.end) {
      pages += as_interval(pages_of(range));
    }
  }
  return process.pinned_pages->spare(*process.memory, pages, drop);
}

void note_moved_pages(Process& process, Range moved, uint64_t to) {
  if (process.pinned_pages && to != moved.start) {
    process.pinned_pages->follow(moved, to);
  }
}

Unprotected::Unprotected(AddressSpace& space, const std::vector<Range>& places) : space_(space) {
  for (const Range place : places) {
    for (const Region& region : space.regions().overlapping(pages_of(place))) {
      if ((region.protection & kReadAndWrite) != kReadAndWrite) {
        protections_.emplace_back(region.range.within(pages_of(place)), region.protection);
      }
    }
  }
  for (const auto& [range, protection] : protections_) {
    std::ignore = space.protect(range.start, range.size(), kReadAndWrite);  // If not, the copy fails.
  }
}

Unprotected::~Unprotected() {
  for (const auto& [range, protection] : protections_) {
    std::ignore = space_.protect(range.start, range.size(), protection);
  }
}

}  // namespace simclock::kernel
