#include "guest/kernel/files/storage/scratch_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/content_id.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/storage/host_path.h"
#include "guest/kernel/files/storage/scratch_folder.h"

namespace simclock::kernel {
namespace {

constexpr size_t kMostGatheredBytes = 16 << 10;
constexpr size_t kLargestGatheredWrite = 2 << 10;
// To load the first takes about as long as the fault that asks for it. The second is for a sequence, or a small file.
constexpr uint64_t kBlocksLoadedAtRandom = 2;
constexpr uint64_t kMostBlocksLoaded = 128;
constexpr uint64_t kBlocksInAChunk = kChunkBytes / kSummedBytes;
constexpr SummedBlock kZeros{};

// In a checkpoint, one of these leads each stretch of a file. The end's mark follows them, and then the file's tail.
struct SummedStretch {
  uint64_t first_block = 0;
  Stretch::Sums sums{};
};
constexpr uint64_t kNoMoreStretches = UINT64_MAX;

// The cached blocks that were last summed, each at its place in its stretch.
struct {
  std::array<uint8_t, Stretch::kBytes> bytes;
  BlockMask blocks;
} just_summed;

}  // namespace

ScratchFile::ScratchFile(ScratchFolder& folder) : folder_(folder), disk_(folder.guest_, folder.next_number_++) {
  folder.files_.push_back(*this);
}

ScratchFile::ScratchFile(ScratchFolder& folder, const HostPath& original, uint64_t size) : ScratchFile(folder) {
  size_ = size;
  original_ = std::make_unique<HostPath>(original);
}

ScratchFile::~ScratchFile() {
  if (folder_.gathered_.file == this) {
    folder_.gathered_.file = nullptr;
  }
  if (cache_) {
    cache_->held = {};
    std::erase(folder_.lately_mapped_, this);
    remove_cache();
  }
}

template <class View, class Visit>
void ScratchFile::split(uint64_t offset, View bytes, Visit visit) const {
  while (!bytes.empty()) {
    const Pages rest = Pages::touched_by(offset, bytes.size());
    const Pages cached = cache_ ? cache_->held.first_in(rest) : Pages{rest.end, rest.end};
    const bool is_cached = cached.first == rest.first;
    const View part =
        bytes.first(std::min(bytes.size(), (is_cached ? cached.end : cached.first) * kSummedBytes - offset));
    visit(offset, part, is_cached);
    offset += part.size();
    bytes = bytes.subspan(part.size());
  }
}

void ScratchFile::read(uint64_t offset, MutableByteView bytes) const {
  catch_up();
  split(offset, bytes, [this](uint64_t at, MutableByteView part, bool is_cached) {
    if (is_cached) {
      if (!read_padded(descriptor_for_mapping(), at, part)) {
        host_failed("read the cache of", disk_.path());
      }
    } else if (original_) {
      original_->read(at, part);
    } else if (!read_checked(at, part)) {
      end_worker(damage_to_live_file(disk_.path()));
    }
  });
}

void ScratchFile::write(uint64_t offset, ByteView bytes) {
  if (cache_ || bytes.size() > kLargestGatheredWrite) {
    resize(std::max(size_, offset + bytes.size()));
    return write_through(offset, bytes);
  }
  size_ = std::max(size_, offset + bytes.size());
  ScratchFolder::Gathered& run = folder_.gathered_;
  if (run.file != this || offset != run.offset + run.bytes.size() ||
      run.bytes.size() + bytes.size() > kMostGatheredBytes) {
    if (run.file != nullptr) {
      run.file->catch_up();
    }
    run.file = this;
    run.offset = offset;
    run.bytes.clear();
  }
  append(run.bytes, bytes);
}

void ScratchFile::write_through(uint64_t offset, ByteView bytes) {
  split(offset, bytes, [this](uint64_t at, ByteView part, bool is_cached) {
    if (is_cached) {
      write_to_memory(at, part);
      cache_->unsummed.add(Pages::touched_by(at, part.size()));
    } else {
      update_sums(at, part);
      disk_.write(at, part);
    }
  });
}

void ScratchFile::write_to_memory(uint64_t offset, ByteView bytes) const {
  if (!write_exactly(descriptor_for_mapping(), offset, bytes.first(std::min(bytes.size(), size_ - offset)))) {
    host_failed("find memory for", disk_.path());
  }
}

void ScratchFile::update_sums(uint64_t offset, ByteView bytes) {
  const size_t head = std::min(bytes.size(), -offset % kSummedBytes);
  update_sum_within_block(offset, bytes.first(head));
  size_t done = head;
  for (; bytes.size() - done >= kSummedBytes; done += kSummedBytes) {
    sums_.set((offset + done) / kSummedBytes, block_sum(bytes.subspan(done)));
  }
  update_sum_within_block(offset + done, bytes.subspan(done));
}

void ScratchFile::update_sum_within_block(uint64_t offset, ByteView bytes) {
  if (bytes.empty()) {
    return;
  }
  const size_t start = offset % kSummedBytes;
  const size_t end = start + bytes.size();
  SummedBlock block;
  read(offset - start, std::span(block).first(start));
  copy_bytes(bytes, block.data() + start);
  read(offset + bytes.size(), std::span(block).subspan(end));
  sums_.set(offset / kSummedBytes, sum_and_cache(block));
}

void ScratchFile::catch_up() const {
  if (ScratchFolder::Gathered& run = folder_.gathered_; run.file == this) {
    std::exchange(run.file, nullptr)->write_through(run.offset, run.bytes);
  }
}

void ScratchFile::resize(uint64_t size) {
  catch_up();
  if (size == size_) {
    return;
  }
  // The block in which it ended gains its tail, or the one in which it will end loses that.
  const Pages edge = Pages::touched_by(std::min(size, size_), -std::min(size, size_) % kSummedBytes);
  if (cache_ && cache_->held.contains(edge)) {
    cache_->unsummed.add(edge);
    cache_->unwritten.add(edge);
  } else if (size < size_) {
    update_sum_within_block(size, ByteView(kZeros).first(-size % kSummedBytes));
  }
  if (size < size_) {
    sums_.clear((size + kSummedBytes - 1) / kSummedBytes, blocks().end);
    disk_.cut(size);
  }
  size_ = size;
  if (cache_) {
    if (ftruncate(descriptor_for_mapping(), static_cast<off_t>(size)) != 0) {
      host_failed("resize the cache of", disk_.path());
    }
    recount_cache();
  }
}

void ScratchFile::fill_with_zeros(uint64_t offset, uint64_t length) {
  catch_up();
  const uint64_t head = std::min(length, -offset % kSummedBytes);
  const uint64_t tail = (length - head) % kSummedBytes;
  for (const auto& [at, size] : {std::pair(offset, head), std::pair(offset + length - tail, tail)}) {
    if (size > 0 && next_data(at) == at) {
      write_through(at, ByteView(kZeros).first(size));
    }
  }
  const Pages whole = Pages::covered_by(offset, length);
  if (whole.empty()) {
    return;
  }
  sums_.clear(whole.first, whole.end);
  disk_.clear(whole);
  if (cache_) {
    folder_.memory_files_.clear(cache_->memory, whole.first * kSummedBytes, whole.count() * kSummedBytes);
  }
}

void ScratchFile::for_each_chunk(uint64_t start, uint64_t end, const ChunkVisitor& visit) const {
  catch_up();
  std::array<uint8_t, kChunkBytes> chunk;
  for (uint64_t at = start; at < end; at += kChunkBytes) {
    const uint64_t data = next_data(at);
    if (data >= end) {
      return;
    }
    at = data - (data - start) % kChunkBytes;
    const auto bytes = std::span(chunk).first(std::min(kChunkBytes, end - at));
    read(at, bytes);
    if (!is_all_zeros(bytes)) {
      visit(at, bytes);
    }
  }
}

uint64_t ScratchFile::next_data(uint64_t offset) const {
  if (original_) {
    return offset;
  }
  const std::optional<uint64_t> block = sums_.next_used(offset / kSummedBytes);
  const uint64_t summed = block ? std::max(offset, *block * kSummedBytes) : size_;
  if (!cache_ || summed <= offset || cache_->unsummed.first_in(Pages::touched_by(offset, summed - offset)).empty()) {
    return summed;
  }
  const off_t found = lseek(descriptor_for_mapping(), static_cast<off_t>(offset), SEEK_DATA);
  if (found < 0 && errno != ENXIO) {
    host_failed("find the data in the cache of", disk_.path());
  }
  return found < 0 ? summed : std::min<uint64_t>(summed, found);
}

Pages ScratchFile::block_with_tail() const {
  return cache_ ? cache_->held.first_in(Pages::touched_by(size_, -size_ % kSummedBytes)) : Pages{};
}

// Only a mapping reaches those bytes.
void ScratchFile::visit_tail(const std::function<void(MutableByteView)>& visit) const {
  if (block_with_tail().empty()) {
    return;
  }
  const uint64_t within = size_ % kSummedBytes;
  void* page = mmap(nullptr, kSummedBytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_for_mapping(),
                    static_cast<off_t>(size_ - within));
  if (page == MAP_FAILED) {
    host_failed("map the end of", disk_.path());
  }
  visit(MutableByteView(static_cast<uint8_t*>(page), kSummedBytes).subspan(within));
  munmap(page, kSummedBytes);
}

void ScratchFile::clear_tail() const {
  visit_tail([](MutableByteView tail) { std::ranges::fill(tail, 0); });
}

void ScratchFile::add_mapping(bool is_memory) {
  if (!cache_) {
    catch_up();
    cache_ = std::make_unique<Cache>(Cache{.memory = folder_.memory_files_.create(size_)});
  }
  std::erase(folder_.lately_mapped_, this);
  ++mappings_;
  cache_->is_memory = is_memory;
  recount_cache();
}

void ScratchFile::drop_mapping() {
  if (--mappings_ > 0) {
    return;
  }
  cache_->is_memory = cache_->is_whole = cache_->takes_unseen_stores = cache_->tracks_stores = false;
  cache_->open_to_stores = {};
  for (PageSet* set : {&cache_->held, &cache_->unsummed, &cache_->unwritten}) {
    set->remove({blocks().end, kAllBlocks.end});
  }
  recount_cache();
  folder_.note_unmapped(*this);
}

int ScratchFile::descriptor_for_mapping() const { return folder_.memory_files_.descriptor(cache_->memory); }

bool ScratchFile::is_worth_loading(Pages blocks) const {
  if (blocks.count() <= kBlocksLoadedAtRandom || cache_->must_stay() || cache_->held.contains(blocks)) {
    return true;
  }
  const bool is_in_sequence =
      blocks.first >= blocks.count() && cache_->held.contains({blocks.first - blocks.count(), blocks.first});
  return blocks.count() <= kMostBlocksLoaded &&
         (is_in_sequence || folder_.share_.has_room_for(size_ - std::min(size_, cache_->counted_bytes)));
}

void ScratchFile::before_load(Pages blocks) {
  if (cache_->held.contains(blocks)) {
    return;
  }
  if (!cache_->must_stay()) {
    folder_.make_room_for(blocks.within(this->blocks()).count() * kSummedBytes);
  }
  load(blocks);
}

void ScratchFile::before_store(Pages blocks) {
  before_load(blocks);
  cache_->open_to_stores.add(blocks);
  cache_->unsummed.add(blocks);
  recount_cache();
}

void ScratchFile::hold_whole(bool takes_stores) {
  if (!std::exchange(cache_->is_whole, true)) {
    load(kAllBlocks);
  }
  if (takes_stores && !std::exchange(cache_->takes_unseen_stores, true)) {
    before_store(kAllBlocks);
  }
}

void ScratchFile::load(Pages blocks) {
  for (Pages rest = blocks.within(this->blocks()); !rest.empty();) {
    const Pages cached = cache_->held.first_in(rest);
    for_each_chunk(rest.first * kSummedBytes, std::min(size_, std::min(cached.first, rest.end) * kSummedBytes),
                   std::bind_front(&ScratchFile::write_to_memory, this));
    rest.first = cached.end;
  }
  cache_->held.add(blocks);
  recount_cache();
}

// A block that has become a hole still has its old sum, so it is not skipped.
void ScratchFile::sum_cached(Pages blocks) {
  just_summed.blocks = 0;
  cache_->unsummed.for_each_in(blocks.within(this->blocks()), [&](Pages run) {
    while (!run.empty()) {
      const uint64_t data = next_data(run.first * kSummedBytes);
      const Pages part = run.within({data / kSummedBytes, (data / Stretch::kBytes + 1) * Stretch::kBlocks});
      if (data >= size_ || part.empty()) {
        return;
      }
      const size_t place = part.first % Stretch::kBlocks;
      const auto chunk = std::span(just_summed.bytes).subspan(place * kSummedBytes, part.count() * kSummedBytes);
      read(part.first * kSummedBytes, chunk);
      just_summed.blocks |= mask_of(place, part.count());
      BlockMask changed = 0;
      for (size_t index = 0; index < part.count(); ++index) {
        const uint64_t sum = block_sum(chunk.subspan(index * kSummedBytes));
        changed |= static_cast<BlockMask>(sums_.set(part.first + index, sum) != sum) << index;
      }
      for_each_run(changed, [&](size_t first, size_t count) {
        cache_->unwritten.add({part.first + first, part.first + first + count});
      });
      run.first = part.end;
    }
  });
}

void ScratchFile::read_after_summing(uint64_t offset, MutableByteView blocks) const {
  if ((mask_of(offset / kSummedBytes % Stretch::kBlocks, blocks.size() / kSummedBytes) & ~just_summed.blocks) == 0) {
    std::copy_n(&just_summed.bytes[offset % Stretch::kBytes], blocks.size(), blocks.data());
  } else {
    read(offset, blocks);
  }
}

// A chunk at a time, so that what has just been summed is still in the processor's cache.
void ScratchFile::write_back(Pages blocks) {
  std::array<uint8_t, kChunkBytes> chunk;
  const auto write_run = [&](Pages run) {
    const auto bytes = std::span(chunk).first(run.count() * kSummedBytes);
    read_after_summing(run.first * kSummedBytes, bytes);
    is_all_zeros(bytes) ? disk_.clear(run) : disk_.write(run.first * kSummedBytes, bytes);
  };
  cache_->held.for_each_in(blocks.within(this->blocks()), [&](Pages run) {
    while (!run.empty()) {
      const Pages unsummed = cache_->unsummed.first_in(run);
      const uint64_t data = unsummed.empty() ? size_ : next_data(unsummed.first * kSummedBytes);
      run.first = std::min(data < size_ ? data / kSummedBytes : run.end, cache_->unwritten.first_in(run).first);
      const Pages part = run.within({run.first, (run.first / kBlocksInAChunk + 1) * kBlocksInAChunk});
      sum_cached(part);
      cache_->unwritten.for_each_in(part, write_run);
      run.first = part.end;
    }
  });
}

// The block that may have to stay is left out, so that emptying the caches always makes room.
void ScratchFile::recount_cache() {
  const uint64_t held = std::min(cache_->held.count(), blocks().count());
  const uint64_t bytes = cache_->must_stay() || held == 0 ? 0 : (held - 1) * kSummedBytes;
  folder_.share_.change(std::exchange(cache_->counted_bytes, bytes), bytes);
  const uint64_t open = std::min(bytes, cache_->open_to_stores.count() * kSummedBytes);
  folder_.bytes_open_to_stores_ += open - std::exchange(cache_->counted_open_bytes, open);
}

void ScratchFile::note_closed() {
  if (cache_ && !cache_->takes_unseen_stores) {
    cache_->tracks_stores |= cache_->open_to_stores.count() > 0;
    cache_->open_to_stores = {};
    recount_cache();
  }
}

// No file reaches further. If two ever have the same numbers, more is closed than need be.
Pages ScratchFile::numbers_of_blocks() const {
  const uint64_t first = uint64_t{1} << 63 | disk_.number() << 32;
  return {first, first + (uint64_t{1} << 31)};
}

Pages ScratchFile::blocks_among(Pages numbered) const {
  const Pages all = numbers_of_blocks();
  const Pages own = all.within(numbered);
  return own.empty() ? Pages{} : Pages{own.first - all.first, own.end - all.first};
}

// This comes at other times after a restore, so it must keep the tail, which the disk cannot hold.
uint64_t ScratchFile::evict(uint64_t first, uint64_t count) {
  const uint64_t whole_blocks = size_ / kSummedBytes;
  Pages leaving{std::min(first, whole_blocks), std::min(first, whole_blocks)};
  while (count > 0 && leaving.end < whole_blocks) {
    const Pages run = cache_->held.first_in({leaving.end, whole_blocks});
    const uint64_t taken = std::min(count, run.count());
    leaving.end = std::min(run.first + taken, whole_blocks);
    count -= taken;
  }
  const bool is_last = leaving.end == whole_blocks;
  const Pages numbers = numbers_of_blocks();
  folder_.mappings_.close(Pages{numbers.first + leaving.first, is_last ? numbers.end : numbers.first + leaving.end});
  write_back(leaving);
  folder_.memory_files_.clear(cache_->memory, leaving.first * kSummedBytes, leaving.count() * kSummedBytes);
  for (PageSet* set : {&cache_->held, &cache_->open_to_stores, &cache_->unsummed, &cache_->unwritten}) {
    set->remove(leaving);
    set->remove(is_last ? Pages{blocks().end, kAllBlocks.end} : Pages{});
  }
  recount_cache();
  return is_last ? 0 : leaving.end;
}

void ScratchFile::remove_cache() {
  write_back(kAllBlocks);
  cache_->held = {};
  recount_cache();
  folder_.memory_files_.remove(std::exchange(cache_, nullptr)->memory);
}

uint64_t ScratchFile::bytes_open_to_stores() const {
  return cache_ && !cache_->takes_unseen_stores ? cache_->open_to_stores.count_in(blocks()) * kSummedBytes : 0;
}

void ScratchFile::save(ByteSink& image) {
  catch_up();
  disk_.end_lending();
  // To lend a file takes longer than to read a chunk.
  const bool may_lend = size_ > kChunkBytes;
  const LentFile paths = may_lend ? disk_.paths_for_lending() : LentFile{};
  const std::function<void(uint64_t, MutableByteView)> reader = [this](uint64_t at, MutableByteView bytes) {
    read_after_summing(at, bytes);
  };
  for (uint64_t at = original_ ? size_ : next_data(0); at < size_;) {
    Stretch stretch{.file = disk_.number(), .first_block = at / Stretch::kBytes * Stretch::kBlocks};
    const Pages part{stretch.first_block, stretch.first_block + Stretch::kBlocks};
    BlockMask on_disk = may_lend ? ~BlockMask{0} : 0;
    just_summed.blocks = 0;
    if (cache_) {
      sum_cached(part);
      cache_->unwritten.for_each_in(part, [&](Pages run) { on_disk &= ~mask_of(run.first - part.first, run.count()); });
    }
    sums_.copy_to(part.first, stretch.sums);
    image.write(bytes_of(SummedStretch{part.first, stretch.sums}));
    for_each_run(write_blocks(image, {stretch, reader, paths, on_disk, cache_ && cache_->must_stay()}),
                 [&](size_t first, size_t count) {
                   disk_.lend({part.first + first, part.first + first + count});
                 });
    at = next_data(part.end * kSummedBytes);
  }
  image.write(bytes_of(kNoMoreStretches));
  visit_tail([&](MutableByteView tail) { image.write(tail); });
  note_summed();
}

void ScratchFile::note_summed() {
  if (cache_) {
    cache_->unsummed = cache_->open_to_stores;
  }
}

// The arena was saved first, so its sums may be older than the image's. Every mapping comes back closed.
void ScratchFile::restore(ByteSource& image, MutableByteView room) {
  const Pages last = block_with_tail();
  sums_ = {};
  disk_.forget();
  if (cache_) {
    cache_->memory = folder_.memory_files_.create(size_);
    cache_->counted_bytes = cache_->counted_open_bytes = 0;
    cache_->held = cache_->open_to_stores = {};
    cache_->open_to_stores.add(cache_->takes_unseen_stores ? kAllBlocks : Pages{});
    cache_->unsummed = cache_->open_to_stores;
    cache_->unwritten = {};
    load(cache_->must_stay() ? kAllBlocks : Pages{});
  }
  for (Stretch stretch{.file = disk_.number()};
       image.read(mutable_bytes_of(stretch.first_block)), stretch.first_block != kNoMoreStretches;) {
    image.read(mutable_bytes_of(stretch.sums));
    restore_stretch(stretch, image, room);
  }
  if (!last.empty()) {
    load(last);
    visit_tail([&](MutableByteView tail) { image.read(tail); });
  }
}

void ScratchFile::restore_stretch(const Stretch& stretch, ByteSource& image, MutableByteView room) {
  const bool to_cache = cache_ && cache_->must_stay();
  const auto blocks_at = [&](size_t first, size_t count) {
    return Pages{stretch.first_block + first, stretch.first_block + first + count};
  };
  const auto copy = [&](size_t first, size_t count, int source, uint64_t offset) {
    return !to_cache && disk_.copy_in(blocks_at(first, count), source, offset);
  };
  for_each_run(simclock::read_blocks(image, {stretch, room, std::cref(copy)}), [&](size_t first, size_t count) {
    const ByteView bytes = room.subspan(first * kSummedBytes, count * kSummedBytes);
    if (to_cache) {
      write_to_memory(stretch.offset_of(first), bytes);
      cache_->unwritten.add(blocks_at(first, count));
    } else {
      disk_.write(stretch.offset_of(first), bytes);
    }
  });
  for (size_t index = 0; index < Stretch::kBlocks; ++index) {
    sums_.set(stretch.first_block + index, stretch.sums[index]);
  }
}

}  // namespace simclock::kernel
