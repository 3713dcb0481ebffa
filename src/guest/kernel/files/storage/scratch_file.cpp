#include "guest/kernel/files/storage/scratch_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/content_id.h"
#include "base/error.h"
#include "base/hash.h"
#include "guest/kernel/files/storage/descriptor_cache.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/storage/host_room.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

constexpr size_t kMostGatheredBytes = 16 << 10;
constexpr size_t kLargestGatheredWrite = 2 << 10;
// Of the files that are kept in memory with no mapping. The latest is kept for a while whatever its size.
constexpr size_t kMostLatelyMapped = 8;
constexpr uint64_t kMostLatelyMappedBytes = 256 << 20;
constexpr uint64_t kLargeBytes = 4 << 20;
// A checkpoint reads a stretch only if it has changed.
constexpr uint64_t kStretchBytes = 1 << 20;
constexpr SummedBlock kZeros{};

// In a checkpoint, this comes before each chunk of a file. An empty one ends the file.
struct ChunkHeader {
  uint64_t offset = 0;
  uint64_t size = 0;
};

}  // namespace

ScratchFile::ScratchFile(ScratchFolder& folder) : folder_(folder), number_(folder.next_number_++) {
  folder.files_.push_back(*this);
}

ScratchFile::~ScratchFile() {
  if (folder_.gathered_.file == this) {
    folder_.gathered_.file = nullptr;
  }
  if (is_in_memory()) {
    std::erase(folder_.lately_mapped_, this);
    folder_.memory_files_.remove(memory_);
  }
  remove_from_disk();
}

std::string ScratchFile::path() const { return folder_.path() + "/" + std::to_string(number_); }

int ScratchFile::descriptor() const {
  if (is_in_memory()) {
    return folder_.memory_files_.descriptor(memory_);
  }
  const descriptor_cache::Key key{folder_.guest_, number_};
  int descriptor = descriptor_cache::find(key);
  if (descriptor < 0) {
    descriptor = open(path().c_str(), O_RDWR | O_CLOEXEC);
    if (descriptor < 0) {
      host_failed("reopen", path());
    }
    descriptor_cache::insert(key, descriptor);
  }
  return descriptor;
}

void ScratchFile::read(uint64_t offset, MutableByteView bytes) const {
  catch_up();
  if (is_in_memory()) {
    read_unchecked(offset, bytes);
  } else if (!read_checked(offset, bytes)) {
    end_worker("this host's disk has changed " + path() + ", which holds a guest's file");
  }
}

void ScratchFile::read_unchecked(uint64_t offset, MutableByteView bytes) const {
  if (!is_on_disk_ && !is_in_memory()) {
    std::ranges::fill(bytes, 0);
  } else if (!read_padded(descriptor(), offset, bytes)) {
    host_failed("read", path());
  }
}

void ScratchFile::write(uint64_t offset, ByteView bytes) {
  size_ = std::max(size_, offset + bytes.size());
  if (is_in_memory() && mappings_ == 0 && outgrows_memory(bytes.size())) {
    std::erase(folder_.lately_mapped_, this);
    move_to_disk();
  }
  if (is_in_memory() || bytes.size() > kLargestGatheredWrite) {
    catch_up();
    write_through(offset, bytes);
    return;
  }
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
  if (is_in_memory()) {
    write_to_memory(memory_, offset, bytes);
    note_change(offset, offset + bytes.size());
  } else {
    update_sums(offset, bytes);
    write_to_disk(offset, bytes);
  }
}

void ScratchFile::write_to_memory(MemoryFiles::Handle memory, uint64_t offset, ByteView bytes) const {
  if (!write_exactly(folder_.memory_files_.descriptor(memory), offset, bytes)) {
    host_failed("find memory for", path());
  }
}

