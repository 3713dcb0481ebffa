#include "guest/kernel/files/storage/packed_image.h"

#include "guest/kernel/files/storage/host_io.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

// It is always sent with its sums, so nothing asks for its size.
HostFile whole_image_of(const std::string& name) {
  const std::string path = guest::world().folders().bundle.native() + "/" + name;
  Result<HostFile> file = HostFile::open(path, true, [] { return Errno{ENOENT}; });
  if (!file) {
    end_worker(path + " was not sent");
  }
  return std::move(*file);
}

}  // namespace

rootfs::Index image_index_of(const std::string& name) {
  constexpr auto kKind = guest::Sighting::Kind::kImageIndex;
  if (const auto known = guest::sightings::recall(kKind, name)) {
    return rootfs::Index(as_view(*known));
  }
  const HostFile image = whole_image_of(name);
  rootfs::Footer footer;
  image.read(image.size() - sizeof footer, mutable_bytes_of(footer));
  // It does not pass through the arena of whichever guest asks first.
  const MutableByteView index = guest::sightings::make_room(kKind, name, footer.index_size);
  image.read(footer.index_at, index);
  return rootfs::Index(index);
}

HostFile file_in_image_of(const std::string& name, const rootfs::Entry& entry) {
  HostFile file = whole_image_of(name);
  file.narrow_to({entry.at, entry.size, entry.checksum});
  return file;
}

}  // namespace simclock::kernel
