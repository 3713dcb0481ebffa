#pragma once

#include <optional>

#include "blocks/store.h"
#include "engine/images/chunk_hash.h"
#include "engine/images/new_packs.h"

namespace simclock::engine {

// Finds guests' pages in the host's store of blocks, where they take no more room. Most are copies of files' bytes, as
// in a cache or a message. Pages that other workers have too are put there.
class PageBorrower {
 public:
  // The page begins `shift` bytes into the first block. It needs the second only if that is not 0.
  struct Loan {
    std::array<blocks::HeldBlock, 2> blocks;
    uint32_t shift = 0;
  };

  explicit PageBorrower(const NewPacks& packs) : packs_(packs) { store_.hint_at_unwritten_blocks(); }

  // Call it before each row of pages. Their bytes must stay until the next call.
  void begin(ByteView pages);
  // For one of those. Throws std::system_error if the disk lacks room.
  std::optional<Loan> borrow(const uint8_t* page, const ChunkHash& hash);

 private:
  std::optional<Loan> borrow_shifted(const uint8_t* page, uint32_t shift);
  [[nodiscard]] blocks::HeldBlock find(const uint8_t* block) const;
  // Gives none if the disk is short.
  blocks::HeldBlock share(const uint8_t* page);

  const blocks::Store& store_ = blocks::host_store();
  const NewPacks& packs_;
  ByteView pages_;
  // Of the last page that was found shifted.
  const uint8_t* next_page_ = nullptr;
  uint32_t shift_ = 0;
  blocks::HeldBlock second_block_;
  uint32_t common_samples_ = 0;  // In a row.
  uint64_t pages_shared_ = 0;
};

}  // namespace simclock::engine
