#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "guest/machine/layout.h"
#include "guest/machine/mappable.h"
#include "guest/machine/memory/blank_pages.h"
#include "guest/machine/memory/fault_probes.h"
#include "guest/machine/memory/region_table.h"
#include "guest/machine/memory/store_watch.h"
#include "guest/machine/memory/touched_pages.h"
#include "guest/machine/processes/host_processes.h"

namespace simclock::machine {

struct MapRequest {
  uint64_t address = 0;
  uint64_t length = 0;
  int protection = 0;  // As for mmap, like `flags`.
  int flags = 0;
  std::shared_ptr<Mappable> file;  // A shared mapping must have one.
  uint64_t offset = 0;
  bool may_write = true;  // False if a shared mapping's file is open for reading only.

  [[nodiscard]] RegionKind kind() const {
    return (flags & MAP_GROWSDOWN) != 0 ? RegionKind::kGrowsDown : RegionKind::kPlain;
  }
};

struct RemapRequest {
  uint64_t address = 0;
  uint64_t old_length = 0;
  uint64_t new_length = 0;
  int flags = 0;  // As for mremap.
  uint64_t new_address = 0;
};

struct MappingInfo {
  uint64_t start = 0;
  uint64_t end = 0;
  int protection = 0;
  bool shared = false;
  uint64_t offset = 0;
  uint64_t inode = 0;
  std::string name;
};

// Names a word of shared memory, wherever it is mapped.
struct SharedWord {
  uint64_t object = 0;
  uint64_t offset = 0;
};

// Where the loader put things, for /proc/self/stat and its neighbours.
struct ProgramLayout {
  uint64_t program_key = 0;  // The same for processes that are likely to have laid their memory out alike.
  Range code;
  Range interpreter;
  Range arguments;
  Range environment;
  Range heap;  // Ends at the break.
  uint64_t stack_start = 0;
  uint64_t mapping_ceiling = 0;
  std::vector<uint64_t> auxiliary_vector;
};

// Pages that the kernel has used before they were ready.
struct Loan {
  Range range;
  PageAccess access = PageAccess::kLoad;
  Instant fetched = Instant::min();
};

struct Lineage {
  uint64_t founder = 0;  // The same for spaces that came from one another by fork.
  uint64_t forks = 0;    // That this one has made.
  uint64_t number = 0;
};

// What held at a space's last checkpoint, or at its fork if that came later. See Family.
struct Kinship {
  uint64_t head = 0;  // The number of the space whose pages were the same in those ranges.
  std::vector<Range> inherited;
  bool is_from_fork = false;
  bool is_watched = false;  // For writes.
};

// One process's memory. It lives in the worker's own address space if it can, and otherwise in a host process of its
// own; a guest cannot tell which. Except where noted, it may be used only while it has the turn (see Machine).
class AddressSpace {
  // Every wake-up reads these and the first public members, so they share two cache lines.
  HostProcesses& hosts_;
  HostProcess* host_ = nullptr;
  Reach reach_ = Reach::kSlot;

 public:
  // Only for Machine::new_address_space and fork.
  AddressSpace(HostProcesses& hosts, bool fixed_address);
  AddressSpace(const AddressSpace&) = delete;
  AddressSpace& operator=(const AddressSpace&) = delete;
  ~AddressSpace();  // From any host process.

  // These check their arguments, and fail, as the system calls do.
  Result<uint64_t> map(const MapRequest& request);
  Status unmap(uint64_t address, uint64_t length);
  Status protect(uint64_t address, uint64_t length, int protection);
  Result<uint64_t> remap(const RemapRequest& request);
  uint64_t set_break(uint64_t address);
  // For a use of an address where nothing is mapped. Returns whether a mapping of MAP_GROWSDOWN now holds it.
  bool grow_down_to(uint64_t address);
  // MADV_DONTNEED.
  Status discard(Range range);
  Status set_on_fork(Range range, OnFork behaviour, bool wanted = true);
  // What a lock means is the kernel's business.
  Status set_lock(Range range, MemoryLock lock);
  void lock_all(MemoryLock lock);
  // The runs of that part which are not a private mapping's own pages.
  [[nodiscard]] std::vector<Range> parts_from_file(const Region& region, Range part) const;
  // Its private, writable pages count as touched.
  void populate(Range range);

  // A space that roams may also use low memory and its slot's surroundings.
  [[nodiscard]] bool must_roam_for(const MapRequest& request) const;
  [[nodiscard]] bool must_roam_for(const RemapRequest& request) const;
  void roam();
  // The kernel must call `leave_yard` before any step that could need more than Reach::kYard has.
  [[nodiscard]] bool keeps_to_yard() const { return reach_ == Reach::kYard; }
  [[nodiscard]] bool may_need_more_than_yard(const MapRequest& request) const;
  // It may lack the turn after either of these.
  void leave_yard();
  void leave_worker_if_crowded() { hosts_.move_out_if_crowded(*this); }

  // The child does not have the turn.
  Result<std::shared_ptr<AddressSpace>> fork();

