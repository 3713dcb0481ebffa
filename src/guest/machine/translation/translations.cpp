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

TranslatedBlock* BlockIndex::find(int64_t offset, Mode mode, Given given) {
  TranslatedBlock* block = first_near(offset);
  while (block != nullptr && (block->offset != offset || block->mode != mode || block->given != given)) {
    block = block->neighbour;
  }
  return block;
}

void BlockIndex::remove(const TranslatedBlock& block) {
  TranslatedBlock** link = &first_near(block.offset);
  while (*link != &block) {
    link = &(*link)->neighbour;
  }
  *link = block.neighbour;
}

TranslatedBlock*& BlockIndex::first_near(uint64_t offset) {
  Page*& page = pages_[mix64(offset / kPageSize)];
  if (page == nullptr) {
    page = pages_.get_allocator().new_object<Page>();
  }
  return (*page)[offset % kPageSize / kBytesOfAChain];
}

void Translations::prepare(bool fill_up_early) {
  short_generations = fill_up_early ? 8 : 0;
  static_assert(sizeof(Tables) <= kTables.size());
  // It stays open, since that is how the agent finds a worker's shared memory.
  static const FileDescriptor file(memfd_create("simclock-translations", MFD_CLOEXEC));
  if (!file || ftruncate(file.get(), kTranslations.size() + kHeapBytes) != 0) {
    throw_errno("making room for translated code");
  }
  map_shared(kTranslations, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_FIXED_NOREPLACE, file.get(), 0);
  heap.start = reinterpret_cast<uint64_t>(host_memory::allocate(kHeapBytes, MAP_PRIVATE | MAP_NORESERVE));
  heap.end = heap.start + kHeapBytes;
  map_shared(heap, PROT_READ | PROT_WRITE, MAP_FIXED, file.get(), kTranslations.size());
  instance_ = reinterpret_cast<Translations**>(heap.data());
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
      origins(&heap_),
      block_starts(&heap_),
      spare_departures(&pool),
      sightings(&pool),
      modules(&pool),
      file_modules(&pool),
      forms{SharedMap<uint64_t, InstructionForms::Entry>(&pool), std::pmr::vector<InstructionForm>(&heap_)} {
  // Pages that are never touched cost nothing.
  departures.reserve(kMostDepartures);
  forms.all.reserve(kMostDepartures);
  origins.reserve(kHotCode.size() / 2);
  block_starts.reserve(kHotCode.size() / 8);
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
  return hot_end + kRoomForCode > kHotCode.end || cold_end + kRoomForCode > kColdCode.end ||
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

Module& Translations::add_module(bool is_faithful) {
  Module* module = make<Module>(Module{.number = static_cast<uint16_t>(modules.size()),
                                       .is_faithful = is_faithful,
                                       .blocks = BlockIndex(&pool),
                                       .low_sites = std::pmr::unordered_set<int64_t>(&pool)});
  tables().bases[module->number] = {0, Tables::kAbsent};
  return *modules.emplace_back(module);
}

const FaultOrigin& Translations::origin_of(CodeAddress code) const {
  return *std::prev(std::ranges::upper_bound(origins, code, {}, &FaultOrigin::code));
}

const TranslatedBlock& Translations::block_holding(CodeAddress code) const {
  return *std::prev(std::ranges::upper_bound(block_starts, code, {}, &BlockStart::code))->block;
}

[[gnu::target("sse4.2")]] void Translations::add_landing(Lookup lookup, uint64_t target, CodeAddress landing) {
  const uint32_t hash = _mm_crc32_u32(tables().seed, target);
  tables().first[lookup][(lookup == kByCall ? hash : target) % Tables::kEntries] = landing;
  tables().second[lookup][hash >> (32 - Tables::kSecondBits)] = landing;
}

}  // namespace simclock::machine::translation
