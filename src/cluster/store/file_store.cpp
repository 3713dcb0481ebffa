#include "cluster/store/file_store.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <limits>

#include "base/disk_reserve.h"
#include "base/disk_wait.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/link_counts.h"
#include "base/on_exit.h"
#include "base/parallel.h"
#include "cluster/protocol/election.h"
#include "cluster/store/logged_ledger.h"
#include "cluster/store/parity.h"
#include "cluster/store/setup.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// A file without a name keeps its room while it is open, and a killed guest's process can take seconds to end.
void empty_files_in(const fs::path& folder) {
  std::error_code error;
  // The walk follows no link but the one that it starts at.
  if (!fs::is_directory(fs::symlink_status(folder, error))) {
    return;
  }
  for (fs::recursive_directory_iterator file(folder, error); !error && file != fs::end(file); file.increment(error)) {
    empty_if_last_name(file->path());
  }
}

constexpr const char* kUnfinishedMark = "unfinished";
constexpr uint64_t kBytesBetweenStops = 16 << 20;

bool has_epochs(const fs::path& folder) {
  return folder.filename() == kCheckpointsFolder || folder.filename() == kFilesFolder;
}

// A log may go on, but readers look for the table of a piece or a final file at its end.
bool is_overgrown(const StoredFile& file, const FileStamp& stamp) {
  return stamp.size > file.length && (is_piece(file.name) || is_final_file(file.name));
}

// Folders may be pruned meanwhile.
void add_files(Inventory& files, const fs::path& folder, const fs::path& inner) {
  for (const fs::path& entry : list_folder(folder / inner)) {
    const fs::path name = inner / entry.filename();
    if (const auto stamp = stamp_of(entry)) {
      files.emplace(name, is_final_file(name) ? mendable_length(folder, name, stamp->size) : stamp->size);
    } else if (name == kLogsFolder || name == kParityFolder || has_epochs(name) || has_epochs(inner)) {
      add_files(files, folder, name);
    }
  }
}

// By their partial files. The old pair may be the last copy, so it stays until the new one is on disk. Its parity may
// also be of wrong bytes, so a power cut must not bring that back beside the right ones.
void replace_copy(const fs::path& copy, const fs::path& parity, const std::string& partial_suffix) {
  sync_or_forget(copy.string() + partial_suffix);
  fs::rename(copy.string() + partial_suffix, copy);
  sync_path(copy.parent_path());
  fs::remove(parity);
  std::error_code ignored;
  fs::rename(parity.string() + partial_suffix, parity, ignored);
  sync_path(parity.parent_path());
}

Inventory list_files(const fs::path& folder) {
  Inventory files;
  add_files(files, folder, {});
  return files;
}

}  // namespace

Inventory FileStore::inventory() const { return list_files(folder_); }

Inventory FileStore::final_files() const {
  Inventory files;
  add_files(files, folder_, kFilesFolder);
  std::erase_if(files, [](const auto& file) {
    return file.first.ends_with(kPartialSuffix) || file.first.ends_with(kMendingSuffix);
  });
  return files;
}

// Btrfs shows what has been written only once it is on the disk, so a run can pass the reserve there.
bool FileStore::is_filled_by_others() const {
  constexpr uint64_t kSmallPart = 4;
  constexpr uint64_t kOverheadPart = 8;  // The file system may need this much of what it offers for itself.
  // The run's files come first, since what has filled the disk may be on its way out.
  if (passing_bytes() > kDiskReserve || disk_space(folder_).free_bytes >= kLeastDiskToVote) {
    return false;
  }
  const uint64_t held = bytes_held_in(folder_);
  settle_removals();
  const DiskSpace disk = disk_space(folder_);
  const uint64_t offered = first_offered_bytes_;
  return disk.free_bytes < kLeastDiskToVote && (held <= std::max(kDiskReserve, disk.size_bytes / kSmallPart) ||
                                                held + std::max(kDiskReserve, offered / kOverheadPart) < offered);
}

