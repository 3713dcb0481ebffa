#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "guest/machine/pricing/block_price.h"
#include "guest/machine/pricing/branch_model.h"
#include "guest/machine/pricing/cache_model.h"
#include "guest/machine/pricing/miss_prices.h"

namespace simclock::machine {

// Times a short run of instructions on a modelled out-of-order core, with a predictor and caches that last from one
// run to the next. So a miss that the next load waits for costs more than one that overlaps with others.
class Pipeline {
 public:
  struct Access {
    uint64_t address = 0;
    bool stores = false;
  };
  struct Totals {
    Work timed = 0;
    Work priced = 0;  // What BlockPrice makes of the same instructions.

    Totals operator+(const Totals& other) const { return {timed + other.timed, priced + other.priced}; }
    Totals operator-(const Totals& other) const { return {timed - other.timed, priced - other.priced}; }
  };

  explicit Pipeline(const MissPrices& prices) : prices_(prices) {}

  // The next instruction does not follow from the last. `now` is all the work that the thread has done.
  void begin_run(Work now) {
    run_ = {};
    caches_.begin_run(now);
  }
  void add(uint64_t address, const Operation& operation, std::span<const Access> accesses);
  // What follows does not overlap with what came before.
  void drain() { run_.issued = std::max(run_.issued, run_.retired); }
  // Since `begin_run`.
  [[nodiscard]] Totals totals() const { return {run_.retired, run_.priced}; }
  // Whether the same run might soon be timed otherwise, when the caches have seen more.
  [[nodiscard]] bool is_learning() const { return caches_.is_learning(); }
  // Whether only more runs of the same can tell if its scattered loads miss.
  [[nodiscard]] bool is_in_doubt() const { return caches_.is_in_doubt(); }

 private:
  static constexpr size_t kReorderBuffer = 384;

  struct Store {
    uint32_t word = 0;
    int32_t ready = 0;
  };
  // A line that has been flushed, and perhaps fetched again.
  struct Flush {
    uint32_t line = 0;
    int32_t settled = 0;
    bool is_out = false;
  };
  // Times are in Work, from the run's start.
  struct Run {
    int32_t issued = 0;
    int32_t retired = 0;
    int32_t streamed = 0;  // When the last line of a stream arrives.
    int32_t fenced = 0;    // What a fence must wait for.
    uint32_t count = 0;
    Work priced = 0;
    uint64_t last_address = 0;
    Operation::Branch last_branch = Operation::Branch::kNone;
    int32_t last_done = 0;
    BlockPrice block;
    ReadyTimes ready;
    std::array<int32_t, kReorderBuffer> retirements{};
    std::array<Store, 64> stores{};
    std::array<Flush, 16> flushes{};
  };

  void end_block(uint64_t next);
  int32_t time_to_fetch(uint64_t address);
  void wait_for_stream(StreamModel::Line line);
  int32_t loaded_at(uint64_t instruction, uint64_t address, int32_t begun);
  void flush(uint64_t address, int32_t begun, bool evicts);
  int32_t refetched_at(uint64_t address, int32_t begun);
  Flush& flush_of(uint64_t address);
  Store& store_to(uint64_t address) { return run_.stores[address / sizeof(uint64_t) % run_.stores.size()]; }

  MissPrices prices_;
  BranchModel branches_;
  CacheModel caches_;
  Run run_;
};

}  // namespace simclock::machine
