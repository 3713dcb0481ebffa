#include "guest/machine/translation/translations.h"

#include <nmmintrin.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/error.h"
#include "base/sparse_memory.h"
#include "guest/machine/memory/host_memory.h"

namespace simclock::machine::translation {
namespace {

constexpr uint64_t huge_page_ceil(uint64_t address) {
  return (address + kHugePageSize - 1) / kHugePageSize * kHugePageSize;
}

constexpr uint64_t kHeapBytes = 8 * kGiB;
// The file holds the code, the lookups, the tables, the low sites, the forms and the heap.
constexpr uint64_t kLookupsInFile = kTranslations.size();
constexpr uint64_t kTablesInFile = kLookupsInFile + kLookups.size();
constexpr uint64_t kStopsInFile = kTablesInFile + kTables.size();
constexpr uint64_t kLowSitesInFile = kStopsInFile + kHugePageSize;
constexpr uint64_t kFormsInFile = kLowSitesInFile + kHugePageSize;
constexpr uint64_t kFileBytes = kFormsInFile + huge_page_ceil(sizeof(FormTable)) + kHeapBytes;
// More than one visit to the translator can use.
constexpr uint64_t kRoomForCode = kMiB;
constexpr uint64_t kRoomInHeap = kGiB;
constexpr size_t kRoomForModules = 256;
constexpr size_t kDeparturesWorthHugePages = 4000;

constexpr size_t kMostDepartures = Translations::kDepartureCode.size() / Translations::kDepartureBytes;

constexpr size_t kDeparturesOfAShortGeneration = 700;

// It stays open, since that is how the agent finds a worker's shared memory.
FileDescriptor file;
Range writable;
Range heap;
uint32_t short_generations = 0;

Range map_shared(Range range, int protection, uint64_t offset) {
  void* start = mmap(range.data(), range.size(), protection, MAP_SHARED | MAP_FIXED_NOREPLACE, file.get(),
                     static_cast<off_t>(offset));
  if (start == MAP_FAILED) {
    fail_on_host("map room for translated code");
  }
  madvise(start, range.size(), MADV_DONTDUMP);
  return {reinterpret_cast<uint64_t>(start), reinterpret_cast<uint64_t>(start) + range.size()};
}

// Among the worker's own mappings, and the same in all workers unless those differ by a great deal.
Range place_for_file() {
  constexpr uint64_t kStep = 1022 * kMiB;
  void* room = mmap(nullptr, kFileBytes + kStep, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (room == MAP_FAILED) {
    fail_on_host("map room for translated code");
  }
  munmap(room, kFileBytes + kStep);
  const uint64_t start = (reinterpret_cast<uint64_t>(room) / kStep + 1) * kStep;
  return {start, start + kFileBytes};
}

}  // namespace

int64_t Module::offset_of(uint64_t address) const {
  return static_cast<int64_t>(address - Translations::tables().bases[number].address);
}

uint8_t* Translations::prepare(bool fill_up_early) {
  short_generations = fill_up_early ? 8 : 0;
  static_assert(kTables.start + sizeof(Tables) <= Returns::kAddress && sizeof(Returns::stops) == kReturnStops.size() &&
                sizeof(Lookups) <= kLookups.size());
  static_assert(sizeof(LowSites) + sizeof(StopCounts) <= kHugePageSize);
  file = make_sparse_memory_file("simclock-translations", kFileBytes);
  map_shared(kTranslations, PROT_READ | PROT_EXEC, 0);
  map_shared(kLookups, PROT_READ, kLookupsInFile);
  map_shared(kTables, PROT_READ | PROT_WRITE, kTablesInFile);
  map_shared(kReturnStops, PROT_READ, kStopsInFile);
  map_shared(Returns::kUnreadable, PROT_NONE, kStopsInFile);
  writable = map_shared(place_for_file(), PROT_READ | PROT_WRITE, 0);
  heap = {writable.end - kHeapBytes, writable.end};
  instance_ = reinterpret_cast<Translations**>(heap.data());
  forms_ = reinterpret_cast<FormTable*>(writable.data() + kFormsInFile);
  low_sites_ = reinterpret_cast<LowSites*>(writable.data() + kLowSitesInFile);
  stop_counts_ = reinterpret_cast<StopCounts*>(low_sites_ + 1);
  return writable.data();
}

Translations::Memory Translations::memory() { return {file, writable}; }

Lookups& Translations::writable_lookups() { return *reinterpret_cast<Lookups*>(writable.data() + kLookupsInFile); }

Returns& Translations::writable_returns() {
  return *reinterpret_cast<Returns*>(writable.data() + kStopsInFile - offsetof(Returns, stops));
}

Translations& Translations::start_afresh() {
  const uint32_t generation = existing() != nullptr ? existing()->generation_ + 1 : 0;
  if (generation > 0) {
    madvise(heap.data(), heap.size(), MADV_REMOVE);
    tables().logged.fill(0);
    stop_counts().begin_generation(short_generations > 0);
  }
  uint8_t* place = heap.data() + kCacheLine;
  return *(*instance_ =
               new (place) Translations({heap.start + kCacheLine + sizeof(Translations), heap.end}, generation));
}

Translations::Translations(Range heap, uint32_t generation)
    : generation_(generation),
      pool((heap_.rest = heap, &heap_)),
      departures(&heap_),
      spaces(&pool),
      lanes(&pool),
      spare_departures(&pool),
      sightings(&pool),
      logged(&heap_),
      logged_forms(&pool),
      modules(&pool),
      file_modules(&pool),
      inlined_calls(1, &pool),
      frames(&pool),
      copies_left(&pool) {
  // Pages that are never touched cost nothing.
  departures.reserve(kMostDepartures);
  logged.reserve(kMostDepartures);
  for (size_t lane = 0; lane < Lane::kCount; ++lane) {
    const auto start = static_cast<CodeAddress>(kHotCode.start + lane * Lane::kStretchBytes);
    lanes.push_back({start, 0, {}, std::pmr::vector<FaultOrigin>(&heap_)});
    lanes.back().origins.reserve(kHotCode.size() / Lane::kCount / 2);
  }
  start_of_blocks_ = heap_.rest.start = huge_page_ceil(heap_.rest.start);
}

void* Translations::Heap::do_allocate(size_t size, size_t alignment) {
  const uint64_t start = (rest.start + alignment - 1) / alignment * alignment;
  ensure(rest.contains(start, size), "the translator's heap is full");
  rest.start = start + size;
  return reinterpret_cast<void*>(start);
}

void Translations::Heap::do_deallocate(void* memory, size_t size, size_t) {
  const auto start = reinterpret_cast<uint64_t>(memory);
  if (const Range pages{page_ceil(start), page_floor(start + size)}; !pages.empty()) {
    madvise(pages.data(), pages.size(), MADV_REMOVE);
  }
}

bool Translations::is_nearly_full() const {
  return hot_end + 2 * Lane::kCount * Lane::kStretchBytes > kHotCode.end || cold_end + kRoomForCode > kColdCode.end ||
         departures.size() + kRoomForCode / kDepartureBytes > kMostDepartures || heap_.rest.size() < kRoomInHeap ||
         modules.size() + kRoomForModules > Tables::kMostModules ||
         (generation_ < short_generations && departures.size() > kDeparturesOfAShortGeneration);
}

size_t Translations::block_count() const {
  size_t count = 0;
  for (const Module* module : modules) {
    count += module->blocks.size();
  }
  return count;
}

void Translations::prepare_pages() {
  if (departures.size() < kDeparturesWorthHugePages) {
    return;
  }
  const auto from = [](const void* start, size_t bytes) {
    return Range{reinterpret_cast<uint64_t>(start), reinterpret_cast<uint64_t>(start) + bytes};
  };
  auto* done = on_huge_pages_up_to_.begin();
  const auto cover = [&](Range used) {
    if (used.end > *done) [[unlikely]] {
      host_memory::use_huge_pages({std::max(used.start, *done), used.end});
      *done = huge_page_ceil(used.end);
    }
    ++done;
  };
  cover(kLookups);
  cover(kTables);
  cover({kHotCode.start, hot_end});
  // The guest empties the TLB between any two visits to the translator.
  if (departures.size() >= 2 * kDeparturesWorthHugePages) {
    cover(from(forms_, kHugePageSize));
    cover(from(departures.data(), departures.size() * sizeof(Departure)));
    cover({kDepartureCode.start, kDepartureCode.start + departures.size() * kDepartureBytes});
    *heap_.rest.data() = 0;  // The host makes no huge page where there is nothing yet.
    cover({start_of_blocks_, heap_.rest.start + 1});
  }
}

Lane& Translations::take_lane(size_t number) {
  Lane& lane = lanes[last_lane = number % Lane::kCount];
  if (!Lane::has_room_at(lane.end)) {
    lane.end = (lane.end / Lane::kStretchBytes + Lane::kCount) * Lane::kStretchBytes;
  }
  hot_end = std::max(hot_end, lane.end + 1);
  return lane;
}

Module& Translations::add_module() {
  Module* module = make<Module>(Module{.number = static_cast<uint16_t>(modules.size()), .blocks = BlockIndex(&heap_)});
  tables().bases[module->number] = {0, Tables::kAbsent};
  return *modules.emplace_back(module);
}

const FaultOrigin& Translations::origin_of(CodeAddress code) const {
  return *std::prev(std::ranges::upper_bound(lanes[Lane::holding(code)].origins, code, {}, &FaultOrigin::code));
}

[[gnu::target("sse4.2")]] void Translations::add_landing(Lookup lookup, uint64_t target, CodeAddress landing) {
  const uint32_t hash = _mm_crc32_u32(tables().seed, target);
  writable_lookups().first[lookup][(lookup == kByCall ? hash : target) % Lookups::kEntries] = landing;
  writable_lookups().second[lookup][hash / Lookups::kEntries] = landing;
}

}  // namespace simclock::machine::translation
