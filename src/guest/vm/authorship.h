#pragma once

#include <map>
#include <optional>

#include "guest/authors.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {

// Who has changed a VM's files, through all its boots, and which of those changes its disks are not known to have.
class Authorship {
 public:
  // `author` is the process of the change's family, if a check may rest on that. These give whose changes are lost.
  guest::Authors take(const simclock_change& change, std::optional<uint32_t> author, Instant now);
  guest::Authors damage_file(uint32_t disk, uint32_t inode, uint32_t generation);
  guest::Authors damage_any_file(uint32_t disk);
  guest::Authors empty_disk(uint32_t disk);
  // For a kernel that has ended without saying what it had saved.
  [[nodiscard]] bool may_have_unsaved() const;

 private:
  struct File {
    uint32_t generation = 0;
    guest::Authors authors;
  };
  struct Disk {
    guest::Authors authors;
    std::map<uint32_t, File> files;                 // By inode,
    std::map<uint32_t, guest::Authors> unsaved;     // as these are.
    std::map<uint32_t, guest::Authors> in_journal;  // By transaction, until that is committed.
  };

  std::map<uint32_t, Disk> disks_;
};

}  // namespace simclock::vm
