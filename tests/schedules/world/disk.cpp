#include "schedules/world/disk.h"

#include <filesystem>
#include <set>
#include <utility>

#include "base/on_exit.h"

namespace simclock::schedules {
namespace {

uint64_t room_for(uint64_t bytes) { return (bytes + Disk::kBlockBytes - 1) / Disk::kBlockBytes * Disk::kBlockBytes; }

void apply_to(Inode::Entries& entries, const Inode::Entries& changes) {
  for (const auto& [name, inode] : changes) {
    if (inode) {
      entries[name] = inode;
    } else {
      entries.erase(name);
    }
  }
}

void blank_unwritten(const Inode& file, std::string& bytes) {
  for (const auto& [from, until] : file.unwritten) {
    std::fill(bytes.begin() + std::min(from, bytes.size()), bytes.begin() + std::min(until, bytes.size()), '\0');
  }
}

Disk::File copy_of(const Disk::File& inode) {
  auto copy = std::make_shared<Inode>(Inode{inode->number, inode->mode, 1, inode->changed_at, inode->bytes});
  for (const auto& [name, entry] : inode->entries) {
    copy->entries[name] = copy_of(entry);
  }
  return copy;
}

}  // namespace

Disk::Disk(Scheduler& scheduler, Random& random)
    : scheduler_(scheduler), random_(random), root_(make(S_IFDIR | 0755)) {}

const Inode::Entries& Disk::entries_of(const Inode& folder) const {
  return shows_only_synced ? folder.synced_entries : folder.entries;
}

const std::string& Disk::bytes_in(const Inode& file) const {
  return shows_only_synced ? file.synced_bytes : file.bytes;
}

Disk::File Disk::find(std::string_view path, File from) const {
  File reached = std::move(from);
  if (!reached || path.starts_with('/')) {
    reached = root_;
  }
  while (reached && !path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(name.size() + 1, path.size()));
    if (name == "..") {
      reached = reached == root_ ? root_ : reached->parent.lock();
    } else if (!name.empty() && name != ".") {
      const auto found = entries_of(*reached).find(name);
      reached = found == entries_of(*reached).end() ? nullptr : found->second;
    }
  }
  return reached;
}

Disk::File Disk::find_synced(std::string_view path, File from) const {
  const OnExit restore([this, was = std::exchange(shows_only_synced, true)] { shows_only_synced = was; });
  return find(path, std::move(from));
}

std::map<std::string, Disk::File> Disk::files_under(const std::string& folder) const {
  std::map<std::string, File> files;
  const std::function<void(const Inode&, const std::string&)> add = [&](const Inode& at, const std::string& above) {
    for (const auto& [name, inode] : entries_of(at)) {
      inode->is_folder() ? add(*inode, above + name + '/') : static_cast<void>(files[above + name] = inode);
    }
  };
  if (const File top = find(folder)) {
    add(*top, "");
  }
  return files;
}

int Disk::begin() {
  if (scheduler_.is_at_once()) {
    return 0;
  }
  while (scheduler_.now < hangs_until) {
    scheduler_.wait(&hangs_until, hangs_until);
  }
  has_been_harmed |= failure_chance > 0;
  return failure_chance > 0 && random_.chance(failure_chance) ? -EIO : 0;
}

int Disk::begin_reading() {
  scheduler_.perhaps_yield();
  return begin();
}

int Disk::begin_writing(uint64_t bytes) {
  ++writes;
  scheduler_.wake(&writes);
  const Duration transfer = bytes_written_a_second == 0 ? 0s : Duration(1s) * bytes / bytes_written_a_second;
  scheduler_.sleep(Duration(random_.below(Duration(50us).count())) + transfer);
  return begin();
}

Disk::File Disk::make(mode_t mode) { return std::make_shared<Inode>(Inode{++last_number_, mode, 0, scheduler_.now}); }

void Disk::count_name(Inode& inode, int change) {
  used_bytes_ -= inode.names > 0 ? room_for(inode.bytes.size()) : 0;
  inode.names += change;
  used_bytes_ += inode.names > 0 ? room_for(inode.bytes.size()) : 0;
  inode.changed_at = scheduler_.now;
}

void Disk::change(const File& folder, Inode::Entries changes) {
  for (const auto& [name, inode] : changes) {
    if (const auto old = folder->entries.find(name); old != folder->entries.end()) {
      count_name(*old->second, -1);
    }
    if (inode) {
      count_name(*inode, 1);
      inode->parent = folder;
    }
  }
  apply_to(folder->entries, changes);
  folder->changed_at = scheduler_.now;
  folder->given_time.reset();
  folder->unsynced_changes.push_back(std::move(changes));
}

