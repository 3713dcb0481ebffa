#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "base/bytes.h"
#include "guest/machine/layout.h"
#include "guest/machine/stepping/instruction.h"

namespace simclock::machine {

// A place in translated code, from which on a fault belongs to one instruction of the guest's.
struct Origin {
  uint64_t translated = 0;
  uint64_t address = 0;
  int32_t uncounted = 0;                  // The weight that has run since the count was last brought up to date.
  Instruction::Field borrowed = nullptr;  // A register whose value is in `CodeCache::Data::borrowed`.
};

// A copy of one path through a guest's code, which counts what it runs.
struct Translation {
  // A jump to the translation of `target`. Without one it leads to `fallback`, which returns to the worker.
  struct Link {
    uint64_t target = 0;
    uint64_t jump = 0;
    uint64_t fallback = 0;
  };

  uint64_t address = 0;
  Bytes code;
  uint64_t entry = 0;
  uint64_t indirect_entry = 0;  // Takes the address that is wanted in rax, and passes any other down its chain.
  uint64_t gate = 0;            // Both entries pass here. Once it is dropped, a jump from here leads to `stale_exit`.
  uint64_t stale_exit = 0;      // Returns to the worker, with `stale` set.
  std::vector<Link> links;
  std::vector<Origin> origins;
  std::vector<uint64_t> pages;  // The guest's, that it was made from.
};

// The translations of one host process, by the guest's address. No checkpoint holds them, and no result depends on
// which exist.
class CodeCache {
 public:
  // What translated code reads and writes.
  struct Data {
    int32_t count;  // It rises, and the code returns once it is not negative.
    uint32_t stale;
    uint64_t next;  // Where the guest goes on.
    uint64_t borrowed;
    uint64_t rcx;
    std::array<uint32_t, 1 << 16> chains;  // Indirect entries, by the low bits of the address.
    std::array<uint64_t, 1 << 19> constants;
  };

  // The first call maps it. This and all that follows need a Machine::WorkerScope.
  static CodeCache& of_this_process();
  static Data& data() { return *reinterpret_cast<Data*>(kTranslations.data()); }
  // For memory whose mapping or protection changes. It needs no scope, and costs nothing until there is a cache.
  static void forget(Range range);

  // Each gives an entry, or 0. A step is a translation of one instruction, to which nothing is linked.
  [[nodiscard]] uint64_t find(uint64_t address) const;
  [[nodiscard]] uint64_t find_step(uint64_t address) const;
  [[nodiscard]] const Origin& origin_of(uint64_t translated) const;

  // Where the next translation must start. It may empty the cache to make room.
  uint64_t make_room();
  const uint64_t* add_constant(uint64_t value);
  uint64_t add(const Translation& translation);
  uint64_t add_step(const Translation& translation);
  void drop(uint64_t address);

  // Where translated code goes to return to the worker: once it has set `next`, or at the end of a chain.
  [[nodiscard]] uint64_t exit() const { return exit_; }
  [[nodiscard]] uint64_t indirect_exit() const { return indirect_exit_; }

 private:
  struct Place {
    uint64_t entry = 0;
    uint64_t gate = 0;
    uint64_t stale_exit = 0;
    uint64_t step = 0;
    std::vector<Translation::Link> incoming;
  };

  CodeCache();
  void clear();
  Place& store(const Translation& translation);

  uint64_t exit_ = 0;
  uint64_t indirect_exit_ = 0;
  uint64_t code_end_ = 0;
  size_t constant_count_ = 0;
  std::unordered_map<uint64_t, Place> places_;
  std::map<uint64_t, std::vector<uint64_t>> addresses_by_page_;
  std::vector<Origin> origins_;
};

}  // namespace simclock::machine
