#include "guest/machine/memory/host_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <fstream>
#include <iterator>
#include <string>

#include "base/error.h"
#include "base/sparse_memory.h"
#include "guest/machine/arena.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/memory/write_watch.h"
#include "guest/machine/translation/meter.h"

extern "C" const uint8_t simclock_vdso_start[], simclock_vdso_end[];

namespace simclock::machine {

void fail_on_host(const char* doing) {
  const int error = errno;
  Arena::current = nullptr;
  std::string message = std::string("the host refused to ") + doing + ": " + std::strerror(error);
  if (error == ENOMEM) {
    message += " (" + cause_of_refused_memory() + ")";
  }
  fatal(message);
}

namespace host_memory {
namespace {

// One sparse file for the whole worker: the vDSO, the packed arenas, then each slot's other arena.
int shared_file = -1;
constexpr uint64_t kSharedFileBytes = (guest::kSlotCount + 1) * kArenaBytes;

// Counting them takes up to 30 ms, so between counts each change is taken to add two.
size_t most_mappings_now = 0;
void note_change() { most_mappings_now += 2; }

off_t file_offset(uint64_t arena_address) {
  if (kPackedArenas.contains(arena_address)) {
    return static_cast<off_t>(kHugePageSize + arena_address - kPackedArenas.start);
  }
  const Slot slot = Slot::holding(arena_address);
  return static_cast<off_t>((slot.number() + 1) * kArenaBytes + arena_address - slot.arena().start);
}

// Gives 0 or an errno.
int try_to_map(Range range) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE;
  if (mmap(range.data(), range.size(), PROT_NONE, flags, -1, 0) != range.data()) {
    return errno;
  }
  munmap(range.data(), range.size());
  return 0;
}

void require_free(Range range) {
  const int error = try_to_map(range);
  if (error == ENOMEM) {
    throw InputError(cause_of_refused_memory());
  }
  if (error == EEXIST) {
    throw InputError(
        "this host puts libraries at the addresses that guests need: its address layout must not be the legacy one "
        "(vm.legacy_va_layout)");
  }
  if (error != 0) {
    throw InputError("this host forbids the low addresses that guests need (vm.mmap_min_addr may be 65536 at most)");
  }
}

void write_vdso() {
  Bytes image(simclock_vdso_start, simclock_vdso_end);
  const struct {
    const translation::Meter* meter = &translation::meter;
    void (*call)() = simclock_call_entry;
    void (*clock)() = simclock_clock_entry;
  } entries;
  image.resize(kVdsoBytes - sizeof entries);
  append(image, bytes_of(entries));
  if (pwrite(shared_file, image.data(), image.size(), 0) != static_cast<ssize_t>(image.size())) {
    throw_errno("writing the guests' vDSO");
  }
}

void map_or_fail(Range range, int protection, int flags, int descriptor, uint64_t offset) {
  note_change();
  if (mmap(range.data(), range.size(), protection, flags | MAP_FIXED | MAP_NORESERVE, descriptor,
           static_cast<off_t>(offset)) == MAP_FAILED) {
    fail_on_host(errno == EPERM ? "map a guest's file (is its folder mounted noexec?)" : "map a guest's memory");
  }
}

// Execute-only pages would be unreadable on some hosts and not on others.
int host_protection(int protection) { return (protection & PROT_EXEC) != 0 ? protection | PROT_READ : protection; }

Range within_reach(Range range) {
  if (is_alone || Arena::current == nullptr || !kGuestsHighAddresses.contains(range.start) ||
      kPackedArenas.contains(range.start)) {
    return range;
  }
  const Slot slot = Slot::holding(reinterpret_cast<uint64_t>(Arena::current));
  return range.within({slot.whole().start, slot.yard().end});
}

void map_shared(Range arena) {
  map_or_fail(arena, PROT_READ | PROT_WRITE, MAP_SHARED, shared_file, file_offset(arena.start));
  madvise(arena.data(), arena.size(), MADV_DONTDUMP);
}

}  // namespace

bool is_in_guests_way() { return try_to_map(kGuestsHighAddresses) == EEXIST; }

void prepare() {
  require_free(kLowMemory);
  require_free(kGuestsHighAddresses);
  static const FileDescriptor file = make_sparse_memory_file("simclock-arenas", kSharedFileBytes);
  shared_file = file.get();
  write_vdso();
  WriteWatch::prepare();
  map_shared(kPackedArenas);
}

void* allocate(size_t size, int flags) {
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | flags, -1, 0);
  if (memory == MAP_FAILED) {
    fail_on_host("give the worker memory");
  }
  return memory;
}

void map_arena(Slot slot) { map_shared(slot.arena()); }

void unmap_other_packed_arenas(Slot slot) {
  munmap(kPackedArenas.data(), slot.packed_arena().start - kPackedArenas.start);
  unmap({slot.packed_arena().end, kPackedArenas.end});
}

