#include <set>
#include <vector>

#include "bare_machine.h"
#include "base/random.h"
#include "guest/machine/memory/own_pages.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

class TouchedPagesTest : public BareMachine {
 protected:
  // From the worker's process, whichever holds the space.
  uint64_t counted_pages(AddressSpace& space) {
    const Machine::Scope scope(*machine_);
    space.count_pages();
    return space.touched.bytes() / kPageSize;
  }
};

TEST_F(TouchedPagesTest, WritesCountEvenOfZerosAndReadsDoNot) {
  AddressSpace& space = *new_space();
  volatile uint8_t* memory = map(space, 20 * kGiB);
  memory[kGiB] = 1;
  memory[2 * kGiB] = 0;
  EXPECT_EQ(memory[3 * kGiB], 0);
  EXPECT_EQ(counted_pages(space), 2);
  memory[3 * kGiB] = 1;
  EXPECT_EQ(counted_pages(space), 3);
  EXPECT_EQ(space.touched.pages_added, 3);
}

TEST_F(TouchedPagesTest, TheHostsHugePagesDoNotShow) {
  AddressSpace& space = *new_space();
  uint8_t* memory = map(space, 4 * kHugePageSize);
  memory[2 * kHugePageSize] = 1;
  constexpr int kCollapse = 25;  // As khugepaged would, on a host that gives every process huge pages.
  madvise(memory, 4 * kHugePageSize, kCollapse);
  EXPECT_EQ(counted_pages(space), 1);
}

TEST_F(TouchedPagesTest, OldHostsTellReadsFromWritesToo) {
  volatile uint8_t* memory = map(*new_space(), 3 * kPageSize);
  EXPECT_EQ(memory[0], 0);
  memory[kPageSize] = 0;
  const auto start = reinterpret_cast<uint64_t>(memory);
  for (const auto method : {OwnPages::Method::kBest, OwnPages::Method::kReadEntries}) {
    std::vector<uint64_t> edges;
    OwnPages(0, method).for_each_unshared({start, start + 3 * kPageSize}, [&](Range run) {
      edges.insert(edges.end(), {run.start, run.end});
    });
    EXPECT_EQ(edges, std::vector({start + kPageSize, start + 2 * kPageSize}));
  }
}

TEST_F(TouchedPagesTest, WhatForksShareCountsOnce) {
  AddressSpace& parent = *new_space();
  uint8_t* memory = map(parent, 10 * kPageSize);
  std::fill_n(memory, 4 * kPageSize, 1);
  AddressSpace& child = *fork(parent);
  const auto touch = [](uint64_t address) -> uint64_t { return *reinterpret_cast<uint8_t*>(address) = 1; };
  for (AddressSpace* space : {&parent, &child}) {
    visit(*space, touch, reinterpret_cast<uint64_t>(memory) + 7 * kPageSize);
    EXPECT_EQ(counted_pages(*space), 5);
  }
  const std::array<const TouchedPages*, 2> family{&parent.touched, &child.touched};
  EXPECT_EQ(TouchedPages::bytes_together(family), 6 * kPageSize);
}

constexpr uint64_t kPages = 48;
constexpr uint64_t kFirstAddress = Slot(7).user().start + kGiB;

// A change to some pages, packed into the one word that `visit` passes.
struct Change {
  enum Kind : uint8_t { kMap, kUnmap, kDiscard, kForbid, kAllow, kMove, kRead, kWriteZero, kWriteOne, kKinds };
  Kind kind;
  uint8_t first;
  uint8_t count;
  uint8_t target;
};

// Returns a bit for each page that it has changed.
uint64_t apply(uint64_t word) {
  const auto change = std::bit_cast<Change>(static_cast<uint32_t>(word));
  AddressSpace& space = *Machine::current().space_with_turn();
  uint64_t changed = 0;
  for (uint64_t page = change.first; page < std::min<uint64_t>(change.first + change.count, kPages); ++page) {
    const uint64_t address = kFirstAddress + page * kPageSize;
    const auto succeeds = [&]() -> bool {
      switch (change.kind) {
        case Change::kMap:
          return !!space.map({address, kPageSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED});
        case Change::kUnmap:
          return !!space.unmap(address, kPageSize);
        case Change::kDiscard:
          return !!space.discard({address, address + kPageSize});
        case Change::kForbid:
        case Change::kAllow:
          return !!space.protect(address, kPageSize, change.kind == Change::kAllow ? PROT_READ | PROT_WRITE : 0);
        case Change::kMove:
          return !!space.remap({address, kPageSize, kPageSize, MREMAP_MAYMOVE | MREMAP_FIXED,
                                kFirstAddress + change.target * kPageSize});
        case Change::kRead:
          return !!UserPtr<uint8_t>{address}.read();
        default:
          return !!UserPtr<uint8_t>{address}.write(change.kind == Change::kWriteOne ? 1 : 0);
      }
    };
    changed |= succeeds() ? uint64_t{1} << page : 0;
  }
  return changed;
}

void follow(const Change& change, uint64_t changed, std::set<uint64_t>& touched) {
  for (uint64_t page = 0; page < kPages; ++page) {
    if ((changed >> page & 1) == 0) {
      continue;
    }
    if (change.kind <= Change::kDiscard) {
      touched.erase(page);
    } else if (change.kind >= Change::kWriteZero) {
      touched.insert(page);
    } else if (change.kind == Change::kMove) {
      touched.erase(change.target);
      if (touched.erase(page) > 0) {
        touched.insert(change.target);
      }
    }
  }
}

TEST_F(TouchedPagesTest, TheRecordFollowsEveryChangeThroughForksAndRestores) {
  Random random(1, "touches");
  const auto fork_here = [](uint64_t) {
    return reinterpret_cast<uint64_t>(new std::shared_ptr<AddressSpace>(*Machine::current().space_with_turn()->fork()));
  };
  std::vector<std::pair<AddressSpace*, std::set<uint64_t>>> spaces{{new_space().get(), {}}};
  for (int round = 0; round < 12; ++round) {
    const auto& [parent, parents_pages] = spaces[random.below(spaces.size())];
    spaces.push_back(
        {reinterpret_cast<std::shared_ptr<AddressSpace>*>(visit(*parent, fork_here))->get(), parents_pages});
    for (int step = 0; step < 150; ++step) {
      auto& [space, pages] = spaces[random.below(spaces.size())];
      const auto below = [&](uint64_t limit) { return static_cast<uint8_t>(random.below(limit)); };
      const Change change{Change::Kind{below(Change::kKinds)}, below(kPages), below(16), below(kPages)};
      follow(change, visit(*space, apply, std::bit_cast<uint32_t>(change)), pages);
    }
    save_and_restore();
    for (const auto& [space, pages] : spaces) {
      ASSERT_EQ(counted_pages(*space), pages.size()) << "round " << round;
    }
  }
}

}  // namespace
}  // namespace simclock::machine
