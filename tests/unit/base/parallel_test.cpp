#include "base/parallel.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <atomic>
#include <latch>
#include <thread>

#include "base/disk_wait.h"
#include "base/on_exit.h"
#include "base/progress.h"

namespace simclock {
namespace {

TEST(InParallel, DoesAllTheWorkIfNoThreadCanBeStarted) {
  pthread_attr_t usual;
  pthread_attr_t impossible;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, size_t{1} << 60);
  pthread_setattr_default_np(&impossible);
  const OnExit restore([&] { pthread_setattr_default_np(&usual); });
  ASSERT_THROW(std::jthread([] {}), std::system_error);
  size_t sum = 0;
  in_parallel(100, 8, [&](size_t item, size_t) { sum += item; });
  EXPECT_EQ(sum, 4950);
}

TEST(InParallel, CountsTheStepsOfItsHelpersAndOfNoOtherThread) {
  std::atomic<int> steps = 0;
  const ProgressWatch watch([&] { ++steps; });
  std::latch all_have_begun(4);
  in_parallel(4, 4, [&](size_t, size_t) {
    const DiskWait waiting("/");
    all_have_begun.arrive_and_wait();
  });
  std::jthread([] { const DiskWait waiting("/"); }).join();
  EXPECT_EQ(steps, 4);
}

}  // namespace
}  // namespace simclock