void use_huge_pages(Range range) {
  constexpr int kCollapse =
      25;  // MADV_COLLAPSE, since Linux 6.1. It works even where shared memory gets none by itself.
  for (uint64_t page = range.start / kHugePageSize * kHugePageSize; page < range.end; page += kHugePageSize) {
    madvise(reinterpret_cast<void*>(page), kHugePageSize, kCollapse);
  }
}

void drop_arena(Slot slot) {
  unmap(slot.arena());
  for (const Range part : {slot.packed_arena(), slot.arena()}) {
    fallocate(shared_file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, file_offset(part.start),
              static_cast<off_t>(part.size()));
  }
}

Range first_used_arena_pages(Range range) {
  const off_t from = file_offset(range.start);
  const off_t data = lseek(shared_file, from, SEEK_DATA);
  if (data < 0) {
    return {};
  }
  const off_t hole = lseek(shared_file, data, SEEK_HOLE);
  return range.within({range.start + (data - from), range.start + (hole - from)});
}

Status map(const Region& region) {
  const Range range = within_reach(region.range);
  if (range.empty()) {
    return {};
  }
  const int protection = host_protection(region.protection);
  if (region.kind == RegionKind::kVdso) {
    map_or_fail(range, protection, MAP_PRIVATE, shared_file, 0);
  } else if (region.file) {
    const int descriptor = TRY(region.file->host_descriptor(region.shared && region.may_write));
    map_or_fail(range, protection, region.shared ? MAP_SHARED : MAP_PRIVATE, descriptor, region.offset);
  } else {
    map_or_fail(range, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    // With a huge page, a guest would seem to have touched more on one host than on another.
    madvise(range.data(), range.size(), MADV_NOHUGEPAGE);
  }
  return {};
}

void unmap(Range range) {
  range = within_reach(range);
  note_change();
  if (!range.empty() && munmap(range.data(), range.size()) != 0) {
    fail_on_host("unmap a guest's memory");
  }
}

void protect(Range range, int protection) {
  range = within_reach(range);
  note_change();
  if (!range.empty() && mprotect(range.data(), range.size(), host_protection(protection)) != 0) {
    fail_on_host("protect a guest's memory");
  }
}

void discard(Range range) {
  if (range = within_reach(range); !range.empty()) {
    madvise(range.data(), range.size(), MADV_DONTNEED);
  }
}

void move(Range from, uint64_t to) {
  WriteWatch::stop(from);
  note_change();
  note_change();
  if (mremap(from.data(), from.size(), from.size(), MREMAP_MAYMOVE | MREMAP_FIXED, host_pointer(to)) != MAP_FAILED) {
    return;
  }
  if (errno != EFAULT || from.size() == kPageSize) {
    fail_on_host("move a guest's memory");
  }
  // One of our regions can be several of the host's, and those move only one at a time.
  const uint64_t half = page_floor(from.size() / 2);
  move({from.start, from.start + half}, to);
  move({from.start + half, from.end}, to + half);
}

// Translated code goes by the base register alone where the rest is small, and does not look at the top bits.
uint64_t guests_address(uint64_t address) {
  const uint64_t original = address - low_memory.displacement();
  const bool was_displaced =
      (original + kLowMemory.start) % std::bit_ceil(kUserAddressLimit) < kDisplaced.end + 2 * kLowMemory.start;
  return was_displaced ? original : address;
}

size_t count_mappings() {
  std::ifstream maps("/proc/self/maps");
  if (!maps) {
    fail_on_host("list the worker's mappings");
  }
  return most_mappings_now = std::count(std::istreambuf_iterator<char>(maps), {}, '\n');
}

size_t mapping_limit() {
  size_t limit = 65530;
  std::ifstream("/proc/sys/vm/max_map_count") >> limit;
  return limit;
}

// The last eighth is for those that are made elsewhere.
bool has_room_for_mappings(size_t more) {
  static const size_t most = mapping_limit() / 8 * 7;
  return most_mappings_now + more <= most || count_mappings() + more <= most;
}

void check_bus_error(const Region* region, uint64_t address) {
  if (region == nullptr || !region->file) {
    return;
  }
  const Result<int> descriptor = region->file->host_descriptor(false);
  struct stat status {};
  if (descriptor && fstat(*descriptor, &status) == 0 &&
      page_floor(region->offset + address - region->range.start) < static_cast<uint64_t>(status.st_size)) {
    errno = EIO;
    fail_on_host("read, or find room on its disk for, a guest's mapped file");
  }
}

// madvise reports the holes in these ranges as an error, but still does the rest.
void exclude_guests_from_fork() {
  madvise(kLowMemory.data(), kLowMemory.size(), MADV_DONTFORK);
  madvise(kAnnexes.data(), kAnnexes.size(), MADV_DONTFORK);
  madvise(kAllSlots.data(), kAllSlots.size(), MADV_DONTFORK);
}

void include_in_fork(Range range) { madvise(range.data(), range.size(), MADV_DOFORK); }

}  // namespace host_memory
}  // namespace simclock::machine
