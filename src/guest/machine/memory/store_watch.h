#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "guest/machine/memory/region_table.h"
#include "guest/machine/page_access.h"

namespace simclock::machine {

// Pages that have ceased to be at hand, in all of a guest's files. Each space catches up with it before it runs.
struct LostPages {
  // For pages of the guest's cache. See Mappable::offsets_of_cached.
  void add(Range pages) { latest[count++ % latest.size()] = pages; }
  void add_any() { count += latest.size() + 1; }

  uint64_t count = 0;
  std::array<Range, 32> latest;
};

// Tells a file that asks for it which of its bytes a shared mapping is about to change. The host keeps such a mapping
// read-only, and each first store to a stretch of it faults. A mapping whose file watches loads starts with no access
// at all. One for each address space.
//
// Only what is ready for an access is ever opened to it. So a guest cannot tell what is open, and all of it may be
// closed again at any time.
class StoreWatch {
 public:
  static bool watches_loads(const Region& region);
  static bool watches_stores(const Region& region);

  StoreWatch();
  ~StoreWatch();
  // For a fork.
  void inherit(const StoreWatch& parent);

  // For a region that has just been mapped or given a new protection.
  void on_mapped(const Region& region);
  void on_unmapped(Range range);
  // Whether the access is allowed, but the file's page is not ready for it.
  static bool awaits_page(const Region& region, uint64_t address, PageAccess access);
  // For a fault that awaits no page. Gives what it has opened, which is nothing unless the fault was of our making.
  Range on_fault(const RegionTable& regions, const Region& region, uint64_t address, PageAccess access);
  // Lets the access through in that part, whether or not it is ready, until `on_mapped` closes it.
  void let_through(const Region& region, Range part, PageAccess access);
  // For a page of a private region that something else watches. One that is closed to loads stays so, since the file's
  // cache may lack it.
  void set_stores(const Region& region, uint64_t page, bool are_let_through) const;
  // Announces stores to this part of a shared region, and lets them through.
  void open(const Region& region, Range part);
  // If `round` is new, what was opened to stores must fault again, and so must loads of what has been lost.
  void catch_up(const RegionTable& regions, uint64_t round, const LostPages& lost);

  // For a space that has more regions than before.
  void make_way(const RegionTable& regions);

  // The most mappings that it can have added to the host's.
  [[nodiscard]] size_t host_mappings() const;

 private:
  struct Openings;

  Openings& openings();
  void note_opening(const RegionTable& regions);
  void close_all(const RegionTable& regions);
  void close_to_stores(const RegionTable& regions);
  void close_lost_pages(const Region& region, uint64_t first_loss, const LostPages& lost);

  uint64_t round_ = 0;
  uint64_t losses_seen_ = 0;
  std::unique_ptr<Openings> openings_;  // Null while all is closed.
};

}  // namespace simclock::machine