// Btrfs and XFS free room in the background. A failure only leaves it so.
void FileStore::settle_removals() const {
  if (disk_space(folder_).free_bytes < kDiskReserve) {
    const FileDescriptor folder(open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    syncfs(folder.get());
  }
}

uint64_t FileStore::passing_bytes() const {
  uint64_t bytes = scratch_bytes();
  for (const std::string& checkpoint : unfinished_checkpoints()) {
    bytes += bytes_taken_by(folder_ / checkpoint);
  }
  return bytes;
}

StreamHash FileStore::recall(const std::string& name, uint64_t length) {
  const auto stamp = stamp_of(path_inside(folder_, name));
  const std::scoped_lock lock(mutex_);
  const auto checked = checked_.find(name);
  const bool usable = checked != checked_.end() && checked->second.stamp == stamp;
  return usable && checked->second.prefix.length() <= length ? checked->second.prefix : StreamHash{};
}

bool FileStore::remember_if_sound(const StoredFile& file, const StreamHash& checksum) {
  const auto stamp = stamp_of(folder_ / file.name);
  if (!stamp || checksum.length() != file.length || checksum.value() != file.checksum || is_overgrown(file, *stamp)) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  checked_.insert_or_assign(file.name, Checked{*stamp, checksum});
  return true;
}

bool FileStore::holds(const StoredFile& file) {
  const fs::path path = path_inside(folder_, file.name);
  if (stamp_of(path).value_or(FileStamp{}).size < file.length) {
    return false;
  }
  StreamHash checksum = recall(file.name, file.length);
  read_copy(path, checksum.length(), file.length - checksum.length(), [&](ByteView chunk) { checksum.add(chunk); });
  return remember_if_sound(file, checksum);
}

bool FileStore::holds_final_file(const StoredFile& file, const std::function<void()>& on_progress) {
  // Readers look for its table at its end, so more bytes spoil it too.
  const auto stamp = stamp_of(path_inside(folder_, file.name));
  return stamp && stamp->size == file.length && holds_with_parity(file, on_progress);
}

bool FileStore::holds_with_parity(const StoredFile& file, const std::function<void()>& on_progress) {
  const fs::path path = path_inside(folder_, file.name);
  const auto stamp = stamp_of(path);
  return stamp && stamp->size >= file.length &&
         read_and_renew_parity(folder_, file.name, file.length, [&](const OnData& on_data) {
           StreamHash checksum;
           read_copy(path, 0, file.length, [&](ByteView chunk) {
             on_data(checksum.length(), chunk);
             checksum.add(chunk);
             on_progress();
           });
           return remember_if_sound(file, checksum);
         });
}

bool FileStore::holds_new_piece(const StoredFile& piece) {
  if (!gets_parity(piece.name)) {
    return holds(piece);
  }
  StreamHash checksum;
  ParityWriter parity(folder_, parity_name(piece.name));
  read_copy(path_inside(folder_, piece.name), 0, piece.length, [&](ByteView chunk) {
    checksum.add(chunk);
    parity.add(chunk);
  });
  parity.flush();
  if (remember_if_sound(piece, checksum)) {
    return true;
  }
  // It is of the wrong bytes, and would make them of right ones.
  fs::remove(folder_ / parity_name(piece.name));
  return false;
}

std::string FileStore::take_final_file(const std::string& from, Epoch epoch) const {
  std::string name = kFilesFolder / fs::path(epoch.name()) / fs::path(from).filename();
  const DiskWait waiting(folder_ / name);
  make_folders_for(folder_, name);
  if (!stamp_of(folder_ / name)) {
    share_file(path_inside(folder_, from), folder_ / name);
  }
  return name;
}

bool FileStore::take_from_checkpoints(const StoredFile& file) {
  const fs::path path = path_inside(folder_, file.name);
  for (const fs::path& checkpoint : list_folder(folder_ / kCheckpointsFolder)) {
    if (const fs::path pack = checkpoint / path.filename(); stamp_of(pack)) {
      const DiskWait waiting(path);
      make_folders_for(folder_, file.name);
      std::error_code gone;  // It may be pruned meanwhile.
      fs::create_hard_link(pack, path, gone);
      return !gone && holds_new_piece(file);
    }
  }
  return false;
}

bool FileStore::gets_parity(const std::string& name) const {
  return may_have_parity(name) && (guards_pieces_ || !is_piece(name));
}

bool FileStore::mend(const StoredFile& file) {
  const auto stamp = stamp_of(path_inside(folder_, file.name));
  const bool is_here =
      stamp && (stamp->size >= file.length || mendable_length(folder_, file.name, stamp->size) >= file.length);
  return is_here && gets_parity(file.name) && fetch(file, [&](uint64_t offset, const auto& on_chunk) {
           demand_room(RoomFor::kRecords, folder_, file.length - offset);
           return read_mended(folder_, file.name, offset, file.length - offset, on_chunk);
         });
}

bool FileStore::fetch(const StoredFile& file, const Source& source) {
  const fs::path path = path_inside(folder_, file.name);
  StreamHash checksum = recall(file.name, file.length);
  const bool extends = checksum.length() > 0;
  const fs::path target = extends ? path : fs::path(path.string() + partial_suffix_);
  std::optional<DiskWait> waiting(target);
  make_folders_for(folder_, file.name);
  if (extends) {
    detach(file.name);
  } else {
    // What a crash left there may have other names too.
    fs::remove(target);
  }
  const auto output = FileDescriptor::open(target, O_WRONLY | (extends ? 0 : O_CREAT | O_TRUNC));
  waiting.reset();
  const fs::path parity_path = folder_ / parity_name(file.name);
  const fs::path new_parity = parity_path.string() + partial_suffix_;
  std::error_code ignored;
  std::optional<ParityWriter> parity;
  if (gets_parity(file.name)) {
    extends ? parity.emplace(folder_, file.name, checksum.length())
            : parity.emplace(folder_, parity_name(file.name) + partial_suffix_);
  }
  const OnExit leave_no_part([&] {
    if (parity && !extends) {
      fs::remove(new_parity, ignored);
    }
  });
  output.seek(checksum.length());
  source(checksum.length(), [&](ByteView chunk) {
    const DiskWait writing(target);
    output.write_all(chunk);
    checksum.add(chunk);
    if (parity) {
      parity->add(chunk);
    }
  });
  waiting.emplace(target);
  const bool is_right = checksum.value() == file.checksum;
  if (parity && is_right) {
    parity->flush();
  }
  if (!extends && !is_right) {
    fs::remove(target);
  } else if (!extends && parity && stamp_of(parity_path)) {
    replace_copy(path, parity_path, partial_suffix_);
  } else if (!extends) {
    fs::rename(target, path);
    if (parity) {
      fs::rename(new_parity, parity_path, ignored);
    }
  }
  return remember_if_sound(file, checksum);
}

void FileStore::sync(const std::vector<std::string>& names) {
  std::set<std::string> folders;
  std::vector<std::string> parities;
  for (const std::string& name : names) {
    if (is_final_file(name)) {
      parities.push_back(parity_name(name));
    }
    for (fs::path folder = name; !folder.empty();) {
      folders.insert(folder = folder.parent_path());
    }
  }
  try {
    in_parallel(names.size(), kSyncThreads, [&](size_t item, size_t) { sync_or_forget(folder_ / names[item]); });
  } catch (const std::system_error&) {
    const std::scoped_lock lock(mutex_);
    checked_.clear();
    throw;
  }
  for (const std::string& folder : folders) {
    sync_path(folder_ / folder);
  }
  sync_parity(folder_, parities);
  const std::scoped_lock lock(mutex_);
  copies_.insert(names.begin(), names.end());
}

void FileStore::write_out(const std::vector<std::string>& names) {
  in_parallel(names.size(), kSyncThreads, [&](size_t item, size_t) {
    try {
      sync_or_forget(folder_ / names[item]);
    } catch (const std::system_error&) {
      // Whoever needs it then checks it, and meets the same disk.
      const std::scoped_lock lock(mutex_);
      checked_.erase(names[item]);
    }
  });
}

FileDescriptor FileStore::begin_log(const std::string& name) const {
  const DiskWait waiting(folder_ / name);
  make_folders_for(folder_, name);
  return FileDescriptor::open(folder_ / name, O_WRONLY | O_CREAT | O_EXCL);
}

void FileStore::detach(const std::string& name) const {
  const fs::path path = folder_ / name;
  if (const auto stamp = stamp_of(path); stamp && stamp->names > 1) {
    const DiskWait waiting(path);
    demand_room(RoomFor::kRecords, path, stamp->size);
    detach_from_hard_links(path);
  }
}

void FileStore::begin_epoch(Epoch epoch) {
  if (first_offered_bytes_ == 0) {
    first_offered_bytes_ = disk_space(folder_).free_bytes + bytes_held_in(folder_);
  }
  const std::scoped_lock lock(mutex_);
  // The log that a rehearsal of this epoch began goes on as it is. A host that returns to the epoch has fallen behind.
  const std::string prefix = fs::path(kLogsFolder) / epoch.name();
  const bool returns = std::exchange(growing_, prefix) == prefix;
  std::erase_if(copies_, [&](const std::string& name) { return returns || !name.starts_with(growing_); });
}

void FileStore::doubt_pieces() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(checked_, [](const auto& file) {
    return file.first.starts_with(kCheckpointsFolder) || is_final_file(file.first);
  });
}

