#include "base/file_blocks.h"

namespace simclock {

BlockMask write_blocks(ByteSink& image, const StretchToSave& blocks) {
  if (auto* sink = dynamic_cast<BlockSink*>(&image)) {
    return sink->write_blocks(blocks);
  }
  std::array<uint8_t, kSummedBytes> block;
  for_each_block(blocks.stretch.with_data(), [&](size_t index) {
    blocks.read(blocks.stretch.offset_of(index), block);
    image.write(block);
  });
  return 0;
}

BlockMask read_blocks(ByteSource& image, const StretchToRestore& blocks) {
  if (auto* source = dynamic_cast<BlockSource*>(&image)) {
    return source->read_blocks(blocks);
  }
  const BlockMask stored = blocks.stretch.with_data();
  for_each_run(stored, [&](size_t first, size_t count) {
    image.read(blocks.room.subspan(first * kSummedBytes, count * kSummedBytes));
  });
  return stored;
}

}  // namespace simclock
