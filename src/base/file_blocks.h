#pragma once

// How a guest's files go into a checkpoint and come out of it. The numbers are blocks::BlockId. A sink or a source that
// is given a guest with files must also be one of these.

#include <cstdint>
#include <span>

#include "base/bytes.h"

namespace simclock {

class BlockSink {
 public:
  virtual ~BlockSink() = default;
  // Up to a page of them. With `is_memory`, their bytes need as much of a host's memory as a heap does.
  virtual void write_blocks(std::span<const uint32_t> blocks, bool is_memory) = 0;
  // Ask before storing blocks only for the checkpoint's sake. If it says no, the checkpoint has failed.
  virtual bool has_room_for(uint64_t bytes) = 0;
};

class BlockSource {
 public:
  virtual ~BlockSource() = default;
  // As many as were written at once. Each is a new reference.
  virtual void read_blocks(std::span<uint32_t> blocks) = 0;
};

inline BlockSink& block_sink_of(ByteSink& image) { return dynamic_cast<BlockSink&>(image); }
inline BlockSource& block_source_of(ByteSource& image) { return dynamic_cast<BlockSource&>(image); }

}  // namespace simclock
