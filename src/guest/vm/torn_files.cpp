#include "guest/vm/torn_files.h"

namespace simclock::vm {
namespace {

constexpr uint64_t kTornSector = DiskFile::kSectorBytes;

}  // namespace

void TornFiles::on_report(const simclock_request& request, ByteView payload) {
  if (request.kind == SIMCLOCK_LAST_FILE) {
    file_ = load<simclock_last_file>(payload.data());
    extents_.clear();
  } else if (guest_.disk_numbered(file_.disk).crash != scenario::Disk::Crash::kTorn) {
    return;
  } else if (request.kind == SIMCLOCK_LAST_EXTENT) {
    add_extent(request.time, load<simclock_sectors>(payload.data()));
  } else {
    add_page(request.time, payload);
  }
}

void TornFiles::add_extent(uint64_t first_sector, const simclock_sectors& place) {
  extents_.emplace(first_sector, place);
  TornSectors& torn = on_disks_.at(file_.disk);
  const kernel::FileRange sectors(place.first, place.first + place.count);
  if (boost::icl::intersects(torn.undone, sectors)) {
    torn.undone -= sectors;
    damaged_.push_back(file_);
  }
  if (file_.is_committed == 0) {
    for (const kernel::FileRange& part : kernel::parts_in(torn.kept, sectors)) {
      keep(first_sector + (part.lower() - place.first), disk_.read(part.lower(), part.upper()));
    }
  }
}

void TornFiles::add_page(uint64_t first_sector, ByteView bytes) {
  for (uint64_t index = 0; index < bytes.size() / kTornSector; ++index) {
    if (keeps(first_sector + index)) {
      keep(first_sector + index, bytes.subspan(index * kTornSector, kTornSector));
    }
  }
}

// A page that is on its way to the disk is seen twice, and has only one chance.
bool TornFiles::keeps(uint64_t sector) const {
  if (const auto after = extents_.upper_bound(sector); after != extents_.begin()) {
    if (const auto& [first, place] = *std::prev(after); sector - first < place.count) {
      return tear_.keeps(place.first + (sector - first));
    }
  }
  return tear_.of(file_.disk << 32 | file_.inode).keeps(sector);
}

void TornFiles::keep(uint64_t first_sector, ByteView bytes) {
  if (const uint64_t offset = first_sector * kTornSector; offset < file_.size) {
    bytes = bytes.first(std::min<uint64_t>(bytes.size(), file_.size - offset));
    kept_ += as_text(bytes_of(KeptSectors{file_.inode, file_.generation, offset, bytes.size(), file_.disk}));
    kept_ += as_text(bytes);
  }
}

}  // namespace simclock::vm