int Disk::resize(Inode& file, uint64_t size) {
  if (room_for(size) > room_for(file.bytes.size()) + free_bytes()) {
    return -ENOSPC;
  }
  used_bytes_ += file.names > 0 ? room_for(size) - room_for(file.bytes.size()) : 0;
  for (auto& [from, until] : file.unwritten) {
    until = std::max(from, std::min(until, size));
  }
  file.bytes.resize(size);
  file.changed_at = scheduler_.now;
  file.given_time.reset();
  return 0;
}

// What is written while it waits may be left out.
int Disk::sync(Inode& inode) {
  constexpr double kChanceOfALongSync = 0.004;
  const std::string before = inode.synced_bytes;
  std::string bytes = inode.bytes;
  const Duration longest = random_.chance(kChanceOfALongSync) ? 150ms : sync_time;
  scheduler_.sleep(Duration(random_.below(longest.count())) + added_sync_time);
  const bool is_to_fail = syncs_to_fail > 0 && bytes != before && may_fail(inode);
  has_been_harmed |= is_to_fail;
  syncs_to_fail -= is_to_fail ? 1 : 0;
  if (const int error = is_to_fail ? -EIO : begin_writing()) {
    if (inode.bytes.size() > inode.synced_bytes.size()) {
      inode.unwritten.emplace_back(inode.synced_bytes.size(), inode.bytes.size());
    }
    return error;
  }
  // Another sync has overtaken this one, and must not be undone.
  inode.synced_bytes = inode.synced_bytes == before ? std::move(bytes) : inode.bytes;
  blank_unwritten(inode, inode.synced_bytes);
  for (const Inode::Entries& changes : std::exchange(inode.unsynced_changes, {})) {
    apply_to(inode.synced_entries, changes);
  }
  return 0;
}

void Disk::drop_from_cache(Inode& file) {
  blank_unwritten(file, file.bytes);
  file.unwritten.clear();
}

void Disk::put(const std::string& path, std::string bytes) {
  File reached = root_;
  for (const std::string name : std::filesystem::path(path).relative_path()) {
    if (!reached->entries.contains(name)) {
      change(reached, {{name, make(S_IFDIR | 0755)}});
    }
    reached = reached->synced_entries[name] = reached->entries[name];
  }
  reached->mode = S_IFREG | 0600;
  resize(*reached, bytes.size());
  reached->bytes = reached->synced_bytes = std::move(bytes);
}

void Disk::settle(const std::function<void(Inode&)>& prepare) {
  std::set<const Inode*> seen;
  used_bytes_ = 0;
  const std::function<void(const File&)> visit = [&](const File& inode) {
    if (!seen.insert(inode.get()).second) {
      ++inode->names;
      return;
    }
    prepare(*inode);
    inode->names = 1;
    inode->synced_bytes = inode->bytes;
    inode->synced_entries = inode->entries;
    inode->unsynced_changes.clear();
    used_bytes_ += room_for(inode->bytes.size());
    for (const auto& [name, entry] : inode->entries) {
      entry->parent = inode;
      visit(entry);
    }
  };
  visit(root_);
}

void Disk::keep_some_bytes(Inode& file) {
  drop_from_cache(file);
  if (file.bytes == file.synced_bytes || random_.chance(0.5)) {
    file.bytes = file.synced_bytes;
    return;
  }
  const size_t same = std::ranges::mismatch(file.bytes, file.synced_bytes).in1 - file.bytes.begin();
  const size_t size = file.bytes.size();
  file.bytes.resize(same + random_.below(size - same + 1));
  file.bytes += file.synced_bytes.substr(std::min(file.bytes.size(), file.synced_bytes.size()));
  // The new size may have reached the disk without the bytes.
  if (random_.chance(0.3)) {
    file.bytes.resize(size);
  }
}

void Disk::lose_power() {
  has_lost_power = true;
  settle([this](Inode& inode) {
    keep_some_bytes(inode);
    inode.entries = inode.synced_entries;
    const size_t kept = random_.chance(0.5) ? 0 : random_.below(inode.unsynced_changes.size() + 1);
    for (const Inode::Entries& changes : std::span(inode.unsynced_changes).first(kept)) {
      apply_to(inode.entries, changes);
    }
  });
}

void Disk::rot(Inode& file) {
  const size_t at = random_.below(file.bytes.size());
  const auto flipped = static_cast<char>(1 + random_.below(255));
  for (std::string* bytes : {&file.bytes, &file.synced_bytes}) {
    if (at < bytes->size()) {
      (*bytes)[at] ^= flipped;
    }
  }
}

Disk::File Disk::back_up() const { return copy_of(root_); }

void Disk::restore(const File& backup) {
  root_ = copy_of(backup);
  sync_all();
}

}  // namespace simclock::schedules
