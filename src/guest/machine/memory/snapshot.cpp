#include "guest/machine/memory/snapshot.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <system_error>
#include <utility>

#include "guest/machine/arena.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/family.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/memory/own_pages.h"
#include "guest/machine/memory/page_runs.h"
#include "guest/machine/memory/write_watch.h"

namespace simclock::machine {
namespace {

void save_region(const Region& region, OwnPages& pages, const std::function<PageKind(uint64_t)>& kind_of,
                 ByteSink& image) {
  const bool unreadable = region.protection == PROT_NONE;
  pages.for_each(
      region.range,
      [&](Range run) {
        if (unreadable) {
          host_memory::protect(run, PROT_READ);
        }
        write_runs(run, kind_of, image);
        if (unreadable) {
          host_memory::protect(run, PROT_NONE);
        }
      },
      OwnPages::backing_of(region));
  end_runs(image);
}

// Keeps the head's anonymous mappings, since replacing parts of them would leave the host with one for each part.
void map_over_head(const Region& region, const AddressSpace& head) {
  uint64_t reached = region.range.start;
  for (const Region& old : head.regions().overlapping(region.range)) {
    if (old.is_anonymous()) {
      map_afresh(region.over({reached, old.range.start}));
      reached = old.range.end;
    }
  }
  map_afresh(region.over({reached, region.range.end}));
  host_memory::protect(region.range, region.protection);
}

void unmap_what_only_head_has(const AddressSpace& space, const AddressSpace& head) {
  RegionTable surplus = head.regions();
  for (const Region& region : space.regions().all()) {
    surplus.erase(region.range);
  }
  for (const Region& region : surplus.all()) {
    host_memory::unmap(region.range);
  }
}

// With `has_heads_pages`, it first holds those, and all but the inherited ones must go.
void restore_pages(const Region& region, bool has_heads_pages, ByteSource& image) {
  Range stale = has_heads_pages ? region.range : Range{};
  const auto drop_stale_pages = [&](uint64_t up_to, uint64_t go_on_from) {
    if (const Range part = stale.within({0, up_to}); !part.empty()) {
      madvise(part.data(), part.size(), MADV_DONTNEED);
    }
    stale.start = go_on_from;
  };
  bool unlocked = false;
  const auto prepare = [&](const Run& run) {
    drop_stale_pages(run.kind == PageKind::kInherited ? run.pages.start : run.pages.end, run.pages.end);
    if ((region.protection & PROT_WRITE) == 0 && !std::exchange(unlocked, true)) {
      host_memory::protect(region.range, PROT_READ | PROT_WRITE);
    }
  };
  if (region.may_have_own_pages()) {
    read_runs(region.range, image, prepare);
  }
  drop_stale_pages(region.range.end, region.range.end);
  if (unlocked) {
    host_memory::protect(region.range, region.protection);
  }
}

}  // namespace

void save_arena(Slot slot, ByteSink& image) {
  arena_of(slot).trim();
  write_runs({slot.packed_arena().start, page_ceil(arena_of(slot).packed_part().end)}, kind_by_contents, image);
  end_runs(image);
  Range rest{slot.arena().start, page_ceil(arena_of(slot).other_part().end)};
  while (!rest.empty()) {
    const Range used = host_memory::first_used_arena_pages(rest);
    if (used.empty()) {
      break;
    }
    write_runs(used, kind_by_contents, image);
    rest.start = used.end;
  }
  end_runs(image);
}

void restore_arena(Slot slot, ByteSource& image) {
  for (const Range part : {slot.packed_arena(), slot.arena()}) {
    read_runs(part, image, [](const Run&) {});
  }
}

bool has_more_own_bytes_than(const AddressSpace& space, uint64_t limit) {
  OwnPages pages;
  uint64_t bytes = 0;
  return std::ranges::any_of(space.regions().all(), [&](const Region& region) {
    if (region.may_have_own_pages()) {
      pages.for_each(
          region.range, [&](Range run) { bytes += run.size(); }, OwnPages::backing_of(region));
    }
    return bytes > limit;
  });
}

void save_private_pages(const AddressSpace& space, Family* family, ByteSink& image) {
  OwnPages pages;
  bool is_watched = false;
  if (family != nullptr) {
    space.give_back_blank_pages();
  }
  for (const Region& region : space.regions().all()) {
    std::optional<WriteWatch> watch;
    TouchedPages recent;
    // The pages are here, even if the space is already bound to the process that it is moving to.
    space.for_each_uncounted(region.range, 0, [&](Range run) { recent.add(run); });
    const auto kind_of = [&](uint64_t page) {
      if (!region.is_anonymous()) {
        return PageKind::kWritten;
      }
      const bool is_unchanged = watch && watch->is_unchanged(page);
      // The next count must still find it, so it has to come back, and as this process's alone.
      if (recent.contains(page) && !space.touched.contains(page)) {
        return is_unchanged || kind_by_contents(page) == PageKind::kWritten ? PageKind::kWritten : PageKind::kBlank;
      }
      return family != nullptr ? family->classify(space, page, is_unchanged) : kind_by_contents(page);
    };
    if (!region.may_have_own_pages()) {
      continue;
    }
    const bool is_guarded = StoreWatch::watches_loads(region);
    if (is_guarded) {
      host_memory::protect(region.range, PROT_READ);
    }
    if (family != nullptr && WriteWatch::suits(region)) {
      watch.emplace(region.range, pages.pagemap(), image, space.kinship.is_from_fork);
    }
    save_region(region, pages, std::cref(kind_of), watch ? *watch : image);
    is_watched |= watch && watch->watch_from_now();
    if (is_guarded) {
      space.guard(region);
    }
  }
  if (family != nullptr) {
    family->finish(space, is_watched);
  }
}

void map_afresh(const Region& region) {
  if (const Status mapped = region.range.empty() ? Status{} : host_memory::map(region); !mapped) {
    const std::string path = region.file->guest_path();
    const Machine::WorkerScope scope;
    throw std::system_error(mapped.error().code, std::generic_category(), "restoring a guest's mapping of " + path);
  }
}

void map_keeping_own_pages(const Region& region) {
  if (!region.may_have_own_pages()) {
    return map_afresh(region);
  }
  const auto spare =
      reinterpret_cast<uint64_t>(host_memory::allocate(region.range.size(), MAP_PRIVATE | MAP_NORESERVE));
  Region fresh = region;
  fresh.range = {spare, spare + region.range.size()};
  fresh.protection = PROT_READ | PROT_WRITE;
  map_afresh(fresh);
  host_memory::protect(region.range, PROT_READ);
  OwnPages().for_each(region.range, [&](Range run) {
    std::memcpy(fresh.range.data() + (run.start - region.range.start), run.data(), run.size());
  });
  host_memory::move(fresh.range, region.range.start);
  host_memory::protect(region.range, region.protection);
}

void restore_mappings(const AddressSpace& space, const AddressSpace* head, ByteSource& image) {
  if (head != nullptr) {
    unmap_what_only_head_has(space, *head);
  }
  for (const Region& region : space.regions().all()) {
    const bool has_heads_pages = head != nullptr && region.is_anonymous();
    if (has_heads_pages) {
      map_over_head(region, *head);
    } else {
      map_afresh(region);
    }
    restore_pages(region, has_heads_pages, image);
    space.guard(region);
  }
}

}  // namespace simclock::machine
