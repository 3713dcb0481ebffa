#pragma once

#include "blocks/block.h"
#include "engine/images/chunk_index.h"

namespace simclock::engine {

// A pack of files' blocks, by the number that the image's blocks::Places have for it.
struct BlockPack {
  uint64_t number = 0;
  PackId id = 0;
};

// What an image is made of.
struct Recipe {
  std::vector<ChunkSpan> chunks;
  std::vector<uint32_t> patched;  // Which of those, counted from 0.
  std::vector<ChunkSpan> patches;
  std::vector<BlockPack> block_packs;
  std::vector<blocks::Place> second_blocks;  // For each borrowed page that ends in another block than it begins in.

  // Each list apart, so that one which has not changed is cut into the same chunks as before.
  void write_to(ByteSink& sink) const {
    sink.write(
        bytes_of(std::array{chunks.size(), patched.size(), patches.size(), block_packs.size(), second_blocks.size()}));
    const auto write = [&](const auto& list) {
      sink.write({reinterpret_cast<const uint8_t*>(list.data()), std::span(list).size_bytes()});
    };
    write(chunks);
    write(patched);
    write(patches);
    write(block_packs);
    write(second_blocks);
  }

  static Recipe read_from(ByteSource& source) {
    std::array<size_t, 5> sizes{};
    source.read(mutable_bytes_of(sizes));
    const auto read = [&](auto& list, size_t size) {
      list.resize(size);
      source.read({reinterpret_cast<uint8_t*>(list.data()), std::span(list).size_bytes()});
    };
    Recipe recipe;
    read(recipe.chunks, sizes[0]);
    read(recipe.patched, sizes[1]);
    read(recipe.patches, sizes[2]);
    read(recipe.block_packs, sizes[3]);
    read(recipe.second_blocks, sizes[4]);
    return recipe;
  }
};

}  // namespace simclock::engine
