// AddressSpace's part that decides where a mapping goes.

#include <sys/mman.h>

#include "guest/machine/address_space.h"
#include "guest/machine/memory/snapshot.h"

namespace simclock::machine {
namespace {

constexpr int kFixedPlace = MAP_FIXED | MAP_FIXED_NOREPLACE;
// The JVM tries to reserve its heap below this, and does as well elsewhere.
constexpr uint64_t kLowestReservationWorthRoaming = 1024 * kGiB;

}  // namespace

// Go and V8 reserve their heaps in small closed pieces, with hints that only scatter them. They need not roam for that.
bool AddressSpace::must_roam_for(const MapRequest& request) const {
  if (roams() || request.length > kAllSlots.size()) {
    return false;
  }
  const bool fixed = (request.flags & kFixedPlace) != 0;
  if (!fixed && (request.flags & MAP_32BIT) != 0) {
    return !has_low_memory_;
  }
  const bool only_reserves =
      request.protection == PROT_NONE && (request.flags & (MAP_TYPE | MAP_ANONYMOUS)) == (MAP_PRIVATE | MAP_ANONYMOUS);
  const bool needs_place =
      fixed || !only_reserves || (request.length >= kGiB && request.address >= kLowestReservationWorthRoaming);
  const bool lacks_place = slot().is_surrounded_by(request.address, request.length) ||
                           (!has_low_memory_ && kLowMemory.contains(request.address, request.length));
  return (needs_place && lacks_place) || (!fixed && !find_room(page_ceil(request.length), request.flags));
}

bool AddressSpace::grow_down_to(uint64_t address) {
  const auto above = regions_.overlapping({std::min(address, kUserAddressLimit), kUserAddressLimit});
  if (above.empty() || above.front().kind != RegionKind::kGrowsDown) {
    return false;
  }
  const Region& stack = above.front();
  const Range added{page_floor(address), stack.range.start};
  // Linux's stack_guard_gap.
  const auto near = regions_.overlapping({added.start - std::min(added.start, kMiB), added.start});
  const bool is_hemmed_in =
      !near.empty() && near.back().protection != PROT_NONE && near.back().kind != RegionKind::kGrowsDown;
  return !added.empty() && !is_hemmed_in && stack.range.end - added.start <= stack_limit &&
         owns(added.start, added.size()) && install(stack.over(added));
}

void AddressSpace::roam() {
  reach_ = Reach::kYard;
  hosts_.note_reach();
}

bool AddressSpace::may_need_more_than_yard(const MapRequest& request) const {
  const uint64_t length = page_ceil(request.length);
  if ((request.flags & MAP_32BIT) != 0 || (request.address != 0 && !slot().user().contains(request.address, length))) {
    return true;
  }
  if ((request.flags & kFixedPlace) != 0) {
    return request.address == 0;
  }
  // Locking would bring its pages in before anything has looked at the file.
  const bool suits_yard = (request.flags & (MAP_TYPE | MAP_ANONYMOUS | MAP_POPULATE | MAP_LOCKED)) == MAP_SHARED &&
                          (request.protection & PROT_EXEC) == 0 && lock_of_new_mappings == MemoryLock::kNone &&
                          regions_.is_free(slot().surroundings().front()) &&
                          length <= slot().surroundings().front().size();
  return !suits_yard && !regions_.find_room(length, layout.mapping_ceiling);
}

void AddressSpace::leave_yard() {
  hosts_.move_out_of_worker(*this);
  reach_ = Reach::kAnywhere;
  has_low_memory_ = true;
  hosts_.note_reach();
  const auto map_the_rest = [](void* context) {
    const AddressSpace& space = *static_cast<AddressSpace*>(context);
    for (const Region& region : space.regions().overlapping(space.slot().surroundings().front())) {
      map_afresh(region);
      space.guard(region);
    }
  };
  HostProcesses::visit(*this, map_the_rest, this);
}

bool AddressSpace::owns(uint64_t address, uint64_t length) const {
  return slot().user().contains(address, length) || (has_low_memory_ && kLowMemory.contains(address, length)) ||
         (roams() && slot().is_surrounded_by(address, length));
}

Result<uint64_t> AddressSpace::place(uint64_t hint, uint64_t length, int flags) const {
  if ((flags & kFixedPlace) != 0) {
    if (!is_page_aligned(hint)) {
      return Errno{EINVAL};
    }
    if (!owns(hint, length)) {
      return Errno{hint < kLowMemory.start ? EPERM : ENOMEM};
    }
    if ((flags & MAP_FIXED_NOREPLACE) != 0 && !regions_.is_free({hint, hint + length})) {
      return Errno{EEXIST};
    }
    return hint;
  }
  hint = page_floor(hint);
  if (((flags & MAP_32BIT) == 0 || kLowMemory.contains(hint)) && owns(hint, length) &&
      regions_.is_free({hint, hint + length})) {
    return hint;
  }
  const std::optional<uint64_t> room = find_room(length, flags);
  return room && owns(*room, length) ? Result<uint64_t>{*room} : Errno{ENOMEM};
}

std::optional<uint64_t> AddressSpace::find_room(uint64_t length, int flags) const {
  if ((flags & MAP_32BIT) != 0) {
    return lowest_room({kGiB, kLowMemory.end}, length);
  }
  std::optional<uint64_t> room = regions_.find_room(length, layout.mapping_ceiling);
  for (const Range side : slot().surroundings()) {
    if (roams() && !room) {
      room = lowest_room(side, length);
    }
  }
  return room;
}

std::optional<uint64_t> AddressSpace::lowest_room(Range area, uint64_t length) const {
  uint64_t start = area.start;
  for (const Region& region : regions_.overlapping(area)) {
    if (region.range.start >= start + length) {
      break;
    }
    start = region.range.end;
  }
  return area.contains(start, length) ? std::optional(start) : std::nullopt;
}

}  // namespace simclock::machine
