#include "guest/machine/translation/translations.h"

#include <nmmintrin.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "guest/machine/memory/host_memory.h"

namespace simclock::machine::translation {
namespace {

constexpr uint64_t kHeapBytes = 8 * kGiB;
constexpr uint64_t kFileBytes = kTranslations.size() + kHeapBytes;
// More than one visit to the translator can use.
constexpr uint64_t kRoomForCode = kMiB;
constexpr uint64_t kRoomInHeap = kGiB;
constexpr size_t kRoomForModules = 256;
constexpr size_t kDeparturesWorthHugePages = 4000;

constexpr size_t kMostDepartures = Translations::kDepartureCode.size() / Translations::kDepartureBytes;

constexpr size_t kDeparturesOfAShortGeneration = 700;

Range heap;
uint32_t short_generations = 0;

void map_shared(Range range, int protection, int flags, int file, uint64_t offset) {
  if (mmap(range.data(), range.size(), protection, MAP_SHARED | MAP_NORESERVE | flags, file,
           static_cast<off_t>(offset)) == MAP_FAILED) {
    fail_on_host("map room for translated code");
  }
  madvise(range.data(), range.size(), MADV_DONTDUMP);
}

uint64_t huge_page_ceil(uint64_t address) { return (address + kHugePageSize - 1) / kHugePageSize * kHugePageSize; }

}  // namespace

uint8_t* Translations::prepare(bool fill_up_early) {
  short_generations = fill_up_early ? 8 : 0;
  static_assert(sizeof(Tables) <= kTables.size());
  // It stays open, since that is how the agent finds a worker's shared memory.
  static const FileDescriptor file(memfd_create("simclock-translations", MFD_CLOEXEC));
  if (!file || ftruncate(file.get(), kFileBytes) != 0) {
    throw_errno("making room for translated code");
  }
  map_shared(kTranslations, PROT_READ | PROT_EXEC, MAP_FIXED_NOREPLACE, file.get(), 0);
  host_memory::protect(kTables, PROT_READ | PROT_WRITE);
  const auto room = reinterpret_cast<uint64_t>(host_memory::allocate(kFileBytes, MAP_PRIVATE | MAP_NORESERVE));
  const Range writable{room, room + kFileBytes};
  map_shared(writable, PROT_READ | PROT_WRITE, MAP_FIXED, file.get(), 0);
  heap = {writable.end - kHeapBytes, writable.end};
  instance_ = reinterpret_cast<Translations**>(heap.data());
  return writable.data();
}

Translations& Translations::start_afresh() {
  const uint32_t generation = existing() != nullptr ? existing()->generation_ + 1 : 0;
  if (generation > 0) {
    madvise(heap.data(), heap.size(), MADV_REMOVE);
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
      modules(&pool),
      file_modules(&pool),
      forms{SharedMap<uint64_t, InstructionForms::Entry>(&pool), std::pmr::vector<InstructionForm>(&heap_)} {
  // Pages that are never touched cost nothing.
  departures.reserve(kMostDepartures);
  forms.all.reserve(kMostDepartures);
  for (size_t lane = 0; lane < Lane::kCount; ++lane) {
    const auto start = static_cast<CodeAddress>(kHotCode.start + lane * Lane::kStretchBytes);
    lanes.push_back({start, {}, std::pmr::vector<FaultOrigin>(&heap_)});
    lanes.back().origins.reserve(kHotCode.size() / Lane::kCount / 2);
  }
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
         departures.size() + kMostDepartures / 4 > kMostDepartures || heap_.rest.size() < kRoomInHeap ||
         modules.size() + kRoomForModules > Tables::kMostModules ||
         (generation_ < short_generations && departures.size() > kDeparturesOfAShortGeneration);
}

void Translations::prepare_pages() {
  if (hot_end > on_huge_pages_up_to_ && departures.size() >= kDeparturesWorthHugePages) {
    host_memory::use_huge_pages({on_huge_pages_up_to_, hot_end});
    on_huge_pages_up_to_ = huge_page_ceil(hot_end);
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
  Module* module = make<Module>(
      Module{.number = static_cast<uint16_t>(modules.size()), .blocks = SharedMap<uint64_t, TranslatedBlock*>(&pool)});
  tables().bases[module->number] = {0, Tables::kAbsent};
  return *modules.emplace_back(module);
}

const FaultOrigin& Translations::origin_of(CodeAddress code) const {
  return *std::prev(std::ranges::upper_bound(lanes[Lane::holding(code)].origins, code, {}, &FaultOrigin::code));
}

[[gnu::target("sse4.2")]] void Translations::add_landing(Lookup lookup, uint64_t target, CodeAddress landing) {
  const uint32_t hash = _mm_crc32_u32(tables().seed, target);
  tables().first[lookup][(lookup == kByCall ? hash : target) % Tables::kEntries] = landing;
  tables().second[lookup][hash / Tables::kEntries] = landing;
}

}  // namespace simclock::machine::translation
