#include "scenario/guests/disk_room.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <set>

#include "scenario/guests/guest_tree.h"
#include "scenario/layout.h"

namespace simclock::scenario {
namespace {

namespace fs = std::filesystem;

uint64_t bytes_that_begin_on(size_t disk, const Guest& guest, const Bundle& bundle) {
  const Layout layout(guest);
  const GuestTree tree(guest, bundle);
  std::vector<fs::path> waiting;
  for (const GuestMount& mount : guest.mounts) {
    waiting.emplace_back(mount.path);
  }
  for (const GuestFile& file : guest.files) {
    waiting.emplace_back(place_of(guest, file));
  }
  std::set<std::string> seen;
  std::set<std::pair<const rootfs::Image*, uint64_t>> counted;  // An image's file may have several names.
  uint64_t bytes = 0;
  while (!waiting.empty()) {
    const fs::path path = std::move(waiting.back());
    waiting.pop_back();
    const Area& area = layout.area_at(path);
    if (area.disk != disk || area.kind == GuestMount::Kind::kSecondPlace || !seen.insert(path).second) {
      continue;
    }
    const GuestTree::Thing thing = tree.at(path);
    if (thing.entry != nullptr) {
      const bool counts = S_ISREG(thing.type) && counted.emplace(thing.image, thing.entry->first_name).second;
      bytes += counts ? thing.entry->size : 0;
      for (const std::string& name : thing.image->names_in(*thing.entry)) {
        waiting.push_back(path / name);
      }
    } else if (std::error_code unreadable; S_ISDIR(thing.type)) {
      for (const fs::path& entry : fs::directory_iterator(thing.on_this_machine, unreadable)) {
        waiting.push_back(path / entry.filename());
      }
    } else if (const uint64_t size = fs::file_size(thing.on_this_machine, unreadable); !unreadable) {
      bytes += size;
    }
  }
  return bytes;
}

}  // namespace

void require_room_on_further_disks(const Field& field, const Guest& guest, const Bundle& bundle) {
  for (size_t number = 0; const Field& entry : field.given_entries_of("disks")) {
    const uint64_t size = guest.disks[number++].settings.size;
    if (const uint64_t bytes = bytes_that_begin_on(number, guest, bundle); bytes > size) {
      entry.fail(
          fmt::format("a VM copies the `files` and `mounts` in this disk's folder to the disk, and their {} bytes do "
                      "not fit in its `size` of {}",
                      bytes, size));
    }
  }
}

}  // namespace simclock::scenario