bool FileStore::is_growing(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  return name.starts_with(growing_);
}

bool FileStore::counts_as_copy(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  return copies_.contains(name);
}

void FileStore::disown(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  checked_.erase(name);
  // Unless it has been pruned since it was asked for.
  if (copies_.contains(name)) {
    throw_spoilt_copy(name);
  }
}

void FileStore::look_over_logs(const Ledger& ledger) {
  // The stamp of a growing log says nothing here. Whoever extends it looks at that first.
  for (const EpochLogs& last : std::span(ledger.logs_by_epoch).last(ledger.logs_by_epoch.empty() ? 0 : 1)) {
    for (const StoredFile& log : last.logs) {
      if (counts_as_copy(log.name) && stamp_of(folder_ / log.name).value_or(FileStamp{}).size < log.length) {
        disown(log.name);
      }
    }
  }
  std::vector<StoredFile> finished;
  for (const std::scoped_lock lock(mutex_); const auto& [name, checked] : checked_) {
    if (name.starts_with(kLogsFolder) && !name.starts_with(growing_) && copies_.contains(name)) {
      finished.push_back({name, checked.prefix.length(), checked.prefix.value()});
    }
  }
  for (const StoredFile& log : finished) {
    if (!holds(log)) {
      disown(log.name);
    }
  }
}

