#include "guest/vm/disk_faults.h"

#include <boost/range/adaptor/reversed.hpp>

#include <algorithm>
#include <utility>

namespace simclock::vm {
namespace {

using kernel::FileRange;

constexpr uint64_t kSector = DiskFile::kSectorBytes;
constexpr uint64_t kInAPage = DiskFile::kSectorsInAPage;

FileRange range_of(const simclock_sectors& sectors) { return {sectors.first, sectors.first + sectors.count}; }

}  // namespace

void DiskFaults::note_allocation(const simclock_sectors& sectors) {
  if (!tears_) {
    return;
  }
  // What was written there for an earlier owner is not to be undone.
  if (!writes_.empty()) {
    writes_.push_back({.sectors = range_of(sectors), .before = pages_logged_ * kInAPage, .saved_at = Instant::min()});
  }
  if (sectors.are_contents == 0) {
    of_files_ -= range_of(sectors);
    return;
  }
  of_files_ += range_of(sectors);
  // On ext4 a sector that is lost never shows what a deleted file had there.
  disk_.erase(sectors.first, sectors.first + sectors.count);
}

void DiskFaults::forget_saved_writes(Instant now) {
  while (!writes_.empty() && writes_.front().saved_at < now) {
    writes_.pop_front();
  }
  earlier_.blocks().clear({0, writes_.empty() ? pages_logged_ : writes_.front().before / kInAPage});
}

void DiskFaults::note_write(const simclock_sectors& sectors, Instant now, Instant answered) {
  forget_saved_writes(now);
  for (const FileRange& part : kernel::parts_in(of_files_, range_of(sectors))) {
    const auto pages = kernel::Pages::touched_by(part.lower() * kSector, boost::icl::length(part) * kSector);
    earlier_.blocks().share(disk_.blocks(), pages, pages_logged_);
    writes_.push_back({part, pages_logged_ * kInAPage + part.lower() % kInAPage, answered,
                       sectors.bypass_cache != 0 ? answered : kNever});
    pages_logged_ += pages.count();
  }
}

void DiskFaults::note_flush(Instant now, Instant answered) {
  for (Write& write : writes_) {
    write.saved_at = write.answered <= now ? std::min(write.saved_at, answered) : write.saved_at;
  }
}

void DiskFaults::follow(const devices::Retiming& retiming) {
  for (Write& write : writes_) {
    retiming.apply_to(write.answered, write.saved_at);
  }
}

TornSectors DiskFaults::tear(const std::optional<guest::Tear>& tear, Instant at) {
  kernel::FileRanges saved;
  TornSectors torn;
  for (const Write& write : boost::adaptors::reverse(writes_)) {
    if (write.saved_at < at) {
      saved += write.sectors;
      continue;
    }
    for (const FileRange& part : kernel::gaps_in(saved, write.sectors)) {
      Bytes bytes = disk_.read(part.lower(), part.upper());
      const uint64_t logged_at = write.before + (part.lower() - write.sectors.lower());
      const Bytes earlier = earlier_.read(logged_at, logged_at + boost::icl::length(part));
      for (uint64_t sector = part.lower(); sector < part.upper(); ++sector) {
        const auto now = MutableByteView(bytes).subspan((sector - part.lower()) * kSector, kSector);
        const ByteView before = ByteView(earlier).subspan((sector - part.lower()) * kSector, kSector);
        if (std::ranges::equal(before, now)) {  // A request that is still queued has changed nothing yet.
          continue;
        }
        if (tear && tear->keeps(sector)) {
          torn.kept += FileRange(sector, sector + 1);
        } else {
          torn.undone += FileRange(sector, sector + 1);
          std::ranges::copy(before, now.begin());
        }
      }
      disk_.write(part.lower(), bytes);
    }
  }
  writes_.clear();
  earlier_.blocks().clear(kernel::kAllBlocks);
  return torn;
}

void DiskFaults::flip(uint64_t bit) {
  const uint64_t sector = bit / 8 / kSector;
  const auto flip_in = [&](DiskFile& file, uint64_t at) {
    Bytes bytes = file.read(at, at + 1);
    bytes[bit / 8 % kSector] ^= 1 << bit % 8;
    file.write(at, bytes);
  };
  flip_in(disk_, sector);
  for (const Write& write : writes_) {
    const uint64_t logged_at = write.before + (sector - write.sectors.lower());
    // A page that was blank held nothing to damage.
    if (write.saved_at != Instant::min() && boost::icl::contains(write.sectors, sector) &&
        earlier_.first_data(logged_at, logged_at + 1).first == logged_at) {
      flip_in(earlier_, logged_at);
    }
  }
}

}  // namespace simclock::vm
