#include "engine/images/patch.h"

#include <bit>
#include <stdexcept>

namespace simclock::engine {

LineSet lines_that_differ(const LineHashes& some, const LineHashes& others) {
  LineSet lines = 0;
  for (size_t line = 0; line < kLinesInAPage; ++line) {
    lines |= static_cast<LineSet>(some[line] != others[line]) << line;
  }
  return lines;
}

ByteView make_patch(const PatchHeader& header, const uint8_t* page, std::array<uint8_t, kLongestChunk>& room) {
  uint8_t* end = copy_bytes(bytes_of(header), room.data());
  for (LineSet rest = header.lines; rest != 0; rest &= rest - 1, end += kLineBytes) {
    std::memcpy(end, page + std::countr_zero(rest) * kLineBytes, kLineBytes);
  }
  return {room.data(), end};
}

PatchHeader apply_patch(ByteView patch, std::array<uint8_t, kLongestChunk>& page) {
  const PatchHeader header = patch.size() < sizeof(PatchHeader) ? PatchHeader{} : load<PatchHeader>(patch.data());
  if (patch.size() != sizeof header + std::popcount(header.lines) * kLineBytes) {
    throw std::runtime_error("a guest's checkpoint has a damaged patch");
  }
  const uint8_t* line = patch.data() + sizeof header;
  for (LineSet rest = header.lines; rest != 0; rest &= rest - 1, line += kLineBytes) {
    std::memcpy(&page[std::countr_zero(rest) * kLineBytes], line, kLineBytes);
  }
  return header;
}

}  // namespace simclock::engine
