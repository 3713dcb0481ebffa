#include "base/backlog.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace simclock {
namespace {

TEST(Backlog, IsAPlainListOfPacketsWhetherTheyFormTrainsOrNot) {
  Random random(1, "backlog");
  Backlog backlog;
  std::deque<std::pair<Instant, uint32_t>> expected;
  Instant now = kStart;
  Instant last = kStart;
  for (int step = 0; step < 20'000; ++step) {
    if (random.chance(0.8)) {
      last = std::max(last, now) + (random.chance(0.9) ? 100ns : Duration{random.below(200)});
      expected.emplace_back(last, random.chance(0.9) ? 1500 : 52);
      backlog.add(last, expected.back().second);
    } else {
      backlog.forget_started(now += Duration{random.below(900)});
      std::erase_if(expected, [now](const auto& packet) { return packet.first <= now; });
    }
    decltype(expected) listed;
    uint64_t bytes = 0;
    backlog.visit([&](Instant starts, uint32_t size) {
      bytes += listed.emplace_back(starts, size).second;
      return true;
    });
    ASSERT_EQ(listed, expected);
    ASSERT_EQ(backlog.packets(), expected.size());
    ASSERT_EQ(backlog.bytes(), bytes);
  }
}

}  // namespace
}  // namespace simclock
