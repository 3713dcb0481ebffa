#include "guest/machine/address_space.h"

#include <sys/mman.h>

#include <algorithm>
#include <limits>
#include <map>
#include <utility>

#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/memory/own_pages.h"
#include "guest/machine/memory/snapshot.h"
#include "guest/machine/memory/write_watch.h"
#include "guest/machine/translation/space_code.h"

namespace simclock::machine {
namespace {

using translation::SpaceCode;

constexpr int kAccessBits = PROT_READ | PROT_WRITE | PROT_EXEC;
constexpr int kProtSem = 8;
// Most children end before any checkpoint, and a small one is soon read.
constexpr uint64_t kLeastBytesWatchedFromAFork = 16 * kMiB;

bool fits_address_space(uint64_t address, uint64_t length) {
  return Range{0, kUserAddressLimit}.contains(address, length);
}

// Linux's heuristic: only a single request beyond all of memory is refused.
bool overcommits(const MapRequest& request, uint64_t largest) {
  return (request.protection & PROT_WRITE) != 0 && (request.flags & MAP_TYPE) == MAP_PRIVATE &&
         (request.flags & MAP_NORESERVE) == 0 && request.length > largest;
}

std::string name_of(const Region& region) {
  switch (region.kind) {
    case RegionKind::kHeap:
      return "[heap]";
    case RegionKind::kStack:
      return "[stack]";
    case RegionKind::kVdso:
      return "[vdso]";
    default:
      return region.file ? region.file->guest_path() : "";
  }
}

// As on Linux, a child has faults of its own wherever its parent can have no pages of its own.
bool child_faults_afresh(const Region& region) {
  return region.file && !region.may_have_own_pages() &&
         (region.file->is_in_memory() ? region.shared : !region.ever_code && region.file->watches_loads());
}

void give_own_page_tables(RegionTable& regions) {
  std::map<const Mappable*, std::shared_ptr<Mappable>> made;
  regions.update({0, kUserAddressLimit}, [&](Region& region) {
    if (child_faults_afresh(region)) {
      std::shared_ptr<Mappable>& own = made[region.file.get()];
      own = own ? own : region.file->for_child();
      region.file = own ? own : region.file;
    }
  });
}

}  // namespace

AddressSpace::AddressSpace(HostProcesses& hosts, bool fixed_address)
    : hosts_(hosts), touched(&hosts.touched_bytes()), has_low_memory_(fixed_address), regions_(hosts.slot().user()) {
  layout.mapping_ceiling = slot().user().end;
  lineage_.founder = lineage_.number = hosts.number_space();
}

AddressSpace::~AddressSpace() {
  note_locks_in(kAllAddresses);
  SpaceCode::forget(*this);
  hosts_.vacate(*this);
}

Result<uint64_t> AddressSpace::map(const MapRequest& request) {
  const bool shared = (request.flags & MAP_TYPE) != MAP_PRIVATE;
  const bool writable = (request.protection & PROT_WRITE) != 0;
  if (request.length == 0 || !is_page_aligned(request.offset) || (shared && !request.file) ||
      (request.file && request.kind() == RegionKind::kGrowsDown)) {
    return Errno{EINVAL};
  }
  if (request.length > kAllSlots.size() || overcommits(request, largest_commitment) || regions_.size() >= kMaxRegions) {
    return Errno{ENOMEM};
  }
  const uint64_t length = page_ceil(request.length);
  if (request.file && request.offset > std::numeric_limits<int64_t>::max() - length) {
    return Errno{EOVERFLOW};
  }
  if (shared && writable && !request.may_write) {
    return Errno{EACCES};
  }
  const uint64_t start = TRY(place(request.address, length, request.flags));
  // The kernel's own small mappings get here in a full slot. They would not make any other space roam either.
  if (keeps_to_yard() && !slot().user().contains(start) && !kLowMemory.contains(start) &&
      (!shared || start != slot().yard().start)) {
    return Errno{ENOMEM};
  }
  const Region region{.range = {start, start + length},
                      .file = request.file,
                      .offset = request.file ? request.offset : 0,
                      .protection = static_cast<uint8_t>(request.protection & kAccessBits),
                      .kind = request.kind(),
                      .lock = (request.flags & MAP_LOCKED) != 0 ? MemoryLock::kWhole : lock_of_new_mappings,
                      .shared = shared,
                      .may_write = !shared || request.may_write};
  TRY(install(region));
  return start;
}

Status AddressSpace::install(Region region) {
  const Range range = region.range;
  note_locks_in(range);
  release_pages(region.range);
  SpaceCode::forget(*this, region.range);
  TRY(host_memory::map(region));
  region.ever_code |= (region.protection & PROT_EXEC) != 0;
  region.ever_writable |= (region.protection & PROT_WRITE) != 0;
  has_shared_memory_ |= region.shared && region.may_write;
  guard(region);
  regions_.insert(std::move(region));
  note_locks_in(range);
  note_more_regions();
  return {};
}

// It cannot wait for the space's next turn: a truncation, for one, takes away the pages that are mapped at that moment.
void AddressSpace::map_again(uint64_t inode_number) {
  struct Task {
    const AddressSpace& space;
    uint64_t inode_number;
    [[nodiscard]] bool operator()(const Region& region) const {
      return region.file && region.file->inode_number() == inode_number;
    }
  };
  const auto work = [](void* context) {
    const Task& concerns = *static_cast<Task*>(context);
    for (const Region& region : concerns.space.regions().all()) {
      if (concerns(region)) {
        SpaceCode::forget(concerns.space, region.range);
        map_keeping_own_pages(region);
        concerns.space.guard(region);
      }
    }
  };
  if (const auto task = std::make_unique<Task>(Task{*this, inode_number}); std::ranges::any_of(regions_.all(), *task)) {
    HostProcesses::visit(*this, work, task.get());
  }
}

void AddressSpace::drop_copies_from(uint64_t inode_number, uint64_t offset) {
  struct Task {
    AddressSpace& space;
    std::vector<Range> parts;
  };
  const auto task = std::make_unique<Task>(Task{*this, {}});
  for (const Region& region : regions_.all()) {
    if (region.may_have_own_pages() && region.file && region.file->inode_number() == inode_number) {
      if (const Range part = region.addresses_of({offset, UINT64_MAX}); !part.empty()) {
        task->parts.push_back(part);
      }
    }
  }
  const auto work = [](void* context) {
    const Task& drop = *static_cast<Task*>(context);
    for (const Range part : drop.parts) {
      std::ignore = drop.space.discard(part);
    }
  };
  if (!task->parts.empty()) {
    HostProcesses::visit(*this, work, task.get());
  }
}

void AddressSpace::guard(const Region& region) const {
  store_watch_.on_mapped(region);
  probes.guard(region, region.range);
  expect_stores(region, region.range);
}

void AddressSpace::expect_stores(const Region& region, Range part) const {
  if (region.stores_to_file() && region.file->is_translated()) [[unlikely]] {
    hosts_.forget_changed_code(region.file->inode_number(), region.offsets_of(part));
  }
}

bool AddressSpace::lift_guard(uint64_t address, PageAccess access) {
  const Region* region = regions_.find(address);
  if (region == nullptr) {
    return false;
  }
  if (access == PageAccess::kStore && (region->protection & PROT_WRITE) != 0 && meet_probe(*region, address)) {
    return true;
  }
  if (awaits_page(address, access)) {
    return false;
  }
  if (const Range opened = store_watch_.on_fault(regions_, *region, address, access); !opened.empty()) {
    probes.guard(*region, opened);
  } else if (access != PageAccess::kStore || !SpaceCode::on_store_fault(*this, *region, address)) {
    return false;
  }
  hosts_.note_more_mappings();
  return true;
}

// A page that has only been populated is not the process's own on the host.
bool AddressSpace::has_own_page(const Region& region, uint64_t page) const {
  if (region.shared || !region.ever_writable) {
    return false;
  }
  bool found = touched.contains(page);
  if (!found) {
    OwnPages().for_each({page, page + kPageSize}, [&](Range /*run*/) { found = true; });
  }
  return found;
}

bool AddressSpace::awaits_page(uint64_t address, PageAccess access) const {
  const Region* region = regions_.find(address);
  return region != nullptr && StoreWatch::awaits_page(*region, address, access) &&
         !has_own_page(*region, page_floor(address));
}

std::vector<Range> AddressSpace::parts_from_file(const Region& region, Range part) const {
  std::vector<Range> own;
  if (!region.shared && region.ever_writable && !part.empty()) {
    touched.append_runs_in(part, own);
    OwnPages().for_each(part, [&](Range run) { own.push_back(run); });
    std::ranges::sort(own, {}, &Range::start);
  }
  own.push_back({part.end, part.end});
  std::vector<Range> parts;
  for (const Range run : own) {
    if (part.start < run.start) {
      parts.push_back({part.start, run.start});
    }
    part.start = std::max(part.start, run.end);
  }
  return parts;
}

Range AddressSpace::borrow(uint64_t address, Range range, PageAccess access) {
  const Region& region = *regions_.find(address);
  Loan loan{region.range.within({page_floor(range.start), page_ceil(range.end)}), access};
  const bool serves_call = Machine::current().serves_call;
  for (const Range run : parts_from_file(region, loan.range)) {
    const uint64_t offset = region.offsets_of(run).start;
    auto [bytes, at] = serves_call ? region.file->fetch(offset, run.size()) : Mappable::Fetched{run.size()};
    loan.fetched = std::max(loan.fetched, at);
    if (region.shared && access == PageAccess::kStore) {
      bytes = region.file->take_room(offset, bytes);
    } else if (serves_call) {
      bytes = region.file->fill_holes(offset, bytes);
    }
    if (bytes < run.size()) {
      loan.range.end = run.start + bytes;
      break;
    }
  }
  // A call that gets nothing still waits for the disk's answer.
  if (loan.range.contains(address)) {
    lend(loan.range, access);
  } else {
    loan.range = {};
  }
  if (!serves_call) {
    return loan.range;
  }
  if (Loan* last = borrowed.empty() ? nullptr : &borrowed.back(); last != nullptr && last->access == access &&
                                                                  last->range.start <= loan.range.start &&
                                                                  loan.range.start <= last->range.end) {
    last->range.end = std::max(last->range.end, loan.range.end);
    last->fetched = std::max(last->fetched, loan.fetched);
  } else {
    borrowed.push_back(loan);
  }
  return loan.range;
}

void AddressSpace::lend(Range part, PageAccess access) {
  const Region& region = *regions_.find(part.start);
  store_watch_.let_through(region, part, access);
  probes.guard(region, part);
}

void AddressSpace::give_back(Range part) const { store_watch_.on_mapped(regions_.find(part.start)->over(part)); }

Status AddressSpace::unmap(uint64_t address, uint64_t length) {
  if (!is_page_aligned(address) || length == 0 || !fits_address_space(address, length)) {
    return Errno{EINVAL};
  }
  const Range range{address, page_ceil(address + length)};
  if (const Region* around = regions_.find(address);
      around != nullptr && around->range.start < address && range.end < around->range.end && cannot_split_for(range)) {
    return Errno{ENOMEM};
  }
  remove(range.within(slot().user()));
  remove(range.within(kLowMemory));
  for (const Range side : slot().surroundings()) {
    remove(range.within(side));
  }
  return {};
}

Status AddressSpace::protect(uint64_t address, uint64_t length, int protection) {
  if (!is_page_aligned(address) || (protection & ~(kAccessBits | kProtSem | PROT_GROWSDOWN)) != 0) {
    return Errno{EINVAL};
  }
  if (length == 0) {
    return {};
  }
  if (!owns(address, length)) {
    return Errno{ENOMEM};
  }
  Range wanted{address, page_ceil(address + length)};
  if ((protection & PROT_GROWSDOWN) != 0) {
    const Region* stack = regions_.find(address);
    if (stack == nullptr || (stack->kind != RegionKind::kStack && stack->kind != RegionKind::kGrowsDown)) {
      return Errno{stack == nullptr ? ENOMEM : EINVAL};
    }
    wanted.start = stack->range.start;
  }
  if (cannot_split_for(wanted)) {
    return Errno{ENOMEM};
  }
  // As on Linux, what comes before a hole is changed even though the call fails.
  const Range mapped = regions_.mapped_prefix(wanted);
  if (!mapped.empty()) {
    TRY(change_protection(mapped, protection & kAccessBits));
  }
  return mapped.end == wanted.end ? Status{} : Errno{ENOMEM};
}

Status AddressSpace::change_protection(Range range, int protection) {
  const bool writable = (protection & PROT_WRITE) != 0;
  for (const Region& region : regions_.overlapping(range)) {
    if (writable && region.shared) {
      if (!region.may_write) {
        return Errno{EACCES};
      }
      region.file->on_writable();
    }
  }
  if (!writable || (protection & PROT_EXEC) != 0) {
    count_pages(range);
  }
  if ((protection & PROT_EXEC) != 0) {
    remove_probes(range);
  }
  note_locks_in(range);
  SpaceCode::forget(*this, range);
  host_memory::protect(range, protection);
  regions_.update(range, [&](Region& region) {
    region.ever_writable |= writable;
    region.ever_code |= (protection & PROT_EXEC) != 0;
    region.protection = protection;
    guard(region);
  });
  note_more_regions();
  return {};
}

uint64_t AddressSpace::set_break(uint64_t address) {
  Range& heap = layout.heap;
  if (address < heap.start || address - heap.start > largest_commitment) {
    return heap.end;
  }
  const Range added{page_ceil(heap.end), page_ceil(address)};
  if (added.empty()) {
    remove({added.end, added.start});
  } else if (!regions_.is_free({added.start, added.end + kPageSize}) || !install({.range = added,
                                                                                  .protection = PROT_READ | PROT_WRITE,
                                                                                  .kind = RegionKind::kHeap,
                                                                                  .lock = lock_of_new_mappings})) {
    return heap.end;
  }
  return heap.end = address;
}

Status AddressSpace::discard(Range range) {
  if (!owns(range.start, range.size())) {
    return Errno{ENOMEM};
  }
  release_pages(range);
  host_memory::discard(range);
  SpaceCode::forget(*this, range);
  for (const Region& region : regions_.overlapping(range)) {
    if (region.file) {
      guard(region.over(region.range.within(range)));
    }
  }
  return is_mapped(range) ? Status{} : Errno{ENOMEM};
}

Status AddressSpace::set_on_fork(Range range, OnFork behaviour, bool wanted) {
  if (!owns(range.start, range.size())) {
    return Errno{ENOMEM};
  }
  const auto has_file = [](const Region& region) { return region.file != nullptr; };
  if (behaviour == OnFork::kWipe && wanted && std::ranges::any_of(regions_.overlapping(range), has_file)) {
    return Errno{EINVAL};
  }
  regions_.update(range, [&](Region& region) {
    (behaviour == OnFork::kOmit ? region.omitted_on_fork : region.wiped_on_fork) = wanted;
  });
  return is_mapped(range) ? Status{} : Errno{ENOMEM};
}

Status AddressSpace::set_lock(Range range, MemoryLock lock) {
  if (!owns(range.start, range.size()) || cannot_split_for(range)) {
    return Errno{ENOMEM};
  }
  const Range mapped = regions_.mapped_prefix(range);
  if (!mapped.empty()) {
    change_lock(mapped, lock);
    note_more_regions();
  }
  return mapped.end == range.end ? Status{} : Errno{ENOMEM};
}

void AddressSpace::lock_all(MemoryLock lock) { change_lock(kAllAddresses, lock); }

void AddressSpace::change_lock(Range range, MemoryLock lock) {
  regions_.update(range, [&](Region& region) {
    if (std::exchange(region.lock, lock) != lock && region.file) {
      region.file->on_lock_change();
    }
  });
}

void AddressSpace::note_locks_in(Range range) const {
  for (const Region& region : regions_.overlapping(range)) {
    if (region.lock != MemoryLock::kNone && region.file) {
      region.file->on_lock_change();
    }
  }
}

Result<std::shared_ptr<AddressSpace>> AddressSpace::fork() {
  auto child = std::make_shared<AddressSpace>(hosts_, has_low_memory_);
  child->reach_ = reach_;
  child->has_shared_memory_ = has_shared_memory_;
  child->layout = layout;
  child->lineage_.founder = lineage_.founder;
  ++lineage_.forks;
  child->regions_ = regions_;
  child->lock_all(MemoryLock::kNone);
  give_own_page_tables(child->regions_);
  child->store_watch_.inherit(store_watch_);
  child->stack_limit = stack_limit;
  child->largest_commitment = largest_commitment;
  child->counts_copies = counts_copies;
  count_pages();
  const bool watches_child = kinship.is_watched && touched.bytes() >= kLeastBytesWatchedFromAFork;
  child->kinship =
      watches_child ? Kinship{lineage_.number, {kAllAddresses}, true, true} : Kinship{.is_from_fork = true};
  touched.share_with(child->touched, counts_copies ? child->lineage_.number : 0);
  probe_private_pages({0, kUserAddressLimit});
  child->probes.inherit(probes);
  for (const Region& region : regions_.all()) {
    expect_stores(region, region.range);
    if (region.omitted_on_fork || region.wiped_on_fork) {
      child->touched.remove(region.range);
    }
    // It cannot wait for the child's first turn, which a checkpoint may bring forward.
    if (region.omitted_on_fork) {
      child->regions_.erase(region.range);
      child->store_watch_.on_unmapped(region.range);
      child->omitted_.push_back(region.range);
    }
  }
  hosts_.house_fork(*child);
  return child;
}

void AddressSpace::finish_fork() {
  for (const Region& region : regions_.all()) {
    if (region.wiped_on_fork) {
      madvise(region.range.data(), region.range.size(), MADV_DONTNEED);
    } else if (child_faults_afresh(region)) {
      store_watch_.on_mapped(region);
    } else if (kinship.is_from_fork && kinship.is_watched && WriteWatch::suits(region)) {
      WriteWatch::watch_all(region.range, OwnPages().pagemap());
    }
  }
  kinship.is_watched = false;  // A restore forks it again, but from another space.
  for (const Range range : std::exchange(omitted_, {})) {
    host_memory::unmap(range);
  }
}

std::vector<MappingInfo> AddressSpace::mappings() const {
  std::vector<MappingInfo> list;
  const Region* last = nullptr;
  for (const Region& region : regions_.all()) {
    // The table keeps a file's part that has been code, or that another call mapped, apart from the rest, which Linux
    // does not.
    if (last != nullptr && region.file && last->file && last->file->open_file() == region.file->open_file() &&
        last->leads_into(region)) {
      list.back().end = region.range.end;
    } else {
      list.push_back({region.range.start, region.range.end, region.protection, region.shared, region.offset,
                      region.file ? region.file->inode_number() : 0, name_of(region)});
    }
    last = &region;
  }
  return list;
}

uint64_t AddressSpace::mapped_bytes() const { return regions_.mapped_bytes(); }

std::optional<SharedWord> AddressSpace::shared_word(uint64_t address) const {
  const Region* region = regions_.find(address);
  if (region == nullptr || !region->shared) {
    return std::nullopt;
  }
  return SharedWord{region->file->inode_number(), region->offset + address - region->range.start};
}

bool AddressSpace::cannot_split_for(Range range) const {
  const auto splits = [this](uint64_t edge) {
    const Region* region = regions_.find(edge);
    return region != nullptr && region->range.start < edge;
  };
  return regions_.size() >= kMaxRegions && (splits(range.start) || splits(range.end));
}

void AddressSpace::remove(Range range) {
  // What lies outside the slot may be another guest's, so the table is asked first.
  if (!regions_.is_free(range)) {
    note_locks_in(range);
    release_pages(range);
    SpaceCode::forget(*this, range);
    host_memory::unmap(range);
    store_watch_.on_unmapped(range);
    regions_.erase(range);
    note_more_regions();
  }
}

}  // namespace simclock::machine
