#include "guest/machine/translation/file_identity.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <ctime>

#include "base/hash.h"
#include "base/time.h"

namespace simclock::machine::translation {
namespace {

// A file that changed this lately could change again and keep its time.
bool is_fresh(const timespec& changed) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  const Duration age = std::chrono::seconds{now.tv_sec - changed.tv_sec} + Duration{now.tv_nsec - changed.tv_nsec};
  return age < (changed.tv_nsec == 0 ? 3000ms : 30ms);
}

std::optional<uint64_t> hash_contents(int descriptor, Range part) {
  std::array<uint8_t, 64 * kKiB> buffer;
  uint64_t hash = part.size();
  while (!part.empty()) {
    const ssize_t size =
        pread(descriptor, buffer.data(), std::min(buffer.size(), part.size()), static_cast<off_t>(part.start));
    if (size <= 0) {
      return size == 0 ? std::optional(hash) : std::nullopt;
    }
    hash = hash64({buffer.data(), static_cast<size_t>(size)}, hash);
    part.start += size;
  }
  return hash;
}

}  // namespace

std::optional<uint64_t> identity_of_contents(const Region& region) {
  const Result<int> descriptor = region.file->host_descriptor(false);
  struct stat status {};
  if (!descriptor || fstat(*descriptor, &status) != 0) {
    return std::nullopt;
  }
  if (is_fresh(status.st_ctim)) {
    return hash_contents(*descriptor, {region.offset, region.offset + region.range.size()});
  }
  const std::array<uint64_t, 7> facts{status.st_dev,
                                      status.st_ino,
                                      static_cast<uint64_t>(status.st_size),
                                      static_cast<uint64_t>(status.st_ctim.tv_sec),
                                      static_cast<uint64_t>(status.st_ctim.tv_nsec),
                                      region.offset,
                                      region.range.size()};
  return hash64(bytes_of(facts));
}

}  // namespace simclock::machine::translation