  // The rest work from any host process.
  [[nodiscard]] bool has_turn() const { return hosts_.has_turn(*host_); }
  [[nodiscard]] std::vector<MappingInfo> mappings() const;
  [[nodiscard]] uint64_t mapped_bytes() const;
  // These bring `touched` up to date, in all or part. The kernel may call them only at instants that repeat.
  void count_pages();
  void count_pages(Range range);
  // Nothing if the address is in private memory.
  [[nodiscard]] std::optional<SharedWord> shared_word(uint64_t address) const;
  [[nodiscard]] const RegionTable& regions() const { return regions_; }
  [[nodiscard]] bool is_mapped(Range range) const { return regions_.mapped_prefix(range).end == range.end; }
  [[nodiscard]] Slot slot() const { return hosts_.slot(); }
  [[nodiscard]] bool has_low_memory() const { return has_low_memory_; }
  // Whether it has ever had a shared mapping that it could write to.
  [[nodiscard]] bool has_shared_memory() const { return has_shared_memory_; }
  [[nodiscard]] const Lineage& lineage() const { return lineage_; }
  [[nodiscard]] Reach reach() const { return reach_; }
  [[nodiscard]] bool roams() const { return reach_ != Reach::kSlot; }

  ProgramLayout layout;
  TouchedPages touched;
  std::vector<Loan> borrowed;        // By the call that is being served. See `borrow`.
  FaultProbes probes{store_watch_};  // Only under Execution::kPriced, or if it counts copies.
  mutable Kinship kinship;
  MemoryLock lock_of_new_mappings = MemoryLock::kNone;
  uint64_t largest_commitment = kGuestRamBytes;  // The most that one request may ask for.
  uint64_t stack_limit = 0;
  bool counts_copies = false;  // Whether `touched` learns which pages it has ceased to share since a fork.

  // The rest are for this folder alone.
  // For a region that the host has just mapped or given a new protection: withholds the accesses that we must see.
  void guard(const Region& region) const;
  // For a page fault. Returns whether `guard` was the cause, so that the access should be tried again.
  bool lift_guard(uint64_t address, PageAccess access);
  // If not, whether the cause is only that a file's page is not ready: it has yet to come from the guest's disk, to be
  // given room, or to count as dirty.
  [[nodiscard]] bool awaits_page(uint64_t address, PageAccess access) const;
  // The kernel cannot wait in the middle of a copy. So it borrows the part of the range that is in that address's
  // region, and must give it back before the guest runs. It gets nothing if there is no room for that page, or the
  // disk fails to read it.
  Range borrow(uint64_t address, Range range, PageAccess access);
  // For what is borrowed already, and has been closed meanwhile.
  void lend(Range part, PageAccess access);
  void give_back(Range part) const;
  // The host is letting stores through there, and they may change code that another mapping runs.
  void expect_stores(const Region& region, Range part) const;
  [[nodiscard]] std::vector<AddressSpace*> spaces_of_guest() const { return hosts_.spaces(); }
  // See Machine::map_again. From any host process.
  void map_again(uint64_t inode_number);
  // See Machine::drop_copies_from. From any host process.
  void drop_copies_from(uint64_t inode_number, uint64_t offset);
  // Maps a region with no check of whose addresses they are.
  Status install(Region region);
  // Visits runs that hold every written page that `touched` lacks. They may hold some that it has, too.
  // `holder` is the host process that has its pages, or 0 for this one.
  void for_each_uncounted(Range range, int holder, const std::function<void(Range)>& visit) const;
  // For a checkpoint, in its own host process.
  void give_back_blank_pages() const { blank_pages_.give_back(*this); }

 private:
  friend class HostProcesses;

  static constexpr int64_t kUnknownFaults = -1;

  // Whether changing this range would split a mapping, when there are too many already.
  [[nodiscard]] bool cannot_split_for(Range range) const;
  [[nodiscard]] bool has_own_page(const Region& region, uint64_t page) const;
  [[nodiscard]] bool owns(uint64_t address, uint64_t length) const;
  [[nodiscard]] Result<uint64_t> place(uint64_t hint, uint64_t length, int flags) const;
  [[nodiscard]] std::optional<uint64_t> lowest_room(Range area, uint64_t length) const;
  [[nodiscard]] std::optional<uint64_t> find_room(uint64_t length, int flags) const;
  Status change_protection(Range range, int protection);
  void remove(Range range);
  void change_lock(Range range, MemoryLock lock);
  // For regions that are about to change or go.
  void note_locks_in(Range range) const;
  // Before the host drops them.
  void release_pages(Range range);
  [[nodiscard]] bool wants_probes() const;
  void probe_private_pages(Range range);
  // For a store that faulted. Returns whether a probe was the cause.
  bool meet_probe(const Region& region, uint64_t address);
  void note_more_regions();
  void remove_probes(Range range);
  // In a child's own process, before anything else.
  void finish_fork();
  // The one at the start of the range, as far as Linux would have it as one mapping.
  [[nodiscard]] Range extent_of_mapping(Range range) const;
  [[nodiscard]] Result<uint64_t> place_moved(const RemapRequest& request) const;
  void move_pages(const Region& source, Range moved, uint64_t to);
  Result<uint64_t> move_mapping(const Region& source, const RemapRequest& request);

  bool has_low_memory_;
  bool has_shared_memory_ = false;
  RegionTable regions_;
  std::vector<Range> omitted_;  // By its fork. The host has them until `finish_fork`.
  Lineage lineage_;
  int64_t faults_at_last_count_ = kUnknownFaults;  // Those of its host process.
  mutable StoreWatch store_watch_;                 // It only follows what the host has open.
  mutable BlankPages blank_pages_;
};

}  // namespace simclock::machine
