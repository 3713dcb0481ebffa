#include "guest/vm/disk_file.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/storage/host_room.h"

namespace simclock::vm {
namespace {

constexpr std::array<uint8_t, DiskFile::kSectorBytes> kBlankSector{};

uint64_t hash_of(ByteView sector) { return XXH64(sector.data(), kBlankSector.size(), 0); }

// So that a blank sector needs no entry.
uint64_t sum_from(uint64_t hash) {
  static const uint64_t blank = hash_of(kBlankSector);
  return hash ^ blank;
}

}  // namespace

DiskFile::DiskFile(std::filesystem::path path, uint64_t bytes)
    : path_(std::move(path)), file_(FileDescriptor::open(path_, O_RDWR | O_CREAT | O_TRUNC)) {
  std::filesystem::resize_file(path_, bytes);
}

void DiskFile::on_report(const simclock_request& request, ByteView sums) {
  if (request.kind == SIMCLOCK_DISK_FAILED) {
    errno = request.time != 0 ? static_cast<int>(request.time) : EIO;
    kernel::host_failed("use", path_.native());
  }
  const size_t count = sums.size() / sizeof(uint64_t);
  for (size_t index = 0; index < count; ++index) {
    const uint64_t sum = sum_from(load<uint64_t>(sums.data() + index * sizeof(uint64_t)));
    if (request.kind == SIMCLOCK_DISK_WROTE) {
      sums_.set(request.time + index, sum);
    } else {
      check(request.time + index, sum);
    }
  }
  if (request.kind == SIMCLOCK_DISK_WROTE) {
    kernel::take_host_room(count * kBlankSector.size());
  }
}

void DiskFile::check(uint64_t sector, uint64_t sum) const {
  if (sums_.at(sector) != sum) {
    kernel::end_worker("this host's disk has changed " + path_.native() + ", which holds a VM's disk");
  }
}

bool DiskFile::is_blank(uint64_t first_sector, uint64_t end_sector) const {
  return sums_.next_used(first_sector).value_or(end_sector) >= end_sector;
}

std::pair<uint64_t, uint64_t> DiskFile::first_data(uint64_t first_sector, uint64_t end_sector) const {
  constexpr uint64_t kInAPage = 8;
  if (is_blank(first_sector, end_sector)) {
    return {end_sector, end_sector};
  }
  const uint64_t first = *sums_.next_used(first_sector) / kInAPage * kInAPage;
  uint64_t end = first + kInAPage;
  while (end < end_sector && !is_blank(end, end + kInAPage)) {
    end += kInAPage;
  }
  return {std::max(first, first_sector), std::min(end, end_sector)};
}

Bytes DiskFile::read(uint64_t first_sector, uint64_t end_sector) const {
  Bytes bytes((end_sector - first_sector) * kSectorBytes);
  if (!kernel::read_exactly(file_.get(), first_sector * kSectorBytes, bytes)) {
    kernel::host_failed("read", path_.native());
  }
  for (uint64_t sector = first_sector; sector < end_sector; ++sector) {
    check(sector, sum_from(hash_of(ByteView(bytes).subspan((sector - first_sector) * kSectorBytes))));
  }
  return bytes;
}

void DiskFile::write(uint64_t sector, ByteView bytes) {
  if (!kernel::write_exactly(file_.get(), sector * kSectorBytes, bytes)) {
    kernel::host_failed("write", path_.native());
  }
  for (; !bytes.empty(); bytes = bytes.subspan(kSectorBytes)) {
    sums_.set(sector++, sum_from(hash_of(bytes)));
  }
}

void DiskFile::erase(uint64_t first_sector, uint64_t end_sector) {
  static constexpr std::array<uint8_t, kernel::kChunkBytes> kZeros{};
  for (auto used = sums_.next_used(first_sector); used && *used < end_sector; used = sums_.next_used(*used)) {
    write(*used, ByteView(kZeros).first(std::min(kZeros.size(), (end_sector - *used) * kSectorBytes)));
  }
}

}  // namespace simclock::vm
