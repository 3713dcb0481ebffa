#include "guest/kernel/files/storage/scratch_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "guest/kernel/files/storage/descriptor_cache.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

constexpr size_t kMostGatheredBytes = 16 << 10;
constexpr size_t kLargestGatheredWrite = 2 << 10;

// In a checkpoint, this comes before each chunk of a file. An empty one ends the file.
struct ChunkHeader {
  uint64_t offset = 0;
  uint64_t size = 0;
};

}  // namespace

ScratchFile::ScratchFile(ScratchFolder& folder, Medium medium)
    : folder_(folder), number_(folder.next_number_++), medium_(medium) {
  folder.files_.push_back(*this);
  create();
}

ScratchFile::~ScratchFile() {
  if (folder_.gathered_.file == this) {
    folder_.gathered_.file = nullptr;
  }
  descriptor_cache::forget({folder_.guest_, number_});
  ::unlink(path().c_str());
}

std::string ScratchFile::path() const { return folder_.path() + "/" + std::to_string(number_); }

bool ScratchFile::create_in_memory() const {
  const descriptor_cache::Key key{folder_.guest_, number_};
  const int created = descriptor_cache::can_pin(key) ? memfd_create("guest-file", MFD_CLOEXEC) : -1;
  if (created >= 0) {
    descriptor_cache::pin(key, created);
  }
  return created >= 0;
}

void ScratchFile::create() const {
  if (medium_ == Medium::kMemory && create_in_memory()) {
    return;
  }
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

int ScratchFile::descriptor() const {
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

int ScratchFile::descriptor_for_mapping() {
  catch_up();
  mapped_ = true;
  return descriptor();
}

void ScratchFile::read(uint64_t offset, MutableByteView bytes) const {
  catch_up();
  if (!read_exactly(descriptor(), offset, bytes)) {
    host_failed("read", path());
  }
}

void ScratchFile::write(uint64_t offset, ByteView bytes) {
  size_ = std::max(size_, offset + bytes.size());
  if (mapped_ || bytes.size() > kLargestGatheredWrite) {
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

void ScratchFile::write_through(uint64_t offset, ByteView bytes) const {
  if (!write_exactly(descriptor(), offset, bytes)) {
    host_failed("write", path());
  }
}

void ScratchFile::catch_up() const {
  if (ScratchFolder::Gathered& run = folder_.gathered_; run.file == this) {
    run.file = nullptr;
    write_through(run.offset, run.bytes);
  }
}

void ScratchFile::resize(uint64_t size) {
  catch_up();
  if (ftruncate(descriptor(), static_cast<off_t>(size)) != 0) {
    host_failed("resize", path());
  }
  size_ = size;
}

void ScratchFile::fill_with_zeros(uint64_t offset, uint64_t length) {
  catch_up();
  if (fallocate(descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length) == 0) {
    return;
  }
  // Not every file system makes holes.
  static constexpr std::array<uint8_t, 4096> kZeros{};
  for (uint64_t done = 0; done < length; done += kZeros.size()) {
    write(offset + done, ByteView(kZeros).first(std::min(kZeros.size(), length - done)));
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
    if (bytes.front() != 0 || !std::equal(bytes.begin() + 1, bytes.end(), bytes.begin())) {
      visit(at, bytes);
    }
  }
}

uint64_t ScratchFile::next_data(uint64_t offset) const {
  const off_t found = lseek(descriptor(), static_cast<off_t>(offset), SEEK_DATA);
  if (found < 0 && errno != ENXIO) {
    host_failed("find the data in", path());
  }
  return found < 0 ? size_ : found;
}

// This worker may have held the guest before.
ScratchFolder::ScratchFolder(GuestId guest) : guest_(guest) { close_descriptors(); }

std::string ScratchFolder::path() const {
  return guest::world().folders().scratch.native() + "/guest" + std::to_string(guest_);
}

void ScratchFolder::close_descriptors() const { descriptor_cache::forget_all_of(guest_); }

void ScratchFolder::save(ByteSink& image) const {
  for (const ScratchFile& file : files_) {
    file.for_each_chunk(0, file.size(), [&](uint64_t offset, ByteView bytes) {
      image.write(bytes_of(ChunkHeader{offset, bytes.size()}));
      image.write(bytes);
    });
    image.write(bytes_of(ChunkHeader{}));
  }
}

void ScratchFolder::restore(ByteSource& image) {
  close_descriptors();
  std::array<uint8_t, kChunkBytes> chunk;
  for (ScratchFile& file : files_) {
    file.create();
    file.resize(file.size());
    for (ChunkHeader header; image.read(mutable_bytes_of(header)), header.size != 0;) {
      ensure(header.size <= chunk.size(), "a checkpoint holds a chunk of a file that is too long");
      const auto bytes = std::span(chunk).first(header.size);
      image.read(bytes);
      file.write_through(header.offset, bytes);
    }
  }
}

}  // namespace simclock::kernel
