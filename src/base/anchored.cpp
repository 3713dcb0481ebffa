#include "base/anchored.h"

#include <sys/stat.h>

#include <atomic>
#include <mutex>
#include <string>
#include <vector>

namespace simclock::anchored {
namespace {

namespace fs = std::filesystem;

struct Anchor {
  std::string prefix;  // It ends with a slash.
  std::weak_ptr<const FileDescriptor> folder;
};

struct Anchors {
  std::mutex mutex;
  std::vector<Anchor> list;
};

// Workers never have any, and must take no lock that a fork could copy. It is never destroyed, since threads may
// outlive main.
std::atomic<Anchors*> anchors = nullptr;

template <class... Paths>
void check(const std::error_code& error, const char* doing, const Paths&... paths) {
  if (error) {
    throw fs::filesystem_error(doing, paths..., error);
  }
}

}  // namespace

void add(const fs::path& path, const std::shared_ptr<const FileDescriptor>& folder) {
  static auto* const all = new Anchors;
  const std::scoped_lock lock(all->mutex);
  std::erase_if(all->list, [](const Anchor& anchor) { return anchor.folder.expired(); });
  all->list.push_back({path / "", folder});
  anchors = all;
}

Path::Path(const fs::path& path) : path_(path) {
  Anchors* const all = anchors;
  if (all == nullptr || path.empty()) {
    return;
  }
  const std::string& text = path.native();
  const std::string as_folder = text + '/';
  const std::scoped_lock lock(all->mutex);
  size_t longest = 0;
  for (const auto& [prefix, held] : all->list) {
    if (auto folder = held.lock(); folder && prefix.size() > longest && as_folder.starts_with(prefix)) {
      longest = prefix.size();
      folder_ = std::move(folder);
    }
  }
  if (folder_) {
    path_ =
        "/proc/self/fd/" + std::to_string(folder_->get()) + '/' + (longest < text.size() ? text.substr(longest) : ".");
  }
}

void create_private_directory(const fs::path& path) {
  if (mkdir(Path(path).c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    throw fs::filesystem_error("cannot create directories", path, std::error_code(errno, std::generic_category()));
  }
}

bool create_directories(const fs::path& path) {
  std::error_code error;
  const bool is_new = fs::create_directories(Path(path).get(), error);
  check(error, "cannot create directories", path);
  return is_new;
}

void rename(const fs::path& from, const fs::path& to) {
  std::error_code error;
  fs::rename(Path(from).get(), Path(to).get(), error);
  check(error, "cannot rename", from, to);
}

void copy_file(const fs::path& from, const fs::path& to) {
  std::error_code error;
  fs::copy_file(Path(from).get(), Path(to).get(), error);
  check(error, "cannot copy file", from, to);
}

void resize_file(const fs::path& path, uint64_t size) {
  std::error_code error;
  fs::resize_file(Path(path).get(), size, error);
  check(error, "cannot resize file", path);
}

void remove(const fs::path& path) {
  std::error_code error;
  fs::remove(Path(path).get(), error);
  check(error, "cannot remove", path);
}

void remove_all(const fs::path& path) {
  std::error_code ignored;
  fs::remove_all(Path(path).get(), ignored);
}

}  // namespace simclock::anchored
