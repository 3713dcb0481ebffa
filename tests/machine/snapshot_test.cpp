#include <algorithm>
#include <stdexcept>
#include <vector>

#include "bare_machine.h"
#include "guest/machine/memory/own_pages.h"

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
    OwnPages(method).for_each({start, start + kPages * kPageSize}, [&](Range run) {
      for (uint64_t page = run.start; page < run.end; page += kPageSize) {
        found.push_back((page - start) / kPageSize);
      }
    });
    EXPECT_EQ(found, written);
  }
}

}  // namespace
}  // namespace simclock::machine
