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

constexpr size_t kMostDepartures = Translations::kDepartureCode.size() / Translations::kDepartureBytes;

Range heap;

void map_shared(void* address, uint64_t size, int protection, int flags, int file, uint64_t offset, Range& result) {
  void* memory = mmap(address, size, protection, MAP_SHARED | MAP_NORESERVE | flags, file, static_cast<off_t>(offset));
  if (memory == MAP_FAILED) {
    fail_on_host("map room for translated code");
  }
  madvise(memory, size, MADV_DONTDUMP);
  result = {reinterpret_cast<uint64_t>(memory), reinterpret_cast<uint64_t>(memory) + size};
}

}  // namespace

void Translations::prepare() {
  static_assert(sizeof(Tables) <= kTables.size());
  const FileDescriptor file(memfd_create("simclock-translations", MFD_CLOEXEC));
  if (!file || ftruncate(file.get(), kTranslationSpace.size() + kHeapBytes) != 0) {
    throw_errno("making room for translated code");
  }
  Range code;
  map_shared(kTranslationSpace.data(), kTranslationSpace.size(), PROT_READ | PROT_WRITE | PROT_EXEC,
             MAP_FIXED_NOREPLACE, file.get(), 0, code);
  map_shared(nullptr, kHeapBytes, PROT_READ | PROT_WRITE, 0, file.get(), code.size(), heap);
  instance_ = reinterpret_cast<Translations**>(heap.data());
}

Translations& Translations::start_afresh() {
  if (existing() != nullptr) {
    madvise(heap.data(), heap.size(), MADV_REMOVE);
  }
  uint8_t* place = heap.data() + kCacheLine;
  return *(*instance_ = new (place) Translations({heap.start + kCacheLine + sizeof(Translations), heap.end}));
}

Translations::Translations(Range heap)
    : pool((heap_.rest = heap, &heap_)),
      departures(&heap_),
      spaces(&pool),
      spare_departures(&pool),
      origins(&heap_),
      sightings(&pool),
      modules(&pool),
      file_modules(&pool) {
  // Pages that are never touched cost nothing.
  departures.reserve(kMostDepartures);
  origins.reserve(kHotCode.size() / 2);
}

void* Translations::Heap::do_allocate(size_t size, size_t alignment) {
  const uint64_t start = (rest.start + alignment - 1) / alignment * alignment;
  ensure(rest.contains(start, size), "the translator's heap is full");
  rest.start = start + size;
  return reinterpret_cast<void*>(start);
}

bool Translations::is_nearly_full() const {
  return hot_end + kRoomForCode > kHotCode.end || cold_end + kRoomForCode > kColdCode.end ||
         departures.size() + kMostDepartures / 4 > kMostDepartures || heap_.rest.size() < kRoomInHeap ||
         modules.size() + kRoomForModules > Tables::kMostModules;
}

Module& Translations::add_module() {
  Module* module = make<Module>(
      Module{.number = static_cast<uint16_t>(modules.size()), .blocks = SharedMap<uint64_t, Block*>(&pool)});
  tables().bases[module->number] = {0, Tables::kAbsent};
  return *modules.emplace_back(module);
}

const Origin& Translations::origin_of(HostAddress code) const {
  return *std::prev(std::ranges::upper_bound(origins, code, {}, &Origin::code));
}

[[gnu::target("sse4.2")]] void Translations::add_landing(Lookup lookup, uint64_t target, HostAddress landing) {
  const uint32_t hash = _mm_crc32_u32(tables().seed, target);
  tables().first[lookup][hash % Tables::kEntries] = landing;
  tables().second[lookup][hash / Tables::kEntries] = landing;
}

}  // namespace simclock::machine::translation
