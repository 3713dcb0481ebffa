#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <set>
#include <vector>

#include "guest/devices/disk_queue.h"
#include "guest/kernel/files/disk/page_cache.h"
#include "guest/kernel/files/disk/read_ahead.h"

namespace simclock::kernel {
namespace {

TEST(DiskQueue, RequestsOverlapTheirLatencyButNotTheirStartsOrBytes) {
  devices::DiskQueue queue({}, {});
  EXPECT_EQ(queue.transfer(kStart, 4000), kStart + 84us);
  EXPECT_EQ(queue.transfer(kStart, 4000), kStart + 94us);
  EXPECT_EQ(queue.transfer(kStart, 200'000), kStart + 300us);
  EXPECT_EQ(queue.transfer(kStart, 4000), kStart + 304us);
  EXPECT_EQ(queue.transfer(kStart + 1s, 4000), kStart + 1s + 84us);
}

TEST(DiskQueue, SyncsThatComeDuringAFlushShareTheNext) {
  devices::DiskQueue queue({.spread = 0}, {});
  EXPECT_EQ(queue.flush(kStart), kStart + 200us);
  EXPECT_EQ(queue.flush(kStart + 1us), kStart + 400us);
  EXPECT_EQ(queue.flush(kStart + 199us), kStart + 400us);
  // This one's bytes are still on their way when that flush begins.
  queue.transfer(kStart + 199us, 4000);
  EXPECT_EQ(queue.flush(kStart + 199us), kStart + 600us);
}

// The model moves bytes a microsecond at a time, at the speed of that microsecond.
TEST(DiskQueue, AChangeOfSpeedGivesWhatAPlainModelDoes) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed, "changes");
    devices::DiskQueue queue({}, {});
    std::vector<Instant> given, modelled;
    std::vector<double> bytes_left;
    size_t started = 0;
    double until_next_start = 0;  // As a share of the time between two.
    for (Instant now = kStart; modelled.size() < 30; now += 1us) {
      if (random.below(3000) == 0) {
        scenario::Disk settings = queue.settings();
        settings.bandwidth = {uint64_t{80'000'000} << random.below(5)};
        settings.iops = 250 << random.below(5);
        const devices::Retiming retiming = queue.change(now, settings);
        std::ranges::transform(given, given.begin(), std::cref(retiming));
      }
      if (random.below(500) == 0) {
        const uint64_t bytes = 4096 * (1 + random.below(16));
        bytes_left.push_back(static_cast<double>(bytes));
        given.push_back(queue.transfer(now, bytes));
      }
      if (started < given.size() && until_next_start < 1e-9) {
        ++started;
        until_next_start = 1;
      }
      until_next_start -= static_cast<double>(queue.settings().iops) / 1e6;
      if (modelled.size() < started &&
          (bytes_left[modelled.size()] -= static_cast<double>(queue.settings().bandwidth.bits_per_second) / 8e6) <= 0) {
        modelled.push_back(now + 1us + queue.settings().latency);
      }
    }
    for (size_t each = 0; each < modelled.size(); ++each) {
      ASSERT_LT(std::chrono::abs(given[each] - modelled[each]), 200us) << "seed " << seed << ", request " << each;
    }
  }
}

TEST(DiskQueue, FlushesThatAHealedDiskBringsTogetherAreOne) {
  devices::DiskQueue queue({.bandwidth = {8000}, .spread = 0}, {});
  std::vector<Instant> ends;
  for (int sync = 0; sync < 3; ++sync) {
    queue.transfer(kStart, 4000);
    ends.push_back(queue.flush(kStart));
  }
  std::ranges::transform(ends, ends.begin(), queue.change(kStart + 1s, {.spread = 0}));
  EXPECT_EQ(ends, (std::vector{kStart + 1s + 203us, kStart + 1s + 403us, kStart + 1s + 403us}));
}

TEST(DiskQueue, FlushesHaveTheirMeanAndALongTail) {
  devices::DiskQueue queue({}, Random(1, "disk"));
  std::vector<Duration> times;
  for (Instant now = kStart; times.size() < 20'000; now += 1s) {
    times.push_back(queue.flush(now) - now);
  }
  std::ranges::sort(times);
  EXPECT_NEAR(std::accumulate(times.begin(), times.end(), 0ns) / 20'000 / 1.0us, 200, 2);
  EXPECT_GE(times.front(), 150us);
  EXPECT_NEAR(times[19'800] / 1.0us, 374, 15);
}

TEST(PageCache, AgreesWithPlainSetsWhileItHasRoom) {
  PageCache cache(1000);
  std::set<uint64_t> present;
  std::set<uint64_t> dirty;
  Random random(1, "cache");
  for (int step = 0; step < 5000; ++step) {
    const uint64_t first = random.below(300);
    const Pages pages{first, first + random.below(step % 2 == 0 ? 5 : 150)};
    const uint64_t action = random.below(5);
    uint64_t absent = pages.first;
    while (absent < pages.end && present.contains(absent)) {
      ++absent;
    }
    const Pages found = cache.first_absent(pages);
    cache.use(pages);
    ASSERT_EQ(found.first, absent);
    for (uint64_t page = found.first; page < found.end; ++page) {
      ASSERT_FALSE(present.contains(page));
    }
    for (uint64_t page = pages.first; page < pages.end; ++page) {
      if (action == 1) {
        dirty.insert(page);
      } else if (action == 2 || action == 3) {
        dirty.erase(page);
      }
      if (action <= 1) {
        present.insert(page);
      } else if (action >= 3 && !dirty.contains(page)) {
        present.erase(page);
      }
    }
    switch (action) {
      case 0:
        cache.add(pages);
        break;
      case 1:
        cache.add_dirty(pages);
        break;
      case 2:
        cache.mark_clean(pages);
        break;
      case 3:
        cache.drop(pages);
        break;
      default:
        cache.drop_clean(pages);
    }
    ASSERT_EQ(std::pair(cache.count(), cache.dirty().count()), std::pair(present.size(), dirty.size()));
  }
}

TEST(PageCache, AScanSparesDirtyPagesAndThoseInUse) {
  PageCache cache(1000);
  cache.add_dirty({0, 10});
  cache.add({10, 64});
  for (uint64_t page = 64; page < 10'000; page += 16) {
    ASSERT_TRUE(cache.first_absent({20, 21}).empty());
    cache.use({20, 21});
    cache.add({page, page + 16});
    ASSERT_LE(cache.count(), 1000U);
  }
  EXPECT_EQ(cache.first_absent({0, 64}), (Pages{10, 20}));
}

// Gives how many were absent.
uint64_t read_all(PageCache& cache, Pages pages) {
  uint64_t missed = 0;
  for (uint64_t page = pages.first; page < pages.end; ++page) {
    missed += cache.add({page, page + 1});
    cache.use({page, page + 1});
  }
  return missed;
}

TEST(PageCache, PagesThatWereUsedTwiceOutlastAScanAndALog) {
  constexpr Pages kHot{0, 2000};
  PageCache cache(10'000);
  read_all(cache, kHot);
  read_all(cache, kHot);
  read_all(cache, {100'000, 200'000});
  for (uint64_t page = 300'000; page < 400'000; ++page) {
    for (int piece = 0; piece < 3; ++piece) {
      cache.add_dirty({page, page + 1});
      cache.mark_clean({page, page + 1});
    }
  }
  EXPECT_EQ(read_all(cache, kHot), 0U);
}

TEST(PageCache, ANewWorkingSetDisplacesOneThatIsNoLongerUsed) {
  constexpr Pages kNew{100'000, 108'000};
  PageCache cache(10'000);
  for (const Pages pages : {Pages{0, 9000}, Pages{0, 9000}, kNew, kNew, kNew, kNew}) {
    read_all(cache, pages);
  }
  EXPECT_EQ(read_all(cache, kNew), 0U);
}

TEST(PageCache, StaysWithinItsCapacityAndKeepsDirtyPagesUnderAnyUse) {
  Random random(1, "eviction");
  PageCache cache(500);
  for (int step = 0; step < 50'000; ++step) {
    const uint64_t first = random.below(2000);
    const Pages pages{first, first + random.below(80)};
    const uint64_t action = random.below(20);
    if (action == 0) {
      cache.resize(1 + random.below(800));
    } else if (action < 3) {
      cache.add_dirty(pages);
    } else if (action < 8) {
      cache.drop(pages);
    } else {
      cache.add(pages);
      cache.use(pages);
    }
    ASSERT_LE(cache.count(), std::max(cache.capacity(), cache.dirty().count()));
    cache.dirty().for_each_in(pages, [&](Pages run) { ASSERT_TRUE(cache.first_absent(run).empty()); });
  }
}

TEST(PageCache, RefusedPagesTakeNoRoomAndASparedPageStays) {
  constexpr uint64_t kSpared = 1000;
  Random random(1, "refusals");
  PageCache cache(500);
  cache.spare(kSpared);
  cache.add({kSpared, kSpared + 1});
  for (int step = 0; step < 50'000; ++step) {
    const uint64_t first = random.below(2000);
    const Pages pages{first, first + random.below(80)};
    if (const uint64_t action = random.below(4); action == 0) {
      cache.add_dirty(pages);
      cache.mark_refused(pages);
    } else if (action == 1) {
      cache.mark_clean(pages);
    } else {
      cache.add(pages);
      cache.use(pages);
    }
    ASSERT_EQ(cache.backlog_on(0), 0U);
    ASSERT_LE(cache.count() - cache.refused().count(), cache.capacity());
    ASSERT_TRUE(!cache.has_overflowed() || cache.count() + Pages::kPerGroup >= cache.capacity());
    ASSERT_TRUE(cache.first_absent({kSpared, kSpared + 1}).empty());
  }
}

TEST(ReadAhead, StaysAheadOfSequencesThatTakeTurns) {
  constexpr uint64_t kLength = 1000;
  for (const uint64_t sequences : {2, 7, 50}) {
    ReadAhead ahead;
    PageSet fetched;
    uint64_t missed = 0;
    for (uint64_t step = 0; step < sequences * kLength; ++step) {
      const uint64_t page = step % sequences * kLength + step / sequences;
      missed += fetched.add({page, page + 1});
      fetched.add(ahead.after({page, page + 1}, {0, sequences * kLength}));
    }
    EXPECT_LE(missed, 2 * sequences);
  }
}

TEST(ReadAhead, GrowsWhileReadsAreInSequenceAndStopsWhenTheyAreNot) {
  constexpr Pages kFile{1000, 1100};
  ReadAhead ahead;
  std::vector<Pages> fetched;
  for (uint64_t page = kFile.first; page < kFile.end; ++page) {
    if (const Pages pages = ahead.after({page, page + 1}, kFile); !pages.empty()) {
      fetched.push_back(pages);
    }
  }
  EXPECT_EQ(fetched,
            (std::vector<Pages>{{1001, 1005}, {1005, 1013}, {1013, 1029}, {1029, 1061}, {1061, 1093}, {1093, 1100}}));
  EXPECT_TRUE(ahead.after({1050, 1051}, kFile).empty());
  EXPECT_EQ(ahead.after({1051, 1052}, kFile), (Pages{1052, 1056}));
}

}  // namespace
}  // namespace simclock::kernel
