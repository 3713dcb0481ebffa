#pragma once

#include <unistd.h>

#include "base/disk_wait.h"
#include "blocks/tables.h"

namespace simclock::blocks {

// A pack's file, which is removed unless it is finished.
class NewPack {
 public:
  NewPack(Tables& tables, PackNumber number)
      : tables_(tables),
        number_(number),
        waiting_(tables.path_of(tables.packs[number].serial)),
        path_(tables.make_folder_for(tables.packs[number])),
        file(path_) {}
  NewPack(const NewPack&) = delete;
  ~NewPack() {
    if (!is_finished_) {
      unlink(path_.c_str());
    }
  }

  void note(BlockId block, const Listed& listed) {
    tables_.slots[place_at(number_, slots_++)] = {block, listed.end, listed.sum};
    written_ += block != kZeros ? 1 : 0;
  }

  void finish() {
    Pack& pack = tables_.packs[number_];
    pack.summary = file.finish();
    is_finished_ = true;
    pack.slots = slots_;
    pack.written = written_;
    tables_.header.stored_bytes += pack.summary.length;
  }

 private:
  Tables& tables_;
  PackNumber number_;
  DiskWait waiting_;
  std::filesystem::path path_;
  uint32_t slots_ = 0;
  uint32_t written_ = 0;
  bool is_finished_ = false;

 public:
  PackFileWriter file;
};

}  // namespace simclock::blocks
