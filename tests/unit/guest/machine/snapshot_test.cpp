#include <algorithm>
#include <fstream>
#include <stdexcept>
#include <vector>

#include "bare_machine.h"
#include "base/hash.h"
#include "base/random.h"
#include "guest/machine/memory/own_pages.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

using SnapshotTest = BareMachine;

constexpr uint64_t kFilledBytes = 3 * kMiB;

uint64_t fill(uint64_t address) {
  std::fill_n(reinterpret_cast<uint8_t*>(address), kFilledBytes, 2);
  return 0;
}

uint64_t count_filled(uint64_t address) {
  return std::ranges::count(ByteView{reinterpret_cast<uint8_t*>(address), kFilledBytes}, 2);
}

TEST_F(SnapshotTest, EachProcessGetsItsOwnMemoryBack) {
  AddressSpace& parent = *new_space();
  uint8_t* memory = map(parent, kFilledBytes);
  memory[kMiB] = 2;
  AddressSpace& child = *fork(parent);
  const auto address = reinterpret_cast<uint64_t>(memory);
  visit(child, fill, address);

  save_and_restore();
  EXPECT_EQ(visit(parent, count_filled, address), 1);
  EXPECT_EQ(visit(child, count_filled, address), kFilledBytes);
}

TEST_F(SnapshotTest, AChildThatHasNotRunYetLosesWhatAForkOmits) {
  AddressSpace& parent = *new_space();
  uint8_t* omitted = map(parent, kPageSize, PROT_READ | PROT_WRITE | PROT_EXEC);
  uint8_t* kept = map(parent, kFilledBytes);
  *omitted = *kept = 2;
  const auto address = reinterpret_cast<uint64_t>(omitted);
  {
    const Machine::Scope scope(*machine_);
    std::ignore = parent.set_on_fork({address, address + kPageSize}, OnFork::kOmit);
  }
  AddressSpace& child = *fork(parent);
  save_and_restore();
  EXPECT_EQ(child.regions().find(address), nullptr);
  EXPECT_EQ(visit(child, count_filled, reinterpret_cast<uint64_t>(kept)), 1);
}

// The calling process's anonymous memory, with each shared page divided among those that share it.
uint64_t proportional_kilobytes(uint64_t) {
  const Machine::WorkerScope scope;
  std::ifstream rollup("/proc/self/smaps_rollup");
  std::string word;
  while (rollup >> word && word != "Pss_Anon:") {
  }
  return rollup >> word ? std::stoul(word) : 0;
}

TEST_F(SnapshotTest, WhatForksShareIsSavedOnceAndSharedAgain) {
  constexpr uint64_t kBytes = 64 * kMiB;
  AddressSpace& parent = *new_space();
  std::fill_n(map(parent, kBytes), kBytes, 2);
  std::vector<AddressSpace*> children(7);
  std::ranges::generate(children, [&] { return fork(parent).get(); });
  EXPECT_LT(save().bytes.size(), kBytes + kMiB);
  save_and_restore();
  EXPECT_LT(visit(*children[3], proportional_kilobytes) * kKiB, kBytes / 2);
}

constexpr uint64_t kPlayPages = 64;
constexpr Range kPlayground{Slot(7).user().start + kGiB, Slot(7).user().start + kGiB + kPlayPages* kPageSize};

uint64_t change_at_random(uint64_t seed) {
  Random random(seed, "change");
  AddressSpace& space = *Machine::current().space_with_turn();
  const uint64_t start = kPlayground.start + random.next() % kPlayPages * kPageSize;
  const Range part = kPlayground.within({start, start + (1 + random.next() % 12) * kPageSize});
  const uint64_t way = random.next() % 8;
  if (way < 2) {
    std::ignore =
        space.map({start, part.size(), way == 0 ? PROT_READ : PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED});
  } else if (way == 2) {
    std::ignore = space.unmap(start, part.size());
  } else if (way == 3) {
    std::ignore = space.protect(start, part.size(), static_cast<int>(random.next() % 4));
  } else if (way == 4) {
    std::ignore = space.discard(part);
  }
  for (uint64_t page = part.start; way > 4 && page < part.end; page += kPageSize) {
    std::ignore = UserPtr<uint8_t>{page}.write(random.next() % 3);
  }
  return 0;
}

