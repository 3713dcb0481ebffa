#include "cluster/agent/opened_files.h"

#include <elf.h>

#include <sstream>

#include "cluster/store/disk.h"

namespace simclock::cluster {
namespace {

bool is_program_or_library(const std::string& file) {
  const std::string start = read_part(file, 0, SELFMAG);
  return start == ELFMAG || start.starts_with("#!");
}

}  // namespace

Opened OpenedFiles::take_new() {
  const uint64_t size = std::max(stamp_of(list_).value_or(FileStamp{}).size, read_until_);
  std::string added = read_part(list_, read_until_, size - read_until_);
  added.resize(added.rfind('\0') + 1);
  read_until_ += added.size();

  Opened opened;
  std::istringstream names(added);
  for (std::string file; std::getline(names, file, '\0');) {
    if (seen_.insert(file).second) {
      (is_program_or_library(file) ? opened.programs : opened.others)[file] = fingerprint_of(file);
    }
  }
  return opened;
}

}  // namespace simclock::cluster
