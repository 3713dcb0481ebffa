#include "cli/staging.h"

#include <fmt/format.h>

#include <cstdlib>

#include "base/error.h"
#include "base/time.h"
#include "records/store/folder_tree.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStagingPrefix = ".simclock-fetching-";
// It is made only under the lock, so a folder that has it and is not locked has been abandoned.
constexpr std::string_view kStagedFiles = "unfinished";

void remove_if_abandoned(const fs::path& folder) try {
  if (fs::is_directory(fs::symlink_status(folder)) && fs::exists(folder / kStagedFiles) && !is_locked(folder)) {
    records::remove_tree(folder);
  }
} catch (const std::runtime_error&) {
  return;  // It is another user's, or another fetch is removing it.
}

}  // namespace

Staging::Staging(const fs::path& destination) try {
  // Guests may leave secrets, so a new folder is as private as guests/ is.
  if (fs::create_directories(destination)) {
    fs::permissions(destination, fs::perms::owner_all);
  }
  const fs::path found = fs::canonical(destination);
  for (const fs::path& entry : fs::directory_iterator(found)) {
    entry.filename().native().starts_with(kStagingPrefix) ? remove_if_abandoned(entry) : void();
  }
  std::string folder = found / fmt::format("{}XXXXXX", kStagingPrefix);
  if (mkdtemp(folder.data()) == nullptr) {
    throw_errno("mkdtemp");
  }
  folder_ = folder;
  lock_.emplace(FolderLock::take(folder_, 0s).value());
  fs::create_directory(files());
} catch (const std::system_error& error) {
  throw InputError(fmt::format("cannot write to {}: {}", destination.string(), error.code().message()));
}

Staging::~Staging() {
  try {
    records::remove_tree(files());
    lock_.reset();
    records::remove_tree(folder_);
  } catch (const std::runtime_error&) {
    return;  // It only takes up room.
  }
}

fs::path Staging::files() const { return folder_ / kStagedFiles; }

void Staging::empty_out() const {
  records::remove_tree(files());
  fs::create_directory(files());
}

}  // namespace simclock::cli
