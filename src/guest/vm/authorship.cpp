#include "guest/vm/authorship.h"

namespace simclock::vm {
namespace {

template <class Value>
Value take_from(std::map<uint32_t, Value>& values, uint32_t key) {
  auto taken = values.extract(key);
  return taken ? std::move(taken.mapped()) : Value{};
}

}  // namespace

guest::Authors Authorship::take(const simclock_change& change, std::optional<uint32_t> author, Instant now) {
  Disk& disk = disks_[change.disk];
  guest::Authors lost;
  switch (change.kind) {
    case SIMCLOCK_BYTES_CHANGE:
      if (change.was_saved != 0) {
        disk.unsaved.erase(change.inode);
      }
      if (author) {
        File& file = disk.files[change.inode];
        if (file.generation != change.generation) {
          file = {.generation = change.generation};
        }
        for (guest::Authors* authors : {&disk.authors, &file.authors, &disk.unsaved[change.inode]}) {
          authors->add(*author, now);
        }
      }
      break;
    case SIMCLOCK_METADATA_CHANGED:
      if (author) {
        disk.authors.add(*author, now);
        disk.in_journal[change.transaction].add(*author, now);
      }
      break;
    case SIMCLOCK_FILE_LEAVES:
      if (const guest::Authors authors = take_from(disk.unsaved, change.inode);
          !authors.empty() && change.was_saved == 0) {
        disk.in_journal[change.transaction].add(authors);
      }
      break;
    case SIMCLOCK_UNSAVED_LOST:
      lost = take_from(disk.unsaved, change.inode);
      break;
    case SIMCLOCK_FILE_DAMAGED:
      lost = damage_file(change.disk, change.inode, change.generation);
      break;
    default:
      break;
  }
  disk.in_journal.erase(disk.in_journal.begin(), disk.in_journal.upper_bound(change.committed));
  if (change.kind == SIMCLOCK_JOURNAL_ENDED) {
    disk.unsaved.clear();
    for (const auto& [transaction, authors] : std::exchange(disk.in_journal, {})) {
      lost.add(authors);
    }
  }
  return lost;
}

guest::Authors Authorship::damage_file(uint32_t disk, uint32_t inode, uint32_t generation) {
  const File file = take_from(disks_[disk].files, inode);
  return file.generation == generation ? file.authors : guest::Authors{};
}

guest::Authors Authorship::damage_any_file(uint32_t disk) {
  guest::Authors lost;
  for (const auto& [inode, file] : std::exchange(disks_[disk].files, {})) {
    lost.add(file.authors);
  }
  return lost;
}

guest::Authors Authorship::empty_disk(uint32_t disk) { return take_from(disks_, disk).authors; }

bool Authorship::may_have_unsaved() const {
  return std::ranges::any_of(
      disks_, [](const auto& disk) { return !disk.second.unsaved.empty() || !disk.second.in_journal.empty(); });
}

}  // namespace simclock::vm
