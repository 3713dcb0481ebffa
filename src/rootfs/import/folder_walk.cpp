#include "rootfs/import/folder_walk.h"

#include <fmt/format.h>

#include <set>

#include "base/error.h"

namespace simclock::rootfs {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void cannot_read(const fs::path& path, std::error_code cause = {errno, std::generic_category()}) {
  throw InputError(fmt::format("cannot read {}: {}", path.string(), cause.message()));
}

void walk_below(const fs::path& top, const std::string& prefix,
                const std::function<void(const std::string&, const struct stat&)>& visit) {
  std::error_code error;
  std::set<std::string> names;
  for (fs::directory_iterator entry(top / prefix, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    names.insert(prefix + entry->path().filename().string());
  }
  if (error) {
    cannot_read(top / prefix, error);
  }
  for (const std::string& name : names) {
    struct stat status {};
    if (lstat((top.native() + "/" + name).c_str(), &status) != 0) {
      cannot_read(top / name);
    }
    visit(name, status);
    if (S_ISDIR(status.st_mode) && name != "dev" && name != "proc" && name != "sys") {
      walk_below(top, name + "/", visit);
    }
  }
}

}  // namespace

void walk_folder(const fs::path& folder, const std::function<void(const std::string&, const struct stat&)>& visit) {
  walk_below(folder, "", visit);
}

struct stat status_of(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) {
    cannot_read(path);
  }
  return status;
}

}  // namespace simclock::rootfs
