#include "engine/host/program_copier.h"

#include <elf.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/hash.h"
#include "guest/mapped_copy.h"
#include "support/scratch_folder.h"

namespace simclock::engine {
namespace {

class ProgramCopierTest : public ::testing::Test {
 protected:
  // Returns the checksum that the run knows it by.
  uint64_t add_program(const std::string& name, const std::string& known, const std::string& on_disk) {
    const uint64_t checksum = XXH3_64bits(known.data(), known.size());
    replace_file(folder_.path / name, as_view(on_disk));
    job_.known_answers.push_back(
        {guest::Sighting::Kind::kContents, folder_.path / name, std::string(as_text(bytes_of(checksum)))});
    return checksum;
  }

  [[nodiscard]] FileDescriptor find_copy(uint64_t checksum) const {
    return FileDescriptor(guest::open_mapped_copy(folder_.path, checksum, nullptr, [](int) { return false; }));
  }

  ScratchFolder folder_;
  HostJob job_{.scratch_folder = folder_.path};
};

TEST_F(ProgramCopierTest, OffersAProgramOnlyIfItHasTheRunsChecksum) {
  const std::string text = ELFMAG + std::string(200'000, 'x');
  const uint64_t changed = add_program("changed", text + "ab", text + "ac");
  const uint64_t sound = add_program("sound", text, text);
  const ProgramCopier copier(job_);
  while (!std::filesystem::exists(folder_.path / fmt::format("mapped-{:016x}", changed)) || !find_copy(sound)) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(read_file(fmt::format("/proc/self/fd/{}", find_copy(sound).get())), text);
  EXPECT_FALSE(find_copy(changed));
}

TEST_F(ProgramCopierTest, RunsThatOverlapHandOnOneCopy) {
  size_t fills = 0;
  const auto open_in_new_run = [&] {
    const ScratchFolder scratch;
    return FileDescriptor(guest::open_mapped_copy(
        scratch.path, 7, [](int copy) { return fmt::format("/proc/self/fd/{}", copy); },
        [&](int) { return ++fills > 0; }));
  };
  setenv(guest::kCopiesOfOtherRuns, folder_.path.c_str(), 1);
  FileDescriptor held;
  for (int run = 0; run < 5; ++run) {
    held = open_in_new_run();
  }
  EXPECT_EQ(fills, 1);
  held = {};
  EXPECT_TRUE(open_in_new_run());
  EXPECT_EQ(fills, 2);
  unsetenv(guest::kCopiesOfOtherRuns);
}

}  // namespace
}  // namespace simclock::engine
