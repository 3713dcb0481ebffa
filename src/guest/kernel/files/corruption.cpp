#include "guest/kernel/files/corruption.h"

#include "guest/kernel/files/tree/drive.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/stored_directory.h"

namespace simclock::kernel {

std::vector<std::string> FilesToCorrupt::names_in(const std::string& path) {
  std::vector<std::string> names;
  const auto folder = std::dynamic_pointer_cast<StoredDirectory>(find_stored_node(paths_, path));
  if (const auto entries = folder ? folder->entries() : Errno{ENOTDIR}) {
    for (const DirectoryEntry& entry : *entries) {
      names.push_back(entry.name);
    }
  }
  return names;
}

FilesToCorrupt::Data FilesToCorrupt::data_in(const std::string& path) {
  const auto file = std::dynamic_pointer_cast<RegularFile>(find_stored_node(paths_, path));
  if (!file || !file->is_on_disk()) {
    return {};
  }
  if (const HostPath* original = file->contents().original(); original != nullptr && !original->check_readable()) {
    return {};
  }
  const FilePages& pages = *file->pages();
  Data data{.file = {pages.disk().number(), file->inode()}};
  if (file->drive().is_raw()) {
    for (const FileRange& part : file->nonzero_pages(0, file->size())) {
      data.runs.push_back({part.lower(), part.upper() - part.lower()});
    }
    return data;
  }
  pages.disk().with_data.for_each_in(pages.touched_by(0, file->size()), [&](Pages run) {
    const uint64_t offset = pages.offset_of(run.first);
    data.runs.push_back({offset, std::min(pages.offset_of(run.end), file->size()) - offset});
  });
  return data;
}

void FilesToCorrupt::flip(const std::string& path, uint64_t bit) {
  static_cast<RegularFile&>(*find_stored_node(paths_, path)).flip(bit / 8, 1 << bit % 8);
  notes_.on_flip(path, bit);
}

}  // namespace simclock::kernel
