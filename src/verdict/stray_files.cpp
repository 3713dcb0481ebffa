#include "verdict/stray_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/utf8.h"
#include "records/store/file_choice.h"
#include "scenario/guest_paths.h"
#include "scenario/left_links.h"

namespace simclock::verdict {
namespace {

namespace fs = std::filesystem;
using scenario::GuestMount;
using scenario::is_within;

// A virtual environment links to its interpreter, wherever that is installed, and a log to /dev/stdout. No report lies
// there unless the guest has written it. Elsewhere, a link to nothing may be all that is left of one.
bool is_of_the_system(const fs::path& path) {
  const auto is_in = [&](std::initializer_list<const char*> folders) {
    return std::ranges::any_of(folders, [&](const char* folder) { return is_within(path, folder); });
  };
  return path.parent_path().filename() == "bin" ||
         (is_in({"/bin", "/dev", "/etc", "/lib", "/lib64", "/proc", "/sbin", "/scenario", "/sys", "/usr"}) &&
          !is_in({"/dev/shm", "/usr/app", "/usr/local/src", "/usr/local/var", "/usr/src"}));
}

bool lies_below(const fs::path& path, const fs::path& folder) { return is_within(path, folder) && path != folder; }

// The results have a volume apart from its place, and nothing of a tmpfs.
bool is_left_out_of(const fs::path& saved, const GuestMount& mount) {
  return (mount.in_memory() || !mount.volume.empty()) && lies_below(mount.path, saved);
}

// Whether it leads elsewhere in the results than it did in the guest.
bool goes_astray(const records::LeftFile& link, const scenario::Guest& guest) {
  fs::path saved = guest.working_folder;
  fs::path inside = link.path;
  for (const GuestMount& mount : guest.mounts) {
    if (const fs::path name = scenario::kVolumeFolderPrefix + mount.volume;
        !mount.volume.empty() && is_within(link.path, name)) {
      saved = mount.path;
      inside = fs::path(link.path).lexically_relative(name);
    }
  }
  const fs::path way = (inside.parent_path() / link.link_target).lexically_normal();
  const fs::path target = (saved / way).lexically_normal();
  const bool is_saved = saved != "/" && is_within(target, saved);
  if (way.is_absolute() || is_within(way, "..")) {
    const auto holds_data = [&](const GuestMount& mount) {
      return !mount.volume.empty() && !mount.read_only && is_within(target, mount.path);
    };
    return is_saved || (link.mode & scenario::kLeadsToAChange) != 0 || !is_of_the_system(target) ||
           std::ranges::any_of(guest.mounts, holds_data);
  }
  return std::ranges::any_of(guest.mounts, [&](const GuestMount& mount) {
    return is_left_out_of(saved, mount) && is_within(target, mount.path);
  });
}

// Where the working folder is the root, a tmpfs is a place such as /tmp, and nobody looks for it in the results.
std::optional<std::string> find_tmpfs(const scenario::Guest& guest) {
  for (const GuestMount& mount : guest.mounts) {
    if (!guest.keep && guest.working_folder != "/" && mount.in_memory() &&
        is_left_out_of(guest.working_folder, mount)) {
      return fmt::format(
          "its command would not find {0}'s files in {1}, since the results get nothing of a tmpfs. Say with {0}'s "
          "`keep` which files the command needs",
          guest.name, mount.path);
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_stray_file(const records::SavedRun& run, const scenario::Scenario& scenario,
                                           const std::set<GuestId>& guests) {
  std::optional<std::string> found;
  for (auto guest = guests.begin(); guest != guests.end() && !found; ++guest) {
    found = find_tmpfs(scenario.guests[*guest]);
  }
  const records::FileChoice choice(run.folder, run.manifest, records::keeps_of(scenario));
  choice.replay([&](const records::LeftFile& file, records::Chosen chosen) {
    if (!found && S_ISLNK(file.mode) && chosen == records::Chosen::kCopied && guests.contains(file.guest) &&
        goes_astray(file, scenario.guests[file.guest])) {
      found = fmt::format(
          "its command would not find {0}'s file behind the link {1}, since {2} means another place in the results. "
          "Use a relative link within the folder, or leave the link out with {0}'s `keep`",
          run.name_of(file.guest), valid_utf8(file.path), valid_utf8(file.link_target));
    }
  });
  return found;
}

}  // namespace simclock::verdict
