#include "records/format/packet_log.h"

#include <gtest/gtest.h>

#include <array>

#include "base/random.h"

namespace simclock::records {
namespace {

TEST(PacketLog, KeepsEachGuestsOrderAndPayloadsIfRunsAreTakenWhilePacketsCome) {
  constexpr uint32_t kGuests = 3;
  PacketLog log(kGuests, true);
  Random random(1, "log");
  std::array<uint32_t, kGuests> added{};
  std::array<uint32_t, kGuests> taken{};
  const auto take = [&](uint32_t local, PacketLog::Run run) {
    for (const PacketLog::Entry* entry : run) {
      ASSERT_EQ(log.tail_of(*entry).back(), static_cast<uint8_t>(taken[local]));
      ASSERT_EQ(entry->event.turn, taken[local]++);
    }
  };
  std::array<uint8_t, 200> packet{0x45};
  for (int step = 0; step < 20'000; ++step) {
    const auto local = static_cast<uint32_t>(random.below(kGuests));
    packet.back() = added[local];
    log.add(local, {.turn = added[local]++}, packet);
    ASSERT_FALSE(log.full());
    if (log.is_filling_up() && random.chance(0.2)) {
      log.take_run(16, take);
    }
  }
  log.drain(take);
  EXPECT_EQ(taken, added);
  EXPECT_FALSE(log.is_filling_up());
}

}  // namespace
}  // namespace simclock::records
