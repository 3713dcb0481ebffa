#include "guest/kernel/files/storage/disk_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <utility>

#include "base/file_descriptor.h"
#include "guest/kernel/files/storage/descriptor_cache.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/storage/host_room.h"
#include "guest/world.h"

namespace simclock::kernel {

static_assert(Pages::kBytesEach == kSummedBytes);

DiskFile::~DiskFile() {
  if (exists_) {
    before_replacing(kAllBlocks);
    descriptor_cache::forget({guest_, number_});
    unlink(path().c_str());
  }
}

std::string DiskFile::path() const { return guest::world().scratch_folder_of(guest_) + "/" + std::to_string(number_); }

int DiskFile::descriptor() const {
  int descriptor = descriptor_cache::find({guest_, number_});
  if (descriptor < 0) {
    descriptor = open(path().c_str(), O_RDWR | O_CLOEXEC);
    if (descriptor < 0) {
      host_failed("reopen", path());
    }
    descriptor_cache::insert({guest_, number_}, descriptor);
  }
  return descriptor;
}

void DiskFile::create() {
  if (std::exchange(exists_, true)) {
    return;
  }
  const auto try_to_create = [&] { return open(path().c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600); };
  int created = try_to_create();
  if (created < 0 && errno == ENOENT) {
    mkdir(guest::world().folders().scratch.c_str(), 0700);
    mkdir(guest::world().scratch_folder_of(guest_).c_str(), 0700);
    created = try_to_create();
  }
  if (created < 0) {
    host_failed("create", path());
  }
  descriptor_cache::insert({guest_, number_}, created);
}

void DiskFile::read(uint64_t offset, MutableByteView bytes) const {
  if (!exists_) {
    std::ranges::fill(bytes, 0);
  } else if (!read_padded(descriptor(), offset, bytes)) {
    host_failed("read", path());
  }
}

void DiskFile::write(uint64_t offset, ByteView bytes) {
  create();
  before_replacing(Pages::touched_by(offset, bytes.size()));
  take_host_room(std::max(bytes.size(), kSummedBytes));
  if (!write_exactly(descriptor(), offset, bytes)) {
    host_failed("write", path());
  }
}

bool DiskFile::copy_in(Pages blocks, int source, uint64_t source_offset) {
  create();
  before_replacing(blocks);
  const size_t length = blocks.count() * kSummedBytes;
  take_host_room(length);
  auto from = static_cast<off_t>(source_offset);
  auto to = static_cast<off_t>(blocks.first * kSummedBytes);
  return copy_file_range(source, &from, descriptor(), &to, length, 0) == static_cast<ssize_t>(length);
}

void DiskFile::clear(Pages blocks) {
  if (!exists_ || blocks.empty()) {
    return;
  }
  before_replacing(blocks);
  if (fallocate(descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                static_cast<off_t>(blocks.first * kSummedBytes),
                static_cast<off_t>(blocks.count() * kSummedBytes)) == 0) {
    return;
  }
  // Not every file system makes holes.
  static constexpr std::array<uint8_t, kSummedBytes> kZeros{};
  for (uint64_t block = blocks.first; block < blocks.end; ++block) {
    write(block * kSummedBytes, kZeros);
  }
}

void DiskFile::cut(uint64_t size) {
  before_replacing({size / kSummedBytes, kAllBlocks.end});
  if (exists_ && ftruncate(descriptor(), static_cast<off_t>(size)) != 0) {
    host_failed("resize", path());
  }
}

LentFile DiskFile::paths_for_lending() const {
  return {path(), guest::world().folders().scratch / fmt::format("replaced-{}-{}", guest_, number_)};
}

void DiskFile::lend(Pages blocks) {
  if (lent_.count() == 0) {
    const std::string replaced = paths_for_lending().replaced;
    if (!FileDescriptor(open(replaced.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600))) {
      host_failed("create", replaced);
    }
  }
  lent_.add(blocks);
}

void DiskFile::end_lending() { lent_ = {}; }

void DiskFile::forget() {
  exists_ = false;
  end_lending();
}

void DiskFile::before_replacing(Pages blocks) {
  if (lent_.count() == 0 || lent_.first_in(blocks).empty()) [[likely]] {
    return;
  }
  const std::string path = paths_for_lending().replaced;
  const FileDescriptor replaced(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!replaced) {
    return errno == ENOENT ? end_lending() : host_failed("reopen", path);
  }
  std::array<uint8_t, kChunkBytes> chunk;
  lent_.for_each_in(blocks, [&](Pages run) {
    for (uint64_t at = run.first * kSummedBytes; at < run.end * kSummedBytes; at += chunk.size()) {
      const auto bytes = std::span(chunk).first(std::min(chunk.size(), run.end * kSummedBytes - at));
      read(at, bytes);
      take_host_room(bytes.size());
      if (!write_exactly(replaced.get(), at, bytes)) {
        host_failed("write", path);
      }
    }
  });
  lent_.remove(blocks);
}

}  // namespace simclock::kernel
