// AddressSpace's part that does mremap.

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "guest/machine/address_space.h"
#include "guest/machine/memory/host_memory.h"

namespace simclock::machine {
namespace {

constexpr int kChoosesPlace = MREMAP_FIXED | MREMAP_DONTUNMAP;
constexpr uint64_t kMostCopiedToMove = 4 * kMiB;

bool is_well_formed(const RemapRequest& request) {
  const bool may_move = (request.flags & MREMAP_MAYMOVE) != 0;
  return (request.flags & ~(MREMAP_MAYMOVE | kChoosesPlace)) == 0 && is_page_aligned(request.address) &&
         request.new_length != 0 && (may_move || (request.flags & kChoosesPlace) == 0) &&
         ((request.flags & MREMAP_DONTUNMAP) == 0 || request.old_length == request.new_length);
}

}  // namespace

bool AddressSpace::must_roam_for(const RemapRequest& request) const {
  const Range added{page_ceil(request.address + request.old_length), page_ceil(request.address + request.new_length)};
  const bool stays = (request.flags & kChoosesPlace) == 0 &&
                     (added.empty() || (owns(request.address, request.new_length) && regions_.is_free(added)));
  const bool is_fixed = (request.flags & MREMAP_FIXED) != 0;
  return (request.flags & MREMAP_MAYMOVE) != 0 && !stays &&
         must_roam_for(MapRequest{.address = is_fixed ? request.new_address : 0,
                                  .length = request.new_length,
                                  .flags = is_fixed ? MAP_FIXED : 0});
}

Result<uint64_t> AddressSpace::remap(const RemapRequest& unrounded) {
  RemapRequest request = unrounded;
  request.old_length = page_ceil(request.old_length);
  request.new_length = page_ceil(request.new_length);
  if (!is_well_formed(request)) {
    return Errno{EINVAL};
  }
  const Region* found = regions_.find(request.address);
  if (found == nullptr || !owns(request.address, request.old_length)) {
    return Errno{EFAULT};
  }
  const Range old{request.address, request.address + request.old_length};
  const bool must_move = (request.flags & kChoosesPlace) != 0;
  if (!must_move && request.new_length <= old.size()) {
    remove({old.start + request.new_length, old.end});
    return old.start;
  }
  if (!extent_of_mapping(old).contains(old.start, std::min(old.size(), request.new_length))) {
    return Errno{EFAULT};
  }
  if (old.empty() && !found->shared) {
    return Errno{EINVAL};
  }
  Region source = found->over(old);
  // It may span several regions, and the program may have written to any.
  source.ever_writable |= std::ranges::any_of(regions_.overlapping(old), &Region::ever_writable);
  const Range added{old.end, old.start + request.new_length};
  if (!must_move && owns(old.start, request.new_length) && regions_.is_free(added)) {
    TRY(install(source.over(added)));
    return old.start;
  }
  return (request.flags & MREMAP_MAYMOVE) != 0 ? move_mapping(source, request) : Errno{ENOMEM};
}

Range AddressSpace::extent_of_mapping(Range range) const {
  const Region* last = regions_.find(range.start);
  while (last->file && last->range.end < range.end) {
    const Region* next = regions_.find(last->range.end);
    if (next == nullptr || !next->file || next->file->inode_number() != last->file->inode_number() ||
        !last->leads_into(*next)) {
      break;
    }
    last = next;
  }
  return {range.start, last->range.end};
}

// The host keeps what it has moved as a mapping apart, and allows only so many. A copy joins its neighbours.
void AddressSpace::move_pages(const Region& source, Range moved, uint64_t to) {
  count_pages(moved);
  remove_probes(moved);
  if (source.is_anonymous() && source.protection == (PROT_READ | PROT_WRITE) && moved.size() <= kMostCopiedToMove) {
    for (uint64_t page = moved.start; page < moved.end; page += kPageSize) {
      if (touched.contains(page)) {
        std::memcpy(host_pointer(to + page - moved.start), host_pointer(page), kPageSize);
      }
    }
    madvise(moved.data(), moved.size(), MADV_DONTNEED);
  } else {
    const Range arrived{to, to + moved.size()};
    host_memory::move(moved, to);
    // It may have been several regions, of which only some were closed to loads. And the watch goes by address.
    if (source.file && (source.file->watches_loads() || source.file->watches_stores())) {
      host_memory::protect(arrived, source.protection);
      guard(regions_.find(to)->over(arrived));
    }
  }
  touched.move(moved, to);
  if (counts_copies) {
    probe_private_pages({to, to + moved.size()});
  }
}

// At the top of a gap, a mapping that grows would have to move again each time. So it gets room to double.
Result<uint64_t> AddressSpace::place_moved(const RemapRequest& request) const {
  if ((request.flags & MREMAP_FIXED) != 0) {
    return place(request.new_address, request.new_length, MAP_FIXED);
  }
  const bool creeps = request.old_length < request.new_length && request.new_length < 2 * request.old_length;
  return place(creeps ? find_room(2 * request.new_length, 0).value_or(0) : 0, request.new_length, 0);
}

Result<uint64_t> AddressSpace::move_mapping(const Region& source, const RemapRequest& request) {
  const uint64_t start = TRY(place_moved(request));
  Region target = source;
  target.range = {start, start + request.new_length};
  if (!target.range.within(source.range).empty()) {
    return Errno{EINVAL};
  }
  TRY(install(target));
  if (!source.range.empty()) {
    move_pages(source, source.range.within({0, source.range.start + request.new_length}), start);
  }
  if ((request.flags & MREMAP_DONTUNMAP) != 0) {
    Region left = source;
    left.lock = MemoryLock::kNone;
    TRY(install(left));
  } else {
    remove(source.range);
  }
  return start;
}

}  // namespace simclock::machine
