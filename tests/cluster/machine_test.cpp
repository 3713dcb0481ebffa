#include "cluster/agent/machine.h"

#include <gtest/gtest.h>

#include "support/scratch_folder.h"

namespace simclock::cluster {
namespace {

TEST(ControlGroups, SharedMemoryIsTakenButTheCacheIsNot) {
  const ScratchFolder group;
  group.write("memory.stat",
              "anon 100\nfile 800\npagetables 20\nsec_pagetables 1\nshmem 300\n"
              "shmem_thp 2\ninactive_anon 400\n");
  group.write("memory.max", "1000\n");
  EXPECT_EQ(memory_left_in(group.path), 580U);
  group.write("memory.max", "400\n");
  EXPECT_EQ(memory_left_in(group.path), 0U);
  group.write("memory.max", "max\n");
  EXPECT_EQ(memory_left_in(group.path), std::nullopt);
}

}  // namespace
}  // namespace simclock::cluster
