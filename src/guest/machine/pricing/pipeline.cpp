#include "guest/machine/pricing/pipeline.h"

#include <algorithm>
#include <utility>

namespace simclock::machine {
namespace {

using Traffic = Operation::Traffic;

// Code that is seldom run is not in the first caches of instructions and of branch targets.
constexpr int32_t kUnfamiliarBranch = 2 * kWorkPerCycle;
constexpr int32_t kCodeFromSecondCache = 3 * kWorkPerCycle;
constexpr int32_t kSecondCacheLatency = 10 * kWorkPerCycle;
constexpr int32_t kForwardingLatency = kWorkPerCycle;
constexpr Work kTurnsOfAnEarlyLine = 4;
// So that a run's times fit their 32 bits, whatever a profile says.
constexpr Work kLongestMiss = 1 << 18;

int32_t bounded(Work price) { return static_cast<int32_t>(std::min(price, kLongestMiss)); }

uint32_t word_at(uint64_t address) { return static_cast<uint32_t>(address / sizeof(uint64_t)); }
uint32_t line_at(uint64_t address) { return static_cast<uint32_t>(address / kLineBytes); }

}  // namespace

[[gnu::flatten]] void Pipeline::add(uint64_t address, const Operation& operation, std::span<const Access> accesses) {
  if (run_.last_branch != Operation::Branch::kNone || run_.block.is_full()) {
    end_block(address);
  }
  run_.issued += time_to_fetch(address);
  if (operation.is_fence()) {
    run_.issued = std::max({run_.issued, run_.fenced, operation.traffic == Traffic::kFullFence ? run_.retired : 0});
  }
  int32_t& oldest = run_.retirements[run_.count++ % kReorderBuffer];
  run_.issued = std::max(run_.issued, oldest) + operation.issue;

  int32_t begun = std::max(run_.issued, run_.ready.latest_of(operation.inputs));
  const int32_t addressed = std::max(run_.issued, run_.ready.latest_of(operation.address_inputs));
  for (const Access& access : accesses) {
    if (operation.traffic == Traffic::kFlush || operation.traffic == Traffic::kWriteBack) {
      flush(access.address, addressed, operation.traffic == Traffic::kFlush);
      continue;
    }
    const int32_t loaded =
        std::max(loaded_at(address, access.address, addressed), refetched_at(access.address, addressed));
    begun = operation.loads && (!access.stores || accesses.size() == 1) ? std::max(begun, loaded) : begun;
  }
  const int32_t done = begun + operation.latency;
  for (const Access& access : accesses) {
    if (access.stores) {
      store_to(access.address) = {word_at(access.address), done};
    }
  }
  if (operation.traffic == Traffic::kStreamingStore) {
    run_.fenced = std::max(run_.fenced, done + bounded(prices_.memory));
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
  switch (branches_.see(run_.last_address, next)) {
    case BranchModel::Verdict::kPredicted:
      break;
    case BranchModel::Verdict::kUnfamiliar:
      run_.issued += kUnfamiliarBranch;
      break;
    case BranchModel::Verdict::kDoubtful:
      run_.issued += bounded(prices_.branch) / 2;
      break;
    case BranchModel::Verdict::kMispredicted:
      run_.issued = run_.last_done + bounded(prices_.branch);
      break;
  }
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

// The prefetcher keeps a little ahead, so a stream costs nothing while the instructions are slower than it.
void Pipeline::wait_for_stream(StreamModel::Line line) {
  if (line.source == CacheLevel::kFirst) {
    return;
  }
  const Work turns = line.is_early && line.source == CacheLevel::kMemory ? kTurnsOfAnEarlyLine : 1;
  const int32_t each = bounded(turns * prices_.line_streamed_from(line.source));
  run_.streamed = std::max(run_.streamed, run_.issued - bounded(prices_.last_cache)) + each;
  run_.issued = std::max(run_.issued, run_.streamed);
}

Pipeline::Flush& Pipeline::flush_of(uint64_t address) { return run_.flushes[line_at(address) % run_.flushes.size()]; }

// Flushes of different lines overlap, but each takes its turn at its own line. A clean one has only half the way to go.
void Pipeline::flush(uint64_t address, int32_t begun, bool evicts) {
  const uint32_t line = line_at(address);
  const bool is_dirty = std::ranges::any_of(run_.stores, [&](const Store& store) {
    return store.word / (kLineBytes / sizeof(uint64_t)) == word_at(address) / (kLineBytes / sizeof(uint64_t));
  });
  Flush& last = flush_of(address);
  if (last.line == line) {
    run_.issued = begun = std::max(begun, last.settled);
  }
  last = {.line = line, .settled = begun + bounded(prices_.memory) / (is_dirty ? 1 : 2), .is_out = evicts};
  run_.fenced = std::max(run_.fenced, last.settled);
}

// 0 unless the line has been flushed.
int32_t Pipeline::refetched_at(uint64_t address, int32_t begun) {
  Flush& last = flush_of(address);
  if (last.line != line_at(address)) {
    return 0;
  }
  if (std::exchange(last.is_out, false)) {
    last.settled = std::max(begun, last.settled) + bounded(prices_.memory);
    run_.fenced = std::max(run_.fenced, last.settled);
  }
  return last.settled;
}

int32_t Pipeline::loaded_at(uint64_t instruction, uint64_t address, int32_t begun) {
  const auto [level, streamed] = caches_.see(instruction, address);
  wait_for_stream(streamed);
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
      return begun + bounded(prices_.memory);
  }
  return begun + Operation::kLoadLatency;
}

}  // namespace simclock::machine
