#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/content_id.h"
#include "guest/vm/init/init.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {
namespace {

namespace fs = std::filesystem;

// Holes are skipped.
void export_contents(const fs::path& path, uint64_t file_size) {
  const FileDescriptor file = FileDescriptor::open(path, O_RDONLY);
  notify({InitNotice::Kind::kFileId}, bytes_of(content_id_of(file, file_size)));
  Bytes piece(SIMCLOCK_MAX_PAYLOAD - sizeof(InitNotice));
  for (off_t offset = 0; (offset = lseek(file.get(), offset, SEEK_DATA)) >= 0;) {
    const size_t size = file.read_fully(piece);
    notify({.kind = InitNotice::Kind::kFileContents, .value = static_cast<uint64_t>(offset)},
           ByteView(piece).first(size));
    offset += size;
  }
}

void export_entry(const fs::path& path) {
  struct stat status {};
  check_call(lstat(path.c_str(), &status), "stat " + path.string());
  if (!S_ISREG(status.st_mode) && !S_ISLNK(status.st_mode) && !S_ISDIR(status.st_mode)) {
    return;
  }
  const fs::path name = path.lexically_relative(scenario::kWorkingFolder);
  notify({.kind = InitNotice::Kind::kFileBegin, .value = status.st_mode}, as_view(name.native()));
  if (S_ISREG(status.st_mode)) {
    export_contents(path, status.st_size);
  } else if (S_ISLNK(status.st_mode)) {
    notify({InitNotice::Kind::kFileContents}, as_view(fs::read_symlink(path).native()));
  }
  notify({.kind = InitNotice::Kind::kFileEnd,
          .value = S_ISDIR(status.st_mode) ? 0 : static_cast<uint64_t>(status.st_size)});
}

}  // namespace

void export_working_folder() {
  for (const fs::path& path : fs::recursive_directory_iterator(scenario::kWorkingFolder)) {
    export_entry(path);
  }
  notify({InitNotice::Kind::kFilesDone});
}

}  // namespace simclock::vm
