#pragma once

// A busy page mostly changes in a few lines. So it is stored whole once, as its base, and from then on as a patch: a
// chunk with all the lines that differ from the base. A patch never builds on another.

#include <memory>
#include <vector>

#include "blocks/store.h"
#include "engine/images/chunk_index.h"

namespace simclock::engine {

// One bit for each line of a page.
using LineSet = uint32_t;

LineSet lines_that_differ(const LineHashes& some, const LineHashes& others);

struct [[gnu::packed]] PatchHeader {
  uint64_t position = 0;  // See StoredPage.
  uint64_t check = 0;     // The XXH3 of the patched page.
  LineSet lines = 0;
};

// `lines` may not be all of them. The result lies in `room`.
ByteView make_patch(const PatchHeader& header, const uint8_t* page, std::array<uint8_t, kLongestChunk>& room);
// Throws std::runtime_error if it is no patch.
PatchHeader apply_patch(ByteView patch, std::array<uint8_t, kLongestChunk>& page);

// How a page of a guest's memory was last stored.
struct StoredPage {
  uint64_t position = 0;  // It rises through an image, and tends to be the same for the same page in the next.
  ChunkHash hash;
  std::array<ChunkSpan, 2> parts;           // The base, and the patch if its count is 1.
  std::unique_ptr<LineHashes> base_lines;   // Only if it is likely to change, since they take a 16th of its size.
  std::array<blocks::HeldBlock, 2> blocks;  // In which the base begins and ends, if it is borrowed.
  int process = 0;                          // Of its ByteSink::Origin.
  uint8_t checkpoints_unchanged = UINT8_MAX;
  uint8_t whole_changes_expected = 0;
  uint8_t fewest_lines = UINT8_MAX;  // Of the patches to this base.
  uint8_t lines_repeated = 0;        // By how much the others were longer, in all.

  void note_unchanged() { checkpoints_unchanged += checkpoints_unchanged < UINT8_MAX ? 1 : 0; }
  [[nodiscard]] bool is_patched() const { return parts[1].count > 0; }
  // Those in the worker's own packs.
  [[nodiscard]] std::span<const ChunkSpan> used_parts() const {
    return {parts.data() + (blocks[0] ? 1 : 0), parts.data() + (is_patched() ? 2 : 1)};
  }
};

}  // namespace simclock::engine
