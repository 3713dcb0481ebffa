#include "records/analysis/shadow_layout.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/anchored.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/folders.h"
#include "records/analysis/exports.h"
#include "records/store/folder_tree.h"
#include "scenario/shadow/output_names.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCaptureName = "eth0.pcap";

// Makes room for a file. A folder there is the guest's or the user's, so it is kept.
void vacate(const EntryAt& place) {
  if (unlinkat(place.folder, place.name.c_str(), 0) != 0 && errno == EISDIR) {
    move_out_of_the_way(place);
  }
}

// The run cannot end without its layout, and some file systems have no hard links.
void link_or_copy(const EntryAt& from, const EntryAt& to) {
  vacate(to);
  if (linkat(from.folder, from.name.c_str(), to.folder, to.name.c_str(), 0) == 0) {
    return;
  }
  if (errno != EPERM && errno != EOPNOTSUPP && errno != EMLINK && errno != EXDEV) {
    throw_errno("cannot link " + to.name);
  }
  // A whole path may be too long.
  const auto path_of = [](const EntryAt& entry) {
    return fmt::format("/proc/self/fd/{}/{}", entry.folder, entry.name);
  };
  fs::copy(path_of(from), path_of(to), fs::copy_options::copy_symlinks);
}

// Whatever else is in `theirs` stays, since the user may have put it there. A folder whose name is `taken` gets
// another by what the guest left alone, so that it is the same each time.
void link_files(const fs::path& ours, const fs::path& theirs, const std::set<std::string>& taken) {
  FolderCursor cursor(theirs);
  std::string top;  // What the outermost part of the path is called in `theirs`.
  walk_tree(ours, [&](const std::string& path, const EntryAt& from, const struct stat& status) {
    const size_t slash = path.find('/');
    if (slash == std::string::npos) {
      top = S_ISDIR(status.st_mode) && taken.contains(path) ? free_name_for(from) : path;
    }
    const EntryAt to = cursor.locate(top + path.substr(std::min(slash, path.size())));
    if (!S_ISDIR(status.st_mode)) {
      link_or_copy(from, to);
    } else if (unlinkat(to.folder, to.name.c_str(), 0) == 0 || errno != EISDIR) {
      check_call(mkdirat(to.folder, to.name.c_str(), status.st_mode & ACCESSPERMS), "cannot make " + to.name);
    }
  });
}

void link_guest(const scenario::Guest& guest, const fs::path& ours, const fs::path& theirs) {
  anchored::create_directories(theirs);
  std::set<std::string> taken;
  if (guest.captured) {
    taken.insert(kCaptureName);
  }
  std::map<std::string, std::string> outputs;  // Our name for each, and Shadow's.
  for (const char* stream : {"stdout", "stderr"}) {
    if (!guest.processes.empty() && fs::exists(ours / stream)) {
      const std::string name = scenario::shadow_output_stem(guest.processes.front(), 0) + "." + stream;
      outputs[stream] = name;
      taken.insert(name);
    }
  }
  if (fs::exists(ours / "files")) {
    link_files(ours / "files", theirs, taken);
  }
  for (const auto& [stream, name] : outputs) {
    link_or_copy(FolderCursor(ours).locate(stream), FolderCursor(theirs).locate(name));
  }
}

void write_capture(const SavedRun& run, GuestId guest, const EntryAt& file) {
  // It may be a link to a file of the guest's own.
  vacate(file);
  DescriptorSink out(file.open(O_WRONLY | O_CREAT | O_EXCL, 0644));
  Filter filter{.guests = std::vector<bool>(run.guest_count())};
  filter.guests[guest] = true;
  write_pcap(run, filter, out);
}

}  // namespace

void require_room_for_shadow_layout(const scenario::Scenario& scenario, const fs::path& results) {
  if (!scenario.shadow_folder.empty() && fs::exists(fs::symlink_status(without_dots(results) / "hosts"))) {
    throw InputError(
        fmt::format("{} already has hosts/, which this run would replace; choose another folder", results.string()));
  }
}

void add_shadow_layout(const scenario::Scenario& scenario, const fs::path& results) {
  // A run that failed as it started has nothing to lay out.
  if (scenario.shadow_folder.empty() || !fs::exists(results / "guests")) {
    return;
  }
  anchored::create_private_directory(results / "hosts");
  std::optional<SavedRun> run;
  for (const scenario::Guest& guest : scenario.guests) {
    const fs::path theirs = results / "hosts" / guest.name;
    link_guest(guest, results / "guests" / guest.name, theirs);
    if (guest.captured) {
      write_capture(run ? *run : run.emplace(results), &guest - scenario.guests.data(),
                    FolderCursor(theirs).locate(kCaptureName));
    }
  }
  sync_trees({results / "hosts"});
  sync_path(results);
}

}  // namespace simclock::records