void ScratchFile::write_to_disk(uint64_t offset, ByteView bytes) {
  if (!std::exchange(is_on_disk_, true)) {
    const auto try_to_create = [&] { return open(path().c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600); };
    int created = try_to_create();
    if (created < 0 && errno == ENOENT) {
      mkdir(guest::world().folders().scratch.c_str(), 0700);
      mkdir(folder_.path().c_str(), 0700);
      created = try_to_create();
    }
    if (created < 0) {
      host_failed("create", path());
    }
    descriptor_cache::insert({folder_.guest_, number_}, created);
  }
  take_host_room(std::max(bytes.size(), kSummedBytes));
  if (!write_exactly(descriptor(), offset, bytes)) {
    host_failed("write", path());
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

void ScratchFile::note_change(uint64_t start, uint64_t end) {
  ++changes_;
  for (uint64_t stretch = start / kStretchBytes; stretch * kStretchBytes < end; ++stretch) {
    last_changes_.set(stretch, changes_);
  }
}

void ScratchFile::resize(uint64_t size) {
  catch_up();
  if (size < size_ && is_in_memory()) {
    last_change_of_all_ = ++changes_;
  }
  if (size < size_ && !is_in_memory()) {
    update_sum_within_block(size, ByteView(kZeros).first(-size % kSummedBytes));
    sums_.clear((size + kSummedBytes - 1) / kSummedBytes, size_ / kSummedBytes + 1);
  }
  if ((is_in_memory() || (is_on_disk_ && size < size_)) && ftruncate(descriptor(), static_cast<off_t>(size)) != 0) {
    host_failed("resize", path());
  }
  size_ = size;
}

void ScratchFile::fill_with_zeros(uint64_t offset, uint64_t length) {
  catch_up();
  if (!is_on_disk_ && !is_in_memory()) {
    return;
  }
  if (!is_in_memory()) {
    const uint64_t head = std::min(length, -offset % kSummedBytes);
    const uint64_t tail = (length - head) % kSummedBytes;
    update_sum_within_block(offset, ByteView(kZeros).first(head));
    update_sum_within_block(offset + length - tail, ByteView(kZeros).first(tail));
    sums_.clear((offset + head) / kSummedBytes, (offset + length - tail) / kSummedBytes);
  } else {
    last_change_of_all_ = ++changes_;
  }
  if (fallocate(descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length) == 0) {
    return;
  }
  // Not every file system makes holes.
  for (uint64_t done = 0; done < length; done += kZeros.size()) {
    if (!write_exactly(descriptor(), offset + done, ByteView(kZeros).first(std::min(kZeros.size(), length - done)))) {
      host_failed("write", path());
    }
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
  if (!is_in_memory()) {
    const std::optional<uint64_t> block = sums_.next_used(offset / kSummedBytes);
    return block ? std::max(offset, *block * kSummedBytes) : size_;
  }
  const off_t found = lseek(descriptor(), static_cast<off_t>(offset), SEEK_DATA);
  if (found < 0 && errno != ENXIO) {
    host_failed("find the data in", path());
  }
  return found < 0 ? size_ : found;
}

uint64_t ScratchFile::name_of(uint64_t start, uint64_t end) const {
  if (is_in_memory()) {
    return hash64(
        bytes_of(std::array{number_, start, end, last_change_of_all_, last_changes_.at(start / kStretchBytes)}));
  }
  std::array<uint64_t, kStretchBytes / kSummedBytes> sums{};
  for (uint64_t at = start; at < end; at += kSummedBytes) {
    sums[(at - start) / kSummedBytes] = sums_.at(at / kSummedBytes);
  }
  return hash64(bytes_of(sums), mix64(start) + end);
}

void ScratchFile::save(ByteSink& image) const {
  catch_up();
  for (uint64_t at = next_data(0); at < size_; at = next_data(at)) {
    const uint64_t start = at / kStretchBytes * kStretchBytes;
    at = std::min(start + kStretchBytes, size_);
    const auto write_stretch = [&] {
      for_each_chunk(start, at, [&](uint64_t offset, ByteView bytes) {
        image.write(bytes_of(ChunkHeader{offset, bytes.size()}));
        image.write(bytes);
      });
    };
    if (takes_stores_) {
      write_stretch();
    } else {
      image.write_named(name_of(start, at), write_stretch);
    }
  }
  if (is_in_memory() && size_ % kSummedBytes != 0) {
    visit_tail([&](MutableByteView tail) {
      if (!is_all_zeros(tail)) {
        image.write(bytes_of(ChunkHeader{size_, tail.size()}));
        image.write(tail);
      }
    });
  }
  image.write(bytes_of(ChunkHeader{}));
}

void ScratchFile::visit_tail(const std::function<void(MutableByteView)>& visit) const {
  const uint64_t within = size_ % kSummedBytes;
  void* page =
      mmap(nullptr, kSummedBytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor(), static_cast<off_t>(size_ - within));
  if (page == MAP_FAILED) {
    host_failed("map the end of", path());
  }
  visit(MutableByteView(static_cast<uint8_t*>(page), kSummedBytes).subspan(within));
  munmap(page, kSummedBytes);
}

void ScratchFile::clear_tail() const {
  if (is_in_memory() && size_ % kSummedBytes != 0) {
    visit_tail([](MutableByteView tail) { std::ranges::fill(tail, 0); });
  }
}

void ScratchFile::add_mapping() {
  if (!is_in_memory()) {
    move_to_memory();
  }
  std::erase(folder_.lately_mapped_, this);
  ++mappings_;
}

void ScratchFile::drop_mapping() {
  if (--mappings_ == 0) {
    folder_.note_unmapped(*this);
  }
}

bool ScratchFile::outgrows_memory(uint64_t more_bytes) {
  const uint64_t before = std::exchange(bytes_written_, bytes_written_ + more_bytes);
  if (before / kLargeBytes == bytes_written_ / kLargeBytes) {
    return false;
  }
  struct stat status {};
  if (fstat(descriptor(), &status) != 0) {
    host_failed("measure", path());
  }
  return 2 * bytes_written_ >= static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE;
}

void ScratchFile::move_to_memory() {
  const MemoryFiles::Handle memory = folder_.memory_files_.create(size_);
  for_each_chunk(0, size_, [&](uint64_t offset, ByteView bytes) { write_to_memory(memory, offset, bytes); });
  remove_from_disk();
  memory_ = memory;
  last_change_of_all_ = ++changes_;
}

void ScratchFile::move_to_disk() {
  const MemoryFiles::Handle memory = memory_;
  for_each_chunk(0, size_, [&](uint64_t offset, ByteView bytes) {
    memory_ = {};  // It is read as a file in memory, and written as one on disk.
    write_through(offset, bytes);
    memory_ = memory;
  });
  folder_.memory_files_.remove(std::exchange(memory_, {}));
  last_changes_ = {};
  takes_stores_ = false;
}

void ScratchFile::remove_from_disk() {
  sums_ = {};
  if (std::exchange(is_on_disk_, false)) {
    descriptor_cache::forget({folder_.guest_, number_});
    ::unlink(path().c_str());
  }
}

// This worker may have held the guest before.
ScratchFolder::ScratchFolder(GuestId guest) : guest_(guest), memory_files_(guest) {
  descriptor_cache::forget_all_of(guest_);
}

std::string ScratchFolder::path() const { return guest::world().scratch_folder_of(guest_); }

void ScratchFolder::note_unmapped(ScratchFile& file) {
  lately_mapped_.push_back(&file);
  file.idle_rounds_ = 0;
  file.bytes_written_ = 0;
  if (file.size() >= kLargeBytes) {
    on_large_unmapped();
  }
  uint64_t bytes = 0;
  for (const ScratchFile* each : lately_mapped_) {
    bytes += each->size();
  }
  while (lately_mapped_.size() > (bytes > kMostLatelyMappedBytes ? 1 : kMostLatelyMapped)) {
    bytes -= lately_mapped_.front()->size();
    lately_mapped_.front()->move_to_disk();
    lately_mapped_.erase(lately_mapped_.begin());
  }
}

bool ScratchFolder::put_back_idle_files() {
  const auto is_large = [](const ScratchFile* file) { return file->size() >= kLargeBytes; };
  std::erase_if(lately_mapped_, [&](ScratchFile* file) {
    if (!is_large(file) || file->idle_rounds_++ < file->patience_) {
      return false;
    }
    file->patience_ *= 2;
    file->move_to_disk();
    return true;
  });
  return std::ranges::any_of(lately_mapped_, is_large);
}

void ScratchFolder::close_descriptors() const {
  descriptor_cache::forget_all_of(guest_);
  for (const ScratchFile& file : files_) {
    if (file.is_in_memory()) {
      memory_files_.remove(file.memory_);
    }
  }
  memory_files_.dismiss_keepers();
}

void ScratchFolder::save(ByteSink& image) const {
  for (const ScratchFile& file : files_) {
    file.save(image);
  }
}

// The arena was saved first, so the files hold what it had gathered, and its sums do not.
void ScratchFolder::restore(ByteSource& image) {
  descriptor_cache::forget_all_of(guest_);
  gathered_.file = nullptr;
  memory_files_.forget_keepers();
  std::array<uint8_t, kChunkBytes> chunk;
  for (ScratchFile& file : files_) {
    file.sums_ = {};
    file.is_on_disk_ = false;
    file.memory_ = file.is_in_memory() ? memory_files_.create(file.size()) : MemoryFiles::Handle{};
    for (ChunkHeader header; image.read(mutable_bytes_of(header)), header.size != 0;) {
      ensure(header.size <= chunk.size(), "a checkpoint holds a chunk of a file that is too long");
      const auto bytes = std::span(chunk).first(header.size);
      image.read(bytes);
      if (header.offset < file.size()) {
        file.write_through(header.offset, bytes);
      } else {
        file.visit_tail([&](MutableByteView tail) {
          ensure(tail.size() == bytes.size(), "a checkpoint holds bytes past the end of a file");
          copy_bytes(bytes, tail.data());
        });
      }
    }
  }
}

}  // namespace simclock::kernel
