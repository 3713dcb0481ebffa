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
  void before_store(uint64_t offset, uint64_t length) override {
    latest = {offset, offset + length};
    ++announcements;
  }

  int descriptor = memfd_create("watched", 0);
  Range latest;
  int announcements = 0;
};

uint64_t store(uint64_t address) { return UserPtr<uint8_t>{address}.write(1) ? 1 : 0; }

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

}  // namespace
}  // namespace simclock::machine