// Covers which pages exist, whether they can be read and written, and what they hold.
uint64_t fingerprint(uint64_t) {
  uint64_t sum = 0;
  for (uint64_t page = kPlayground.start; page < kPlayground.end; page += kPageSize) {
    const Result<uint8_t> byte = UserPtr<uint8_t>{page}.read();
    const bool writable = byte && UserPtr<uint8_t>{page}.write(*byte);
    const bool mapped = msync(reinterpret_cast<void*>(page), kPageSize, MS_ASYNC) == 0;
    sum = mix64(sum + (byte ? 8 + *byte * 8 : 0) + (writable ? 2 : 0) + (mapped ? 1 : 0));
  }
  return sum;
}

TEST_F(SnapshotTest, ForksThatHaveGoneTheirOwnWaysComeBackAsTheyWere) {
  Random random(1, "forks");
  const auto fork_here = [](uint64_t) {
    return reinterpret_cast<uint64_t>(new std::shared_ptr<AddressSpace>(*Machine::current().space_with_turn()->fork()));
  };
  std::vector<AddressSpace*> spaces{new_space().get(), new_space().get()};
  for (int round = 0; round < 10; ++round) {
    AddressSpace& parent = *spaces[random.next() % spaces.size()];
    spaces.push_back(reinterpret_cast<std::shared_ptr<AddressSpace>*>(visit(parent, fork_here))->get());
    std::vector<uint64_t> before;
    for (AddressSpace* space : spaces) {
      for (int change = 0; change < (round == 0 ? 100 : 10); ++change) {
        visit(*space, change_at_random, random.next());
      }
      before.push_back(visit(*space, fingerprint));
    }
    save_and_restore();
    for (size_t index = 0; index < spaces.size(); ++index) {
      ASSERT_EQ(visit(*spaces[index], fingerprint), before[index]) << "round " << round << ", space " << index;
    }
  }
}

TEST_F(SnapshotTest, OnlyPagesThatHoldSomethingAreSaved) {
  AddressSpace& space = *new_space();
  const size_t empty = save().bytes.size();
  map(space, 30 * kGiB, PROT_NONE);
  volatile uint8_t* memory = map(space, 20 * kGiB);
  memory[10 * kGiB] = 1;
  memory[11 * kGiB] = 0;
  EXPECT_EQ(memory[12 * kGiB], 0);
  EXPECT_LT(save().bytes.size() - empty, 2 * kPageSize);
}

TEST_F(SnapshotTest, AnImageOfAnotherSlotIsRefused) {
  Image image = save();
  EXPECT_THROW(restore(kSlot + 2, image), std::runtime_error);
}

TEST_F(SnapshotTest, BothWaysOfListingPagesAgree) {
  constexpr uint64_t kPages = 9000;
  uint8_t* memory = map(*new_space(), kPages * kPageSize);
  madvise(memory, kPages * kPageSize, MADV_NOHUGEPAGE);
  std::vector<uint64_t> written;
  for (uint64_t page = 0; page < kPages; page += 1 + page % 7 / 2 * 3) {
    memory[page * kPageSize] = 1;
    written.push_back(page);
  }
  const auto start = reinterpret_cast<uint64_t>(memory);
  for (const auto method : {OwnPages::Method::kBest, OwnPages::Method::kReadEntries}) {
    std::vector<uint64_t> found;
    OwnPages(0, method).for_each({start, start + kPages * kPageSize}, [&](Range run) {
      for (uint64_t page = run.start; page < run.end; page += kPageSize) {
        found.push_back((page - start) / kPageSize);
      }
    });
    EXPECT_EQ(found, written);
  }
}

}  // namespace
}  // namespace simclock::machine
