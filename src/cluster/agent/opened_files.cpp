#include "cluster/agent/opened_files.h"

#include <elf.h>
#include <unistd.h>

#include <sstream>

#include "cluster/store/disk.h"

namespace simclock::cluster {
namespace {

bool is_program_or_library(const std::string& file) {
  std::string start;
  read_range(file, 0, SELFMAG, [&](ByteView chunk) { start += as_text(chunk); });
  return start == ELFMAG || start.starts_with("#!");
}

}  // namespace

Opened OpenedFiles::take_new() {
  std::string added;
  const uint64_t size = std::max(stamp_of(list_).value_or(FileStamp{}).size, read_until_);
  read_range(list_, read_until_, size - read_until_, [&](ByteView chunk) { added += as_text(chunk); });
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
