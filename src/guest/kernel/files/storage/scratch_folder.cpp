#include "guest/kernel/files/storage/scratch_folder.h"

#include <utility>

#include "guest/kernel/files/storage/descriptor_cache.h"

namespace simclock::kernel {
namespace {

constexpr size_t kMostLatelyMapped = 8;
// To sum this much takes about as long as the faults by which a busy process opens its mappings again.
constexpr uint64_t kBytesWorthClosingAProcess = 64 << 20;
// Each time, every process must close a part of its mappings.
constexpr uint64_t kEvictionsForAllOfACache = 16;

}  // namespace

// This worker may have held the guest before.
ScratchFolder::ScratchFolder(GuestId guest, uint64_t memory_bytes, Mappings mappings)
    : guest_(guest), memory_files_(guest), share_(memory_bytes / 2), mappings_(std::move(mappings)) {
  descriptor_cache::forget_all_of(guest_);
}

void ScratchFolder::note_unmapped(ScratchFile& file) {
  lately_mapped_.push_back(&file);
  if (lately_mapped_.size() > kMostLatelyMapped) {
    lately_mapped_.front()->remove_cache();
    lately_mapped_.erase(lately_mapped_.begin());
  }
}

// Which blocks are in use is not known, so each has its turn.
void ScratchFolder::make_room_for(uint64_t bytes) {
  const uint64_t step = share_.bytes() / kEvictionsForAllOfACache;
  for (uint64_t spare = 0; share_.bytes() > 0 && !share_.has_room_for(bytes + spare, bytes_open_to_stores_);
       spare = step / 2) {
    const auto file = std::ranges::find_if(files_, [this](const ScratchFile& each) {
      return each.number_ >= next_file_to_shrink_ && each.cache_ && each.cache_->counted_bytes > 0;
    });
    if (file == files_.end()) {
      next_file_to_shrink_ = next_block_to_evict_ = 0;
      continue;
    }
    const uint64_t first = file->number_ == next_file_to_shrink_ ? next_block_to_evict_ : 0;
    next_block_to_evict_ = file->evict(first, step / kSummedBytes + 1);
    next_file_to_shrink_ = file->number_ + (next_block_to_evict_ == 0 ? 1 : 0);
  }
}

void ScratchFolder::save(ByteSink& image) {
  // Other guests may have come to need their shares while this one loaded nothing.
  make_room_for(0);
  close_removed_packs();
  for (ScratchFile& file : files_) {
    if (!file.save(image)) {
      return;
    }
    bytes_summed_while_open_ += file.bytes_open_to_stores();
  }
  if (bytes_summed_while_open_ >= kBytesWorthClosingAProcess &&
      bytes_summed_while_open_ >= kBytesWorthClosingAProcess * mappings_.count_processes()) {
    mappings_.close(std::nullopt);
    bytes_summed_while_open_ = 0;
    for (ScratchFile& file : files_) {
      file.note_closed();
      file.note_stored();
    }
  }
}

// The files hold what the arena had gathered.
void ScratchFolder::restore(ByteSource& image) {
  descriptor_cache::forget_all_of(guest_);
  gathered_.file = nullptr;
  memory_files_.forget_keepers();
  share_.forget();
  bytes_open_to_stores_ = 0;
  for (ScratchFile& file : files_) {
    file.restore(image);
  }
}

void ScratchFolder::close_descriptors() {
  descriptor_cache::forget_all_of(guest_);
  for (ScratchFile& file : files_) {
    file.list_.clear(kAllBlocks);
    if (file.cache_) {
      memory_files_.remove(file.cache_->memory);
    }
  }
  memory_files_.dismiss_keepers();
  share_.leave_worker();
}

}  // namespace simclock::kernel