bool FileStore::reread(const StoredFile& file, const std::stop_token& stop) {
  if (!counts_as_copy(file.name)) {
    return false;
  }
  const fs::path path = folder_ / file.name;
  bool is_stopped = false;
  const auto read = [&](const OnData& on_data) {
    StreamHash checksum;
    for (bool readable = true; readable && checksum.length() < file.length;) {
      is_stopped = stop.stop_requested();
      readable =
          !is_stopped && read_copy(path, checksum.length(),
                                   std::min(file.length - checksum.length(), kBytesBetweenStops), [&](ByteView chunk) {
                                     on_data(checksum.length(), chunk);
                                     checksum.add(chunk);
                                   });
    }
    return !is_stopped && checksum.value() == file.checksum &&
           !is_overgrown(file, stamp_of(path).value_or(FileStamp{}));
  };
  // The parity of a growing log is its writer's.
  const bool is_right = gets_parity(file.name) && !is_growing(file.name)
                            ? read_and_renew_parity(folder_, file.name, file.length, read)
                            : read([](uint64_t, ByteView) {});
  if (!is_right) {
    if (!is_stopped) {
      disown(file.name);
    }
    return false;
  }
  // A restore is quicker if packs stay.
  if (file.name.starts_with(kLogsFolder)) {
    drop_from_cache(path);
  }
  return true;
}

void FileStore::begin_checkpoint(const CheckpointId& checkpoint) const {
  const fs::path mark = fs::path(checkpoint.folder()) / kUnfinishedMark;
  const DiskWait waiting(folder_ / mark);
  make_folders_for(folder_, mark);
  FileDescriptor::open(folder_ / mark, O_WRONLY | O_CREAT);
}

void FileStore::finish_checkpoint(const CheckpointId& checkpoint) const {
  const DiskWait waiting(folder_);
  fs::remove(folder_ / checkpoint.folder() / kUnfinishedMark);
}

std::vector<std::string> FileStore::unfinished_checkpoints() const {
  std::vector<std::string> folders;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(folder_ / kCheckpointsFolder, ignored)) {
    if (fs::exists(entry.path() / kUnfinishedMark, ignored)) {
      folders.push_back(entry.path().lexically_relative(folder_));
    }
  }
  return folders;
}

void FileStore::remove(const std::string& name) {
  {
    const std::scoped_lock lock(mutex_);
    const auto forget = [&](auto& names) {
      names.erase(name);
      names.erase(names.lower_bound(name + '/'), names.lower_bound(name + static_cast<char>('/' + 1)));
    };
    forget(checked_);
    forget(copies_);
  }
  std::error_code ignored;
  fs::remove_all(folder_ / name, ignored);
  if (may_have_parity(name) || name.starts_with(kCheckpointsFolder)) {
    fs::remove_all(folder_ / parity_name(name), ignored);
  }
}

void FileStore::remove_scratch(const fs::path& folder) {
  const DiskWait waiting(folder);
  being_freed_ = bytes_taken_by(folder);
  empty_files_in(folder);
  std::error_code ignored;
  fs::remove_all(folder, ignored);
  being_freed_ = 0;
}

