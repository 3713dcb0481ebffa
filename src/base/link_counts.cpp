#include "base/link_counts.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>

namespace simclock {
namespace {

namespace fs = std::filesystem;

bool claims_one_name(const fs::path& file) {
  struct stat status {};
  return lstat(file.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink == 1;
}

bool claims_two_names(const fs::path& file) {
  std::error_code gone;
  return fs::hard_link_count(file, gone) == 2;
}

// The trial is on a file of its own, since a link would change the timestamps by which others are watched.
bool hides_links(const fs::path& folder) {
  const fs::path first = folder / (".simclock-link-" + std::to_string(gettid()) + ".partial");
  const fs::path second = first.string() + ".partial";
  if (const int made = open(first.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600); made >= 0) {
    close(made);
  }
  unlink(second.c_str());
  const bool does = link(first.c_str(), second.c_str()) == 0 && !is_link_counted(first, second);
  unlink(second.c_str());
  unlink(first.c_str());
  return does;
}

}  // namespace

bool may_have_other_names(const fs::path& file) { return !claims_one_name(file) || hides_links(file.parent_path()); }

// Either name may be removed meanwhile, and the other is then truly the only one.
bool is_link_counted(const fs::path& first, const fs::path& second) {
  std::error_code unknown;
  return !(claims_one_name(first) || claims_one_name(second)) ||
         !(fs::exists(first, unknown) && fs::exists(second, unknown));
}

void empty_if_last_name(const fs::path& file) {
  const fs::path trial = file.string() + ".counted";
  if (!claims_one_name(file) || link(file.c_str(), trial.c_str()) != 0) {
    return;
  }
  const bool is_last = claims_two_names(file) && claims_two_names(trial);
  unlink(trial.c_str());
  if (std::error_code ignored; is_last) {
    fs::resize_file(file, 0, ignored);
  }
}

}  // namespace simclock
