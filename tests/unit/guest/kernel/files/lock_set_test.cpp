#include "guest/kernel/files/tree/lock_set.h"

#include <gtest/gtest.h>

#include <array>

#include "base/random.h"

namespace simclock::kernel {
namespace {

TEST(LockSet, AgreesWithALockForEachByte) {
  constexpr int kOwners = 3;
  constexpr uint64_t kBytes = 24;
  Random random(1, "locks");
  LockSet locks;
  std::array<std::array<int, kBytes>, kOwners> held{};
  for (auto& bytes : held) {
    bytes.fill(F_UNLCK);
  }
  for (int step = 0; step < 20'000; ++step) {
    const int owner = static_cast<int>(random.below(kOwners));
    const uint64_t start = random.below(kBytes);
    const Lock lock{{.pid = owner},
                    std::array{F_RDLCK, F_WRLCK, F_UNLCK}[random.below(3)],
                    start,
                    start + 1 + random.below(kBytes - start)};
    bool blocked = false;
    for (int other = 0; other < kOwners; ++other) {
      for (uint64_t byte = lock.start; other != owner && lock.type != F_UNLCK && byte < lock.end; ++byte) {
        blocked |= held[other][byte] == F_WRLCK || (held[other][byte] == F_RDLCK && lock.type == F_WRLCK);
      }
    }
    ASSERT_EQ(locks.conflict(lock) != nullptr, blocked) << "step " << step;
    if (!blocked) {
      locks.set(lock);
      std::fill(held[owner].begin() + lock.start, held[owner].begin() + lock.end, lock.type);
    }
  }
}

TEST(LockSet, JoinsNeighboursOfOneKind) {
  LockSet locks;
  locks.set({{.pid = 1}, F_RDLCK, 0, 10});
  locks.set({{.pid = 1}, F_RDLCK, 20, 30});
  locks.set({{.pid = 1}, F_RDLCK, 10, 20});
  const Lock* blocker = locks.conflict({{.pid = 2}, F_WRLCK, 25, 26});
  ASSERT_NE(blocker, nullptr);
  EXPECT_EQ(blocker->start, 0);
  EXPECT_EQ(blocker->end, 30);
}

}  // namespace
}  // namespace simclock::kernel
