#include "records/store/unwritten.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/file_descriptor.h"
#include "support/scratch_folder.h"

namespace {

int file_that_the_disk_lacks = -1;

}  // namespace

// Once its pages are dropped, that file shows what a disk that failed to take them would.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" int posix_fadvise(int file, off_t offset, off_t length, int advice) {
  std::ignore = pwrite(file_that_the_disk_lacks, "lost", 4, 0);
  return syscall(SYS_fadvise64, file, offset, length, advice) == 0 ? 0 : errno;
}

namespace simclock::records {

TEST(Unwritten, AFileIsWrittenAgainWhateverItsMode) {
  constexpr uid_t kNobody = 65534;
  const int own_user = setfsuid(kNobody);  // No mode stops root.
  for (const mode_t mode : {0644, 0444, 0}) {
    const ScratchFolder folder;
    const std::filesystem::path path = folder.path / "file";
    const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT, mode));
    file.write_all(as_view("kept"));
    file_that_the_disk_lacks = file.get();
    write_again_what_is_unwritten(folder.path, {"file"});
    file_that_the_disk_lacks = -1;
    std::string text(4, ' ');
    std::ignore = pread(file.get(), text.data(), text.size(), 0);
    EXPECT_EQ(text, "kept") << mode;
    EXPECT_EQ(static_cast<mode_t>(status(path).permissions()), mode);
  }
  setfsuid(own_user);
}

}  // namespace simclock::records