uint64_t FileStore::scratch_bytes() const {
  const uint64_t named = bytes_taken_by(folder_ / kScratchFolder);
  return std::max(named, being_freed_.load());
}

void FileStore::prune(const Pruning& pruning) {
  std::vector<std::string> obsolete;
  // Parity outlives its piece if the agent dies between the two removals.
  for (const fs::path& top : {folder_, folder_ / kParityFolder}) {
    std::error_code error;
    for (fs::recursive_directory_iterator entry(top / kCheckpointsFolder, error); !error && entry != end(entry);
         entry.increment(error)) {
      if (std::string name = entry->path().lexically_relative(top); pruning.removes(name)) {
        obsolete.push_back(std::move(name));
        entry.disable_recursion_pending();
      }
    }
  }
  for (const std::string& name : obsolete) {
    remove(name);
  }
}

// What was checked of the file stays checked, or every recovery would read the last epoch's logs twice.
void FileStore::cut_back(const std::string& name, uint64_t length, ByteView ending) {
  if (stamp_of(folder_ / parity_name(name))) {
    ParityWriter(folder_, name, length).flush();
  }
  const std::scoped_lock lock(mutex_);
  const auto checked = checked_.find(name);
  const bool was_as_checked = checked != checked_.end() && checked->second.stamp == stamp_of(folder_ / name);
  end_log_at(folder_, name, length, ending);
  if (was_as_checked && checked->second.prefix.length() <= length) {
    checked->second.stamp = stamp_of(folder_ / name).value_or(FileStamp{});
  }
}

void FileStore::drop_abandoned_files(const Ledger& ledger) {
  std::set<fs::path> committed;
  for (const StoredFile& file : ledger.outcome ? ledger.outcome->files : std::vector<StoredFile>{}) {
    committed.insert(fs::path(file.name).parent_path().filename());
  }
  for (const fs::path& top : {folder_, folder_ / kParityFolder}) {
    for (const fs::path& path : list_folder(top / kFilesFolder)) {
      if (const fs::path epoch = path.filename(); epoch < ledger.version.epoch.name() && !committed.contains(epoch)) {
        remove(kFilesFolder / epoch);
      }
    }
  }
}

void FileStore::drop_abandoned_records(const Ledger& ledger) try {
  drop_abandoned_files(ledger);
  Inventory committed;
  for (const StoredFile& log : ledger.logs()) {
    committed[log.name] = log.length;
  }
  // Nothing follows these but the ledger that proves the end.
  if (ledger.outcome && !ledger.logs_by_epoch.empty()) {
    for (const StoredFile& log : ledger.logs_by_epoch.back().logs) {
      committed[log.name] = std::numeric_limits<uint64_t>::max();
    }
  }
  // The cut takes the last ledgers from the newest logs, and until this epoch has logs no others hold one.
  const Bytes last_ledger = ledger.has_no_logs_yet() ? encode_logged_ledger(folder_, ledger) : Bytes{};
  const std::string newest = committed.empty() ? "" : committed.rbegin()->first;
  const std::string first_live = fs::path(kLogsFolder) / ledger.version.epoch.name();
  for (const fs::path& path : list_folder(folder_ / kLogsFolder)) {
    const std::string name = path.lexically_relative(folder_);
    if (path.extension() != ".log" || name >= first_live) {
      continue;
    }
    const ByteView ending = name.starts_with(newest.substr(0, newest.rfind('-'))) ? last_ledger : ByteView{};
    if (!committed.contains(name)) {
      remove(name);
    } else if (const FileStamp found = stamp_of(path).value_or(FileStamp{});
               (ending.empty() ? found.size > committed[name] : found.size >= committed[name]) &&
               !may_have_other_names(path)) {
      // A log with a second name is shared with an adopted run or a backup, which may have committed more of it.
      cut_back(name, committed[name], ending);
    }
  }
} catch (const std::system_error&) {
  // What stays only takes room, until the next checkpoint.
}

void FileStore::adopt(const fs::path& other) {
  for (const auto& [name, length] : list_files(other)) {
    if (fs::path(name).has_parent_path() && name != parity_name(kSetupFile) && !fs::exists(folder_ / name)) {
      make_folders_for(folder_, name);
      share_file(other / name, folder_ / name);
    }
  }
}

}  // namespace simclock::cluster
