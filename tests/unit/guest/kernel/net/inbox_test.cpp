#include "guest/kernel/net/ip/inbox.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"

namespace simclock::kernel {
namespace {

TEST(Inbox, KeepsPacketsWholeAndInOrderAsItGrowsAndShrinks) {
  Inbox inbox;
  std::deque<std::pair<Instant, Bytes>> model;
  Random random(1, "inbox");
  for (int round = 0; round < 30000; ++round) {
    const bool filling = round / 3000 % 2 == 0;
    if (random.chance(filling ? 0.7 : 0.2)) {
      Bytes packet(20 + random.below(1480));
      random.fill(packet);
      inbox.push(at_ns(round), packet);
      model.emplace_back(at_ns(round), std::move(packet));
    } else if (!model.empty()) {
      inbox.begin_work({model.front().first, model.front().first});
      ASSERT_EQ(as_text(inbox.next().packet), as_text(model.front().second));
      inbox.end_work();
      model.pop_front();
    }
    ASSERT_EQ(inbox.next_due(), model.empty() ? kNever : model.front().first);
  }
}

}  // namespace
}  // namespace simclock::kernel
