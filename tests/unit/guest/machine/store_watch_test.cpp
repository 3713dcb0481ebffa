#include <unistd.h>

#include <vector>

#include "bare_machine.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

constexpr uint64_t kFileBytes = kGiB;

struct WatchedFile : Mappable {
  Result<int> host_descriptor(bool) override { return descriptor; }
  [[nodiscard]] std::string guest_path() const override { return "watched"; }
  [[nodiscard]] uint64_t inode_number() const override { return 1; }
  [[nodiscard]] bool watches_stores() const override { return true; }
  [[nodiscard]] bool is_in_memory() const override { return in_memory; }
  [[nodiscard]] bool watches_loads() const override { return has_cache; }
  [[nodiscard]] bool is_at_hand(uint64_t offset, uint64_t length) const override {
    ++questions;
    return absent.within({offset, offset + length}).empty();
  }
  [[nodiscard]] Range offsets_of_cached(Range pages) const override {
    return {pages.start * kPageSize, pages.end * kPageSize};
  }
  void before_store(uint64_t offset, uint64_t length) override {
    latest = {offset, offset + length};
    ++announcements;
  }

  int descriptor = memfd_create("watched", 0);
  Range latest;
  int announcements = 0;
  bool in_memory = false;
  bool has_cache = false;
  Range absent;
  mutable int questions = 0;
};

uint64_t store(uint64_t address) { return UserPtr<uint8_t>{address}.write(1) ? 1 : 0; }

uint64_t load_byte(uint64_t address) { return UserPtr<uint8_t>{address}.read() ? 1 : 0; }

class StoreWatchTest : public BareMachine {
 protected:
  void SetUp() override {
    BareMachine::SetUp();
    space_ = new_space().get();
    const Machine::Scope scope(*machine_);
    const auto file = std::make_shared<WatchedFile>();
    std::ignore = ftruncate(file->descriptor, kFileBytes);
    start_ = *space_->map({0, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file});
    file_ = file.get();
  }

  // Whether a store by this space is announced.
  bool announces(AddressSpace& space, uint64_t offset) {
    file_->latest = {};
    EXPECT_EQ(visit(space, store, start_ + offset), 1);
    return file_->latest.contains(offset);
  }

  void watch_loads() {
    const Machine::Scope scope(*machine_);
    file_->has_cache = true;
    std::ignore = space_->protect(start_, kFileBytes, PROT_READ | PROT_WRITE);
  }

  bool faults(uint64_t (*access)(uint64_t), uint64_t offset) {
    file_->questions = 0;
    visit(*space_, access, start_ + offset);
    return file_->questions > 0;
  }

  void lose_page(uint64_t page) {
    const Machine::Scope scope(*machine_);
    file_->absent = {page * kPageSize, (page + 1) * kPageSize};
    machine_->watch_loads_again(Range{page, page + 1});
  }

  AddressSpace* space_ = nullptr;
  WatchedFile* file_ = nullptr;
  uint64_t start_ = 0;
};

TEST_F(StoreWatchTest, EachSpaceAnnouncesAStretchOnceInEachRound) {
  EXPECT_TRUE(announces(*space_, kMiB));
  EXPECT_LT(file_->latest.size(), kMiB);
  EXPECT_FALSE(announces(*space_, kMiB));
  AddressSpace& child = *fork(*space_);
  machine_->watch_stores_again();
  for (AddressSpace* space : {&child, space_}) {
    EXPECT_TRUE(announces(*space, kMiB));
    EXPECT_FALSE(announces(*space, kMiB));
  }
}

TEST_F(StoreWatchTest, ANewProtectionDoesNotLetStoresPast) {
  {
    const Machine::Scope scope(*machine_);
    std::ignore = space_->protect(start_, kMiB, PROT_READ);
    std::ignore = space_->protect(start_, kPageSize, PROT_READ | PROT_WRITE);
  }
  EXPECT_TRUE(announces(*space_, 0));
  EXPECT_EQ(visit(*space_, store, start_ + kPageSize), 0);
}

TEST_F(StoreWatchTest, ARestoredSpaceIsWatchedToo) {
  AddressSpace& child = *fork(*space_);
  EXPECT_TRUE(announces(child, 0));
  machine_->watch_stores_again();
  save_and_restore();
  EXPECT_TRUE(announces(child, 0));
  EXPECT_TRUE(announces(*space_, 0));
}

TEST_F(StoreWatchTest, StoresAllOverAFileFaultFewTimes) {
  for (uint64_t index = 0; index < 5000; ++index) {
    ASSERT_EQ(visit(*space_, store, start_ + index * 7919 * kPageSize % kFileBytes), 1);
  }
  EXPECT_LT(file_->announcements, 1200);
}

TEST_F(StoreWatchTest, AStretchThatHasMovedIsAnnouncedInTheNextRound) {
  EXPECT_TRUE(announces(*space_, 0));
  {
    const Machine::Scope scope(*machine_);
    start_ = *space_->remap({start_, kMiB, kMiB, MREMAP_MAYMOVE | MREMAP_FIXED, start_ - kGiB});
    machine_->watch_stores_again();
  }
  EXPECT_TRUE(announces(*space_, 0));
}

TEST_F(StoreWatchTest, ARoundLooksOnlyAtWhatWasOpened) {
  watch_loads();
  const Machine::Scope scope(*machine_);
  for (uint64_t index = 1; index <= 100; ++index) {
    std::ignore = space_->map({0, kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED, space_->regions().find(start_)->file});
  }
  EXPECT_TRUE(announces(*space_, 0));
  file_->questions = 0;
  machine_->watch_stores_again();
  EXPECT_EQ(file_->questions, 1);
}

TEST_F(StoreWatchTest, OnlyAPageThatWasLostFaultsAgain) {
  watch_loads();
  EXPECT_TRUE(faults(load_byte, 0));
  lose_page(1);
  EXPECT_FALSE(faults(load_byte, 0));
  EXPECT_TRUE(faults(load_byte, kPageSize));
}

TEST_F(StoreWatchTest, ASpaceThatHasMissedManyLossesKeepsNoneOpen) {
  watch_loads();
  space_ = fork(*space_).get();
  EXPECT_TRUE(faults(load_byte, 0));
  for (uint64_t page = 0; page < 100; ++page) {
    lose_page(page);
  }
  EXPECT_TRUE(faults(load_byte, 0));
}

TEST_F(StoreWatchTest, SharedMemoryFaultsOnceForLoadsAndStoresInAnyRound) {
  file_->in_memory = true;
  watch_loads();
  EXPECT_TRUE(faults(load_byte, 0));
  machine_->watch_stores_again();
  EXPECT_FALSE(faults(store, 0));
}

}  // namespace
}  // namespace simclock::machine
