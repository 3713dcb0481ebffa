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

std::vector<FilesToCorrupt::Run> FilesToCorrupt::data_in(const std::string& path) {
  const auto file = std::dynamic_pointer_cast<RegularFile>(find_stored_node(paths_, path));
  if (!file || !file->is_on_disk()) {
    return {};
  }
  if (const HostPath* original = file->contents().original(); original != nullptr && !original->check_readable()) {
    return {};
  }
  std::vector<Run> runs;
  if (file->drive().is_raw()) {
    for (const FileRange& part : file->nonzero_pages(0, file->size())) {
      runs.push_back({part.lower(), part.upper() - part.lower()});
    }
    return runs;
  }
  const FilePages& pages = *file->pages();
  pages.disk().with_data.for_each_in(pages.touched_by(0, file->size()), [&](Pages run) {
    const uint64_t offset = pages.offset_of(run.first);
    runs.push_back({offset, std::min(pages.offset_of(run.end), file->size()) - offset});
  });
  return runs;
}

void FilesToCorrupt::flip(const std::string& path, uint64_t bit) {
  static_cast<RegularFile&>(*find_stored_node(paths_, path)).flip(bit / 8, 1 << bit % 8);
  notes_.on_flip(path, bit);
}

}  // namespace simclock::kernel
