#include "guest/vm/disk_file.h"

#include <fcntl.h>

#include <array>

#include "base/hash.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/storage/host_room.h"

namespace simclock::vm {
namespace {

constexpr std::array<uint8_t, 512> kBlankSector{};

}  // namespace

DiskFile::DiskFile(std::filesystem::path path, uint64_t bytes)
    : path_(std::move(path)), file_(FileDescriptor::open(path_, O_RDWR | O_CREAT | O_TRUNC)) {
  std::filesystem::resize_file(path_, bytes);
}

void DiskFile::on_report(const simclock_request& request, ByteView sums) {
  static const uint64_t blank = XXH64(kBlankSector.data(), kBlankSector.size(), 0);
  if (request.kind == SIMCLOCK_DISK_FAILED) {
    errno = request.time != 0 ? static_cast<int>(request.time) : EIO;
    kernel::host_failed("use", path_.native());
  }
  const size_t count = sums.size() / sizeof(uint64_t);
  for (size_t index = 0; index < count; ++index) {
    const uint64_t sum = load<uint64_t>(sums.data() + index * sizeof(uint64_t)) ^ blank;
    if (request.kind == SIMCLOCK_DISK_WROTE) {
      sums_.set(request.time + index, sum);
    } else if (sums_.at(request.time + index) != sum) {
      kernel::end_worker("this host's disk has changed " + path_.native() + ", which holds a VM's disk");
    }
  }
  if (request.kind == SIMCLOCK_DISK_WROTE) {
    kernel::take_host_room(count * kBlankSector.size());
  }
}

}  // namespace simclock::vm
