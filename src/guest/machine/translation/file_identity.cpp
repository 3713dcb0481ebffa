#include "guest/machine/translation/file_identity.h"

#include <unistd.h>

#include <array>

#include "base/hash.h"

namespace simclock::machine::translation {
namespace {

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
  if (const std::optional<uint64_t> checksum = region.file->checksum()) {
    return hash64(bytes_of(std::array{*checksum, region.offset, region.range.size()}));
  }
  const Result<int> descriptor = region.file->host_descriptor(false);
  return descriptor ? hash_contents(*descriptor, {region.offset, region.offset + region.range.size()}) : std::nullopt;
}

}  // namespace simclock::machine::translation
