#include "guest/kernel/files/storage/scratch_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/content_id.h"
#include "base/doubt.h"
#include "base/error.h"
#include "base/file_blocks.h"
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
constexpr uint64_t kBytesBetweenAsking = 4 << 20;
constexpr blocks::Block kZeros{};
constexpr std::string_view kCache = "the cache of a mapped file";

}  // namespace

ScratchFile::ScratchFile(ScratchFolder& folder)
    : folder_(folder), number_(folder.next_number_++), list_(folder.guest_) {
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
    cache_->held = cache_->unstored = {};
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
        host_failed("read", kCache);
      }
    } else if (original_) {
      original_->read(at, part);
    } else {
      list_.read(at, part);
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
      cache_->unstored.add(Pages::touched_by(at, part.size()));
    } else {
      list_.write(at, part);
    }
  });
}

void ScratchFile::write_to_memory(uint64_t offset, ByteView bytes) const {
  if (!write_exactly(descriptor_for_mapping(), offset, bytes.first(std::min(bytes.size(), size_ - offset)))) {
    host_failed("find memory for", kCache);
  }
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
    cache_->unstored.add(edge);
  } else if (size < size_) {
    list_.write(size, ByteView(kZeros).first(-size % kSummedBytes));
  }
  if (size < size_) {
    list_.clear({(size + kSummedBytes - 1) / kSummedBytes, kAllBlocks.end});
  }
  size_ = size;
  if (cache_) {
    if (ftruncate(descriptor_for_mapping(), static_cast<off_t>(size)) != 0) {
      host_failed("resize", kCache);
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
  list_.clear(whole);
  if (cache_) {
    folder_.memory_files_.clear(cache_->memory, whole.first * kSummedBytes, whole.count() * kSummedBytes);
  }
}

void ScratchFile::copy_from(const ScratchFile& source, uint64_t source_offset, uint64_t offset, uint64_t length) {
  const auto copy = [&](uint64_t start, uint64_t end) {
    // A long stretch may be mostly holes: a preallocated log, or a database's terabyte of address space.
    fill_with_zeros(offset + start, end - start);
    source.for_each_chunk(source_offset + start, source_offset + end,
                          [&](uint64_t at, ByteView bytes) { write(offset + (at - source_offset), bytes); });
  };
  const Pages whole = Pages::covered_by(source_offset, length);
  if (whole.empty() || (offset - source_offset) % kSummedBytes != 0 || cache_ || source.cache_) {
    return copy(0, length);
  }
  const uint64_t head = whole.first * kSummedBytes - source_offset;
  copy(0, head);
  catch_up();
  list_.share(source.list_, whole, (offset + head) / kSummedBytes);
  copy(head + whole.count() * kSummedBytes, length);
}

void ScratchFile::for_each_block_run(const BlockList::RunVisitor& visit) {
  catch_up();
  if (cache_) {
    write_back(kAllBlocks);
  }
  list_.for_each_run(kAllBlocks, visit);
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
    return std::min(original_->next_data(offset), size_);
  }
  const std::optional<uint64_t> block = list_.next_used(offset / kSummedBytes);
  const uint64_t stored = block ? std::max(offset, *block * kSummedBytes) : size_;
  if (!cache_ || stored <= offset || cache_->unstored.first_in(Pages::touched_by(offset, stored - offset)).empty()) {
    return stored;
  }
  const off_t found = lseek(descriptor_for_mapping(), static_cast<off_t>(offset), SEEK_DATA);
  if (found < 0 && errno != ENXIO) {
    host_failed("find the data in", kCache);
  }
  return found < 0 ? stored : std::min<uint64_t>(stored, found);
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
    host_failed("map the end of", kCache);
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
  for (PageSet* set : {&cache_->held, &cache_->unstored}) {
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
  cache_->unstored.add(blocks);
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
  std::array<uint8_t, kChunkBytes> chunk;
  const auto load_run = [&](uint64_t first, std::span<const BlockId> run) {
    for (size_t done = 0; done < run.size(); done += kBlocksInAChunk) {
      const auto part = run.subspan(done, std::min(kBlocksInAChunk, run.size() - done));
      read_stored_blocks(part, chunk);
      write_to_memory((first + done) * kSummedBytes, ByteView(chunk).first(part.size() * kSummedBytes));
    }
  };
  for (Pages rest = blocks.within(this->blocks()); !rest.empty();) {
    const Pages cached = cache_->held.first_in(rest);
    const Pages missing = rest.within({0, cached.first});
    if (original_) {
      for_each_chunk(missing.first * kSummedBytes, std::min(size_, missing.end * kSummedBytes),
                     std::bind_front(&ScratchFile::write_to_memory, this));
    } else {
      list_.for_each_run(missing, std::cref(load_run));
    }
    rest.first = cached.end;
  }
  cache_->held.add(blocks);
  recount_cache();
}

// A block that has become a hole is still in the list, so it is not skipped.
bool ScratchFile::write_back(Pages blocks, const std::function<bool(uint64_t)>& may_go_on) {
  std::array<uint8_t, kChunkBytes> chunk;
  uint64_t allowed = 0;
  bool goes_on = true;
  cache_->unstored.for_each_in(blocks.within(this->blocks()), [&](Pages run) {
    while (goes_on && !run.empty()) {
      const uint64_t data = next_data(run.first * kSummedBytes);
      const Pages part = run.within({data / kSummedBytes, (data / kChunkBytes + 1) * kBlocksInAChunk});
      if (data >= size_ || part.empty()) {
        return;
      }
      const auto bytes = std::span(chunk).first(part.count() * kSummedBytes);
      if (allowed < bytes.size()) {
        allowed = std::min(kBytesBetweenAsking, this->blocks().count() * kSummedBytes);
        goes_on = !may_go_on || may_go_on(allowed);
      }
      if (goes_on) {
        read(part.first * kSummedBytes, bytes);
        list_.write(part.first * kSummedBytes, bytes);
      }
      allowed -= bytes.size();
      run.first = part.end;
    }
  });
  return goes_on;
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
  const uint64_t first = uint64_t{1} << 63 | number_ << 32;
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
  for (PageSet* set : {&cache_->held, &cache_->open_to_stores, &cache_->unstored}) {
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

bool ScratchFile::save(ByteSink& image) {
  catch_up();
  if (cache_ && !write_back(kAllBlocks, std::bind_front(&BlockSink::has_room_for, &block_sink_of(image)))) {
    // The cache has them, and the disk needs their room.
    cache_->unstored.for_each_in(kAllBlocks, [this](Pages run) { list_.clear(run); });
    return false;
  }
  if (cache_ && !original_ && doubts_unchanged_pages()) {
    check_unchanged();
  }
  list_.save(image, cache_ && cache_->must_stay());
  visit_tail([&](MutableByteView tail) { image.write(tail); });
  note_stored();
  return true;
}

void ScratchFile::note_stored() {
  if (cache_) {
    cache_->unstored = cache_->open_to_stores;
  }
}

void ScratchFile::check_unchanged() const {
  list_.for_each_run(kAllBlocks, [this](uint64_t first, std::span<const BlockId> run) {
    for (blocks::Block bytes; const BlockId block : run) {
      read(first++ * kSummedBytes, bytes);
      ensure(blocks::host_store().is(block, bytes.data()), "a checkpoint would have missed a change to a guest's file");
    }
  });
}

// The arena was saved first, so its list may be older than the image's. Every mapping comes back closed.
void ScratchFile::restore(ByteSource& image) {
  const Pages last = block_with_tail();
  list_.restore(image);
  if (cache_) {
    cache_->memory = folder_.memory_files_.create(size_);
    cache_->counted_bytes = cache_->counted_open_bytes = 0;
    cache_->held = cache_->open_to_stores = {};
    cache_->open_to_stores.add(cache_->takes_unseen_stores ? kAllBlocks : Pages{});
    cache_->unstored = cache_->open_to_stores;
    load(cache_->must_stay() ? kAllBlocks : Pages{});
  }
  if (!last.empty()) {
    load(last);
    visit_tail([&](MutableByteView tail) { image.read(tail); });
  }
}

}  // namespace simclock::kernel
