#include "engine/images/page_borrower.h"

#include "blocks/hints.h"
#include "blocks/keeper.h"
#include "blocks/tables.h"

namespace simclock::engine {
namespace {

// A page that only this worker has is better off in its own packs, which compress more and are emptied with no reading.
// So only long rows of common pages go into the store.
constexpr uint32_t kCommonSamplesBeforeSharing = 2;
constexpr uint64_t kPagesSharedAtOnce = 64;
// They are no guest's files.
constexpr GuestId kOwnerOfPages = blocks::kMostOwners - 1;
// Shared pages stay even if their checkpoint does not fit, and guests' files may then need the room.
constexpr uint64_t kFreeBytesForEachShared = 16;
// With fewer, the search would take longer than storing all that it could find.
constexpr uint32_t kLeastBlocksForShifts = 256;

}  // namespace

void PageBorrower::begin(ByteView pages) {
  pages_ = pages;
  next_page_ = nullptr;
}

blocks::HeldBlock PageBorrower::find(const uint8_t* block) const {
  return blocks::HeldBlock(store_.find(store_.key().name_of(block)));
}

std::optional<PageBorrower::Loan> PageBorrower::borrow_shifted(const uint8_t* page, uint32_t shift) {
  if (page == pages_.data() || page + 2 * kLongestChunk > pages_.data() + pages_.size()) {
    return std::nullopt;
  }
  Loan loan{{page == next_page_ && shift == shift_ ? std::move(second_block_) : find(page - shift)}, shift};
  next_page_ = nullptr;
  if (!loan.blocks[0] || !(loan.blocks[1] = find(page - shift + kLongestChunk))) {
    return std::nullopt;
  }
  // Blocks that are newer may have pushed its hint out.
  store_.hints().note_block(page - shift);
  next_page_ = page + kLongestChunk;
  shift_ = shift;
  second_block_ = loan.blocks[1].again();
  return loan;
}

blocks::HeldBlock PageBorrower::share(const uint8_t* page) {
  if (pages_shared_ % kPagesSharedAtOnce == 0) {
    if (store_.bytes_owned_by(kOwnerOfPages) + kPagesSharedAtOnce * kLongestChunk >
        packs_.free_bytes() / kFreeBytesForEachShared) {
      common_samples_ = 0;
      return {};
    }
    packs_.demand_room(kPagesSharedAtOnce * kLongestChunk);
  }
  ++pages_shared_;
  for (;; blocks::Keeper(store_).make_room()) {
    if (const auto block = store_.put(page, kOwnerOfPages)) {
      return blocks::HeldBlock(*block);
    }
  }
}

std::optional<PageBorrower::Loan> PageBorrower::borrow(const uint8_t* page, const ChunkHash& hash) {
  std::optional<Loan> loan;
  if (page == next_page_ && (loan = borrow_shifted(page, shift_))) {
    return loan;
  }
  const blocks::Name name{hash.low, hash.high};
  if (blocks::Hints::is_sample(name) && store_.writers() > 1) {
    common_samples_ = store_.hints().note_sample(name, store_.writer()) ? common_samples_ + 1 : 0;
  }
  blocks::HeldBlock block(store_.most_blocks() > 0 ? store_.find(name) : blocks::kZeros);
  const auto take = [&](uint32_t shift) { return (loan = borrow_shifted(page, shift)).has_value(); };
  if (!block && store_.most_blocks() >= kLeastBlocksForShifts && store_.hints().try_shifts(page, std::cref(take))) {
    return loan;
  }
  if (!block && common_samples_ >= kCommonSamplesBeforeSharing) {
    block = share(page);
  }
  return block ? std::optional(Loan{{std::move(block)}}) : std::nullopt;
}

}  // namespace simclock::engine
