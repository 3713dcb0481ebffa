#include "cluster/agent/control_groups.h"

#include <gtest/gtest.h>

#include "support/scratch_folder.h"

namespace simclock::cluster {
namespace {

class ControlGroups : public testing::Test {
 protected:
  void write(const std::filesystem::path& file, const std::string& text) {
    std::filesystem::create_directories((root_.path / file).parent_path());
    root_.write(file, text);
  }
  Capacity within(const std::string& membership) {
    Capacity capacity{.cores = 8, .memory_bytes = 5000};
    apply_control_groups(capacity, membership, root_.path);
    return capacity;
  }

 private:
  ScratchFolder root_;
};

TEST_F(ControlGroups, SharedMemoryIsTakenButTheCacheIsNot) {
  write("job/memory.stat",
        "anon 100\nfile 800\npagetables 20\nsec_pagetables 1\nshmem 300\nshmem_thp 2\ninactive_anon 400\n");
  write("job/memory.max", "1000\n");
  EXPECT_EQ(within("0::/job\n").memory_bytes, 580U);
  write("job/memory.max", "400\n");
  EXPECT_EQ(within("0::/job\n").memory_bytes, 0U);
  write("job/memory.max", "max\n");
  EXPECT_EQ(within("0::/job\n").memory_bytes, 5000U);
}

TEST_F(ControlGroups, TheThrottleOfAGroupAboveIsALimit) {
  write("user/job/memory.max", "3000\n");
  write("user/memory.high", "2000\n");
  write("user/cpu.max", "250000 100000\n");
  write("user/job/cpu.max", "max 100000\n");
  EXPECT_EQ(within("0::/user/job\n").memory_bytes, 2000U);
  EXPECT_EQ(within("0::/user/job\n").cores, 2U);
}

TEST_F(ControlGroups, TheFirstVersionLimitsMemoryAndCores) {
  const std::string membership = "5:cpuset:/other\n4:memory:/job\n3:cpu,cpuacct:/a:b\n0::/\n";
  write("memory/memory.limit_in_bytes", "9223372036854771712\n");
  write("memory/job/memory.limit_in_bytes", "1000\n");
  write("memory/job/memory.stat", "rss 1\ntotal_cache 700\ntotal_rss 100\ntotal_rss_huge 7\ntotal_shmem 200\n");
  for (const auto& [group, quota] : {std::pair{"cpu", "-1"}, {"cpu/a:b", "300000"}, {"cpu/other", "100000"}}) {
    write(std::filesystem::path(group) / "cpu.cfs_quota_us", quota);
    write(std::filesystem::path(group) / "cpu.cfs_period_us", "100000\n");
  }
  EXPECT_EQ(within(membership).memory_bytes, 700U);
  EXPECT_EQ(within(membership).cores, 3U);
}

TEST_F(ControlGroups, AContainerSeesItsOwnGroupAtTheTop) {
  write("memory/memory.limit_in_bytes", "1000\n");
  EXPECT_EQ(within("4:memory:/docker/0123abcd\n").memory_bytes, 1000U);
}

}  // namespace
}  // namespace simclock::cluster
