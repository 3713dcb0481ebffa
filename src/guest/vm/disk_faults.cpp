#include "guest/vm/disk_faults.h"

#include <boost/range/adaptor/reversed.hpp>

#include <algorithm>
#include <array>
#include <utility>

namespace simclock::vm {
namespace {

using kernel::FileRange;

constexpr uint64_t kSector = DiskFile::kSectorBytes;

FileRange range_of(const simclock_sectors& sectors) { return {sectors.first, sectors.first + sectors.count}; }

}  // namespace

void DiskFaults::note_allocation(const simclock_sectors& sectors) {
  if (!tears_) {
    return;
  }
  // What was written there for an earlier owner is not to be undone.
  if (!writes_.empty()) {
    writes_.push_back({.sectors = range_of(sectors), .saved_at = Instant::min()});
  }
  if (sectors.are_contents == 0) {
    of_files_ -= range_of(sectors);
    return;
  }
  of_files_ += range_of(sectors);
  // On ext4 a sector that is lost never shows what a deleted file had there.
  disk_.erase(sectors.first, sectors.first + sectors.count);
}

void DiskFaults::note_write(const simclock_sectors& sectors, Instant now, Instant answered) {
  while (!writes_.empty() && writes_.front().saved_at < now) {
    writes_.pop_front();
  }
  for (const FileRange& part : kernel::parts_in(of_files_, range_of(sectors))) {
    writes_.push_back({part,
                       disk_.is_blank(part.lower(), part.upper()) ? Bytes{} : disk_.read(part.lower(), part.upper()),
                       answered, sectors.bypass_cache != 0 ? answered : kNever});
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

kernel::FileRanges DiskFaults::tear(const std::optional<guest::Tear>& tear, Instant at) {
  static constexpr std::array<uint8_t, kSector> kBlank{};
  kernel::FileRanges saved, kept;
  for (const Write& write : boost::adaptors::reverse(writes_)) {
    if (write.saved_at < at) {
      saved += write.sectors;
      continue;
    }
    for (const FileRange& part : kernel::gaps_in(saved, write.sectors)) {
      Bytes bytes = disk_.read(part.lower(), part.upper());
      for (uint64_t sector = part.lower(); sector < part.upper(); ++sector) {
        const auto now = MutableByteView(bytes).subspan((sector - part.lower()) * kSector, kSector);
        const ByteView before =
            write.before.empty() ? ByteView(kBlank)
                                 : ByteView(write.before).subspan((sector - write.sectors.lower()) * kSector, kSector);
        if (!tear || !tear->keeps(sector)) {
          std::ranges::copy(before, now.begin());
        } else if (!std::ranges::equal(before, now)) {  // A request that is still queued has changed nothing yet.
          kept += FileRange(sector, sector + 1);
        }
      }
      disk_.write(part.lower(), bytes);
    }
  }
  writes_.clear();
  return kept;
}

void DiskFaults::flip(uint64_t bit) {
  const uint64_t sector = bit / 8 / kSector;
  const auto flip_in = [&](Bytes& bytes, uint64_t first_sector) {
    bytes[bit / 8 - first_sector * kSector] ^= 1 << bit % 8;
  };
  Bytes bytes = disk_.read(sector, sector + 1);
  flip_in(bytes, sector);
  disk_.write(sector, bytes);
  for (Write& write : writes_) {
    if (!write.before.empty() && boost::icl::contains(write.sectors, sector)) {
      flip_in(write.before, write.sectors.lower());
    }
  }
}

}  // namespace simclock::vm
