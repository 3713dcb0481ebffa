// Gives an area that does not lie in the overlay what it begins with.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <map>

#include "guest/vm/init/init.h"

namespace simclock::vm {
namespace {

namespace fs = std::filesystem;

class AreaCopy {
 public:
  AreaCopy(const scenario::Layout& layout, const std::string& path) : layout_(layout), path_(path) {}

  void copy(const fs::path& path, const fs::path& target) {
    const std::string source = kLower + path.native();
    struct stat status {};
    check_call(lstat(source.c_str(), &status), "look at " + path.native());
    if (path != path_ && layout_.area_at(path).path == path) {
      return make_mount_point(target, status);
    }
    if (S_ISDIR(status.st_mode)) {
      // A mount in memory has its own owner and mode, and so have the folders in it that lead to other mounts.
      const bool is_new = fs::create_directory(target);
      for (const fs::path& entry : fs::directory_iterator(source)) {
        copy(path / entry.filename(), target / entry.filename());
      }
      if (!is_new) {
        return;
      }
    } else if (const auto [first, is_first] = first_names_.try_emplace(status.st_ino, target); !is_first) {
      return fs::create_hard_link(first->second, target);
    } else if (S_ISLNK(status.st_mode)) {
      fs::copy_symlink(source, target);
    } else if (S_ISREG(status.st_mode)) {
      copy_bytes_of(source, target);
    } else {
      check_call(mknod(target.c_str(), status.st_mode, 0), "make " + path.native());
    }
    const std::string doing = "change the status of " + path.native();
    check_call(lchown(target.c_str(), status.st_uid, status.st_gid), doing);
    check_call(S_ISLNK(status.st_mode) ? 0 : chmod(target.c_str(), status.st_mode & ALLPERMS), doing);
    check_call(
        utimensat(AT_FDCWD, target.c_str(), std::array{status.st_atim, status.st_mtim}.data(), AT_SYMLINK_NOFOLLOW),
        doing);
  }

 private:
  static void make_mount_point(const fs::path& target, const struct stat& status) {
    if (!fs::exists(fs::symlink_status(target))) {
      check_call(S_ISDIR(status.st_mode) ? mkdir(target.c_str(), ACCESSPERMS) : mknod(target.c_str(), S_IFREG, 0),
                 "make " + target.native());
    }
  }

  // The library's copy calls a write that was cut short an input/output error.
  void copy_bytes_of(const std::string& source, const fs::path& target) {
    const FileDescriptor from = FileDescriptor::open(source, O_RDONLY);
    const FileDescriptor to = FileDescriptor::open(target, O_WRONLY | O_CREAT | O_EXCL);
    while (const size_t size = from.read_fully(piece_)) {
      to.write_all(ByteView(piece_).first(size));
    }
  }

  const scenario::Layout& layout_;
  const std::string& path_;
  std::map<ino_t, fs::path> first_names_;
  Bytes piece_ = Bytes(size_t{128} << 10);
};

}  // namespace

void copy_first_contents(const scenario::Layout& layout, const std::string& path, const std::string& target) try {
  AreaCopy(layout, path).copy(path, target);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_space_on_device) {
    throw;
  }
  const scenario::Area& area = layout.area_at(path);
  throw std::runtime_error(area.disk == 0 ? "its `files` do not fit in its `disk.size`"
                                          : "the files that " + path + " begins with do not fit in the `size` of " +
                                                (area.disk ? "their disk" : "their tmpfs"));
}

}  // namespace simclock::vm
