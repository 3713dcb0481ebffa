#include "records/store/file_start.h"

#include <fcntl.h>
#include <nmmintrin.h>

#include <algorithm>

#include "base/file_descriptor.h"

namespace simclock::records {

[[gnu::target("sse4.2")]] void FileStart::add(ByteView bytes) {
  length += bytes.size();
  uint64_t sum = crc;
  for (; bytes.size() >= sizeof sum; bytes = bytes.subspan(sizeof sum)) {
    sum = _mm_crc32_u64(sum, load<uint64_t>(bytes.data()));
  }
  for (const auto byte : bytes) {
    sum = _mm_crc32_u8(sum, static_cast<uint8_t>(byte));
  }
  crc = sum;
}

bool FileStart::is_in(const std::filesystem::path& file) const try {
  constexpr uint64_t kBytesAtOnce = 256 << 10;
  const auto input = FileDescriptor::open(file, O_RDONLY | O_NOFOLLOW);
  FileStart found;
  for (Bytes chunk; found.length < length; found.add(chunk)) {
    chunk.resize(std::min(kBytesAtOnce, length - found.length));
    if (input.read_fully(chunk) < chunk.size()) {
      return false;
    }
  }
  return found == *this;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace simclock::records
