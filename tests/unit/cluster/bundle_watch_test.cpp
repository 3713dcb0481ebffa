#include "cluster/agent/bundle_watch.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <thread>

#include "cluster/store/bundle.h"
#include "guest/bundle_time.h"
#include "support/scratch_folder.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

class BundleWatchTest : public testing::Test {
 protected:
  BundleWatchTest() {
    watch.watch(unpack_bundle({{"program", BundleEntry::Kind::kProgram, "before"}}, folder.path / "bundle",
                              SentStore(folder.path)));
    // Stamps move in ticks of the kernel's clock.
    std::this_thread::sleep_for(20ms);
  }

  void link() { fs::create_hard_link(program, folder.path / "backup"); }

  ScratchFolder folder;
  fs::path program = folder.path / "bundle/program";
  BundleWatch watch;
};

TEST_F(BundleWatchTest, AllowsASecondNameToComeAndGo) {
  link();
  EXPECT_NO_THROW(watch.check());
  fs::remove(folder.path / "backup");
  EXPECT_NO_THROW(watch.check());
}

TEST_F(BundleWatchTest, AllowsASecondNameToComeAndGoBetweenTwoChecks) {
  link();
  fs::remove(folder.path / "backup");
  EXPECT_NO_THROW(watch.check());
}

TEST_F(BundleWatchTest, NoticesAChangeMadeThroughASecondNameWithTheTimePutBack) {
  link();
  FileDescriptor::open(folder.path / "backup", O_WRONLY).write_all(as_view(std::string_view("behind")));
  guest::give_bundle_time(program);
  EXPECT_THROW(watch.check(), std::runtime_error);
}

TEST_F(BundleWatchTest, NoticesChangedPermissions) {
  link();
  fs::permissions(program, fs::perms::owner_read);
  EXPECT_THROW(watch.check(), std::runtime_error);
}

TEST_F(BundleWatchTest, NoticesAFileAddedToAFolder) {
  folder.write("bundle/stranger", "");
  EXPECT_THROW(watch.check(), std::runtime_error);
}

}  // namespace
}  // namespace simclock::cluster
