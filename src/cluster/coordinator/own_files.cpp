#include "cluster/coordinator/own_files.h"

#include <map>
#include <set>

#include "guest/core_folder.h"
#include "records/store/guest_output.h"
#include "rootfs/import/image.h"
#include "scenario/guest_paths.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;
using scenario::Guest;
using scenario::GuestMount;
using scenario::is_within;

fs::path rebased(const fs::path& path, const fs::path& from, const fs::path& to) {
  return path == from ? to : to / path.lexically_relative(from);
}

// Each folder of a guest that the results keep, and where. The working folder comes last.
std::vector<std::pair<fs::path, fs::path>> kept_folders(const Guest& guest, const fs::path& results) {
  const fs::path files = records::guest_folder(results, guest.name) / "files";
  std::vector<std::pair<fs::path, fs::path>> folders{{guest.working_folder, files}};
  for (const GuestMount& mount : guest.mounts) {
    if (!mount.volume.empty()) {
      folders.emplace(folders.begin(), mount.path, files / (scenario::kVolumeFolderPrefix + mount.volume));
    }
  }
  return folders;
}

// `name` is relative to the guest's files in the results.
bool is_written_by_simclock(const fs::path& name, const fs::path& in_guest) {
  return name.native().starts_with(guest::kCrashFolderPrefix) ||
         name.native().starts_with(guest::kSnapshotFolderPrefix) || in_guest.parent_path() == "/etc";
}

class Provenance {
 public:
  Provenance(const scenario::Scenario& scenario, const fs::path& results) : scenario_(scenario), results_(results) {
    for (const scenario::BundledFile& file : scenario.bundle) {
      sources_[file.name] = file.source;
    }
  }

  // By their paths in the guest.
  std::set<fs::path> own_files(const Guest& guest) {
    std::set<fs::path> paths;
    const auto folders = kept_folders(guest, results_);
    std::error_code absent;
    for (fs::recursive_directory_iterator entry(folders.back().second, absent), end; entry != end;
         entry.increment(absent)) {
      if (entry->is_symlink(absent) || !entry->is_regular_file(absent) || entry->file_size(absent) == 0) {
        continue;
      }
      const auto folder =
          std::ranges::find_if(folders, [&](const auto& each) { return is_within(*entry, each.second); });
      const fs::path path = scenario::first_place_of(guest, rebased(*entry, folder->second, folder->first));
      if (!is_written_by_simclock(entry->path().lexically_relative(folders.back().second), path) &&
          !may_be_given(guest, path, entry->file_size(absent)) && !may_be_copied(guest, path)) {
        paths.insert(path);
      }
    }
    return paths;
  }

 private:
  bool may_be_given(const Guest& guest, const fs::path& path, uint64_t size) {
    if (const auto name = scenario::bundled_at(guest, path); name && sources_.contains(*name)) {
      return true;
    }
    const auto mount = std::find_if(guest.mounts.rbegin(), guest.mounts.rend(), [&](const GuestMount& each) {
      return each.kind != GuestMount::Kind::kWhatIsThere && is_within(path, each.path);
    });
    if (mount != guest.mounts.rend()) {
      return mount->kind == GuestMount::Kind::kOfImage
                 ? may_be_in_image(mount->image, rebased(path, mount->path, mount->source), size)
                 : path == mount->path;
    }
    std::error_code absent;
    return guest.image.empty() ? !is_within(path, guest.working_folder) && fs::exists(path, absent)
                               : may_be_in_image(guest.image, path, size);
  }

  bool may_be_in_image(const std::string& name, const fs::path& path, uint64_t size) {
    const auto [known, is_new] = images_.try_emplace(name);
    try {
      if (const fs::path file = sources_.at(name); is_new) {
        known->second.emplace(rootfs::Packed{file, rootfs::id_of_packed(name)});
      }
    } catch (const std::runtime_error&) {
      return true;
    }
    const rootfs::Entry* entry = known->second ? known->second->resolve(path).entry : nullptr;
    return !known->second || (entry != nullptr && entry->size == size);
  }

  // Only a giver whose folder is in the results too can show that it had no such file.
  [[nodiscard]] bool may_be_copied(const Guest& guest, const fs::path& path) const {
    if (!scenario::is_copied(guest, path)) {
      return false;
    }
    const auto taker = std::ranges::find(guest.processes, scenario::Process::Role::kTake, &scenario::Process::role);
    bool knows_giver = false;
    // The carrier is told each copy's giver, its address, its folder, the manner, and the folder to fill.
    constexpr size_t kWordsOfACopy = 5;
    for (auto words = std::span(taker->arguments).subspan(2); words.size() >= kWordsOfACopy;
         words = words.subspan(kWordsOfACopy)) {
      if (!is_within(path, words[4])) {
        continue;
      }
      knows_giver = true;
      const fs::path source = rebased(path, words[4], words[2]);
      const Guest& giver = *std::ranges::find(scenario_.guests, words[0], &Guest::name);
      const auto folders = kept_folders(giver, results_);
      // Of the working folder of a guest with an image, only the changes are kept.
      const auto end = folders.end() - (giver.image.empty() ? 0 : 1);
      const auto kept =
          std::find_if(folders.begin(), end, [&](const auto& each) { return is_within(source, each.first); });
      if (std::error_code absent; kept == end || fs::exists(rebased(source, kept->first, kept->second), absent)) {
        return true;
      }
    }
    return !knows_giver;
  }

  const scenario::Scenario& scenario_;
  const fs::path& results_;
  std::map<fs::path, fs::path> sources_;                        // By their names in the bundle.
  std::map<std::string, std::optional<rootfs::Image>> images_;  // Nothing for one that this machine lacks.
};

}  // namespace

std::vector<std::pair<GuestId, uint32_t>> processes_with_own_files(const scenario::Scenario& scenario,
                                                                   const fs::path& results,
                                                                   const records::Witnesses& witnesses) {
  Provenance provenance(scenario, results);
  std::vector<std::pair<GuestId, uint32_t>> processes;
  for (GuestId id = 0; id < scenario.guests.size(); ++id) {
    const Guest& guest = scenario.guests[id];
    const std::set<fs::path> files = provenance.own_files(guest);
    if (files.empty()) {
      continue;
    }
    const auto writings =
        witnesses.writings_of(id).value_or(records::Witnesses::Writings{{events::kUnknownProcess, {}}});
    const auto is_kept = [&](const std::string& path) { return files.contains(scenario::first_place_of(guest, path)); };
    for (const auto& [process, paths] : writings) {
      // The only writer has written them all, whatever they were called then.
      if (writings.size() == 1 || std::ranges::any_of(paths, is_kept)) {
        processes.emplace_back(id, process);
      }
    }
  }
  return processes;
}

}  // namespace simclock::cluster
