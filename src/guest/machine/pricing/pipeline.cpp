#include "guest/machine/pricing/pipeline.h"

#include <algorithm>
#include <utility>

namespace simclock::machine {
namespace {

constexpr int32_t kCodeFromSecondCache = kWorkPerCycle;
// Such a load mostly misses the first TLB too.
constexpr int32_t kSecondCacheLatency = 20 * kWorkPerCycle;
constexpr int32_t kForwardingLatency = 2 * kWorkPerCycle;
constexpr int32_t kMemoryMissesAtOnce = 12;
// So that a run's times fit their 32 bits, whatever a profile says.
constexpr Work kLongestMiss = 1 << 18;

int32_t bounded(Work price) { return static_cast<int32_t>(std::min(price, kLongestMiss)); }

uint32_t word_at(uint64_t address) { return static_cast<uint32_t>(address / sizeof(uint64_t)); }

}  // namespace

void Pipeline::add(uint64_t address, const Operation& operation, std::span<const Access> accesses) {
  if (run_.last_branch != Operation::Branch::kNone || run_.block.is_full()) {
    end_block(address);
  }
  run_.issued += time_to_fetch(address);
  int32_t& oldest = run_.retirements[run_.count++ % kReorderBuffer];
  run_.issued = std::max(run_.issued, oldest) + operation.issue;

  int32_t begun = std::max(run_.issued, run_.ready.latest_of(operation.inputs));
  const int32_t addressed = std::max(run_.issued, run_.ready.latest_of(operation.address_inputs));
  for (const Access& access : accesses) {
    const int32_t loaded = loaded_at(address, access.address, addressed);
    begun = operation.loads && (!access.stores || accesses.size() == 1) ? std::max(begun, loaded) : begun;
  }
  const int32_t done = begun + operation.latency;
  for (const Access& access : accesses) {
    if (access.stores) {
      store_to(access.address) = {word_at(access.address), done};
    }
  }
  run_.ready.set(operation.outputs, done);
  oldest = run_.retired = std::max(run_.retired, done);

  run_.block.add(operation);
  run_.last_address = address;
  run_.last_branch = operation.branch;
  run_.last_done = done;
}

void Pipeline::end_block(uint64_t next) {
  run_.priced += std::exchange(run_.block, {}).total();
  if (run_.last_branch != Operation::Branch::kConditional && run_.last_branch != Operation::Branch::kIndirect) {
    return;
  }
  const int32_t delay = std::max(run_.last_done - run_.issued, 0) + bounded(prices_.branch);
  const int64_t likely = delay / BranchModel::kSureMiss * branches_.see(run_.last_address, next);
  // Even what has been learnt is missed one time in eight.
  run_.issued += static_cast<int32_t>(likely - likely * share_learnt_ / Repetition::kWhole * 7 / 8);
}

// Fetching runs ahead, which hides part of each miss.
int32_t Pipeline::time_to_fetch(uint64_t address) {
  switch (caches_.fetch(address)) {
    case CacheModel::Level::kFirst:
      return 0;
    case CacheModel::Level::kSecond:
      return kCodeFromSecondCache;
    default:
      return bounded(prices_.last_cache) / 2;
  }
}

int32_t Pipeline::loaded_at(uint64_t instruction, uint64_t address, int32_t begun) {
  const CacheModel::Level level = caches_.see(instruction, address);
  if (const Store& store = store_to(address); store.word == word_at(address)) {
    return std::max(begun, store.ready) + kForwardingLatency;
  }
  switch (level) {
    case CacheModel::Level::kFirst:
      break;
    case CacheModel::Level::kSecond:
      return begun + Operation::kLoadLatency + kSecondCacheLatency;
    case CacheModel::Level::kLast:
      return begun + bounded(prices_.last_cache);
    case CacheModel::Level::kMemory:
      run_.last_miss = std::max(begun, run_.last_miss + bounded(prices_.memory) / kMemoryMissesAtOnce);
      return run_.last_miss + bounded(prices_.memory);
  }
  return begun + Operation::kLoadLatency;
}

}  // namespace simclock::machine
