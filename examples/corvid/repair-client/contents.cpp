#include "contents.h"

#include <array>
#include <cstring>

#include "common/random.h"

namespace corvid {
namespace {

constexpr size_t kBlockBytes = 4 << 10;
constexpr uint64_t kBlocksInPool = (256 << 20) / kBlockBytes;

// So the pool takes no memory in each of 600 clients.
void fill_block(uint64_t key, char* block) {
  Random random(key);
  for (size_t at = 0; at < kBlockBytes; at += sizeof(uint64_t)) {
    const uint64_t word = random.word();
    std::memcpy(block + at, &word, sizeof word);
  }
}

}  // namespace

void Contents::fill(const Label& label, std::span<char> extent) const {
  const uint64_t pool = scramble(seed);
  Random keys(scramble(scramble(pool + label.object) + label.extent) + label.write);
  const bool has_header = label.extent == 0 || label.write != 0;
  for (size_t at = 0; at < kExtentBytes; at += kBlockBytes) {
    const uint64_t key = keys.word();
    const bool is_own = !is_pooled || (has_header && at == 0);
    fill_block(is_own ? key : pool + key % kBlocksInPool, &extent[at]);
  }
  if (has_header) {
    std::memcpy(extent.data(), &label, sizeof label);
  }
}

std::optional<uint64_t> Contents::write_in(uint64_t object, uint64_t extent, std::span<const char> bytes) const {
  Label label;
  std::memcpy(&label, bytes.data(), sizeof label);
  if (label.object != object || label.extent != extent) {
    label = {object, extent, 0};
  }
  std::array<char, kExtentBytes> expected;
  fill(label, expected);
  return std::memcmp(bytes.data(), expected.data(), kExtentBytes) == 0 ? std::optional(label.write) : std::nullopt;
}

}  // namespace corvid
