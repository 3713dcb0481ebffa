#include "engine/images/spooled_pack.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "base/disk_reserve.h"
#include "base/error.h"

namespace simclock::engine {
namespace {

constexpr size_t kBlocksInOneRead = 64;

// Calls `visit(first, count)` for each run of up to `most` neighbours, until that returns false.
template <class Visit>
bool for_each_run(const BorrowedBlocks& blocks, size_t most, Visit visit) {
  const std::vector<uint64_t>& offsets = blocks.offsets;
  for (size_t first = 0, end = 1; first < offsets.size(); first = end++) {
    while (end < offsets.size() && end - first < most && offsets[end] == offsets[end - 1] + kSummedBytes) {
      ++end;
    }
    if (!visit(first, end - first)) {
      return false;
    }
  }
  return true;
}

// The guest may have removed it.
FileDescriptor open_if_there(const std::string& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno != ENOENT) {
    throw_errno("cannot open " + path);
  }
  return file;
}

void read_padded(const FileDescriptor& file, uint64_t offset, MutableByteView bytes) {
  if (file) {
    file.seek(offset);
    bytes = bytes.subspan(file.read_fully(bytes));
  }
  std::ranges::fill(bytes, 0);
}

// Gives the pack whatever the live files have now. Returns false if the file system cannot share blocks.
bool share_blocks(const std::vector<BorrowedBlocks>& borrowed, const FileDescriptor& pack) {
  uint64_t reached = 0;
  return std::ranges::all_of(borrowed, [&](const BorrowedBlocks& blocks) {
    const FileDescriptor live = open_if_there(blocks.file.live);
    return for_each_run(blocks, SIZE_MAX, [&](size_t first, size_t count) {
      const uint64_t start = std::exchange(reached, reached + count * kSummedBytes);
      // A block in which the file ends cannot be shared.
      const uint64_t end = std::max<off_t>(lseek(live.get(), 0, SEEK_END), 0) / kSummedBytes * kSummedBytes;
      const uint64_t length = std::min(count * kSummedBytes, end - std::min(end, blocks.offsets[first]));
      const file_clone_range request{live.get(), blocks.offsets[first], length, start};
      if (length > 0 && ioctl(pack.get(), FICLONERANGE, &request) != 0) {
        return false;
      }
      // Otherwise each run would wait for the disk by itself.
      if (length > 0 && first == 0) {
        sync_file_range(live.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
      }
      return true;
    });
  });
}

// Returns whether it was another already.
bool mend(MutableByteView block, const BorrowedBlocks& blocks, size_t index) {
  if (block_sum(block) == blocks.sums[index]) {
    return false;
  }
  // In this order, since it is in the second before it leaves the first.
  for (const std::string* path : {&blocks.file.live, &blocks.file.replaced}) {
    read_padded(open_if_there(*path), blocks.offsets[index], block);
    if (block_sum(block) == blocks.sums[index]) {
      return true;
    }
  }
  throw std::runtime_error(damage_to_live_file(blocks.file.live));
}

std::optional<WrittenPack> write_borrowed(const std::filesystem::path& path, CheckpointRoom& disk,
                                          const std::vector<BorrowedBlocks>& borrowed, const std::stop_token& stop) {
  const auto file = FileDescriptor::open(path, O_RDWR | O_CREAT | O_TRUNC);
  const bool is_shared = share_blocks(borrowed, file);
  PackWriter pack(path, disk, is_shared ? PackWriter::Chunks::kAreThere : PackWriter::Chunks::kToWrite);
  Bytes room(kBlocksInOneRead * kSummedBytes);
  uint64_t reached = 0;
  for (const BorrowedBlocks& blocks : borrowed) {
    const FileDescriptor live = open_if_there(blocks.file.live);
    const auto add_run = [&](size_t first, size_t count) {
      const auto bytes = std::span(room).first(count * kSummedBytes);
      is_shared ? read_padded(file, reached, bytes) : read_padded(live, blocks.offsets[first], bytes);
      for (size_t index = 0; index < count; ++index, reached += kSummedBytes) {
        const MutableByteView block = bytes.subspan(index * kSummedBytes, kSummedBytes);
        if (mend(block, blocks, first + index) && is_shared) {
          disk.demand(path, block.size());
          file.seek(reached);
          file.write_all(block);
        }
        pack.add(block);
      }
      return !stop.stop_requested();
    };
    if (!for_each_run(blocks, kBlocksInOneRead, add_run)) {
      return std::nullopt;
    }
  }
  return pack.finish();
}

}  // namespace

std::optional<uint32_t> SpoolSlots::next_free(uint32_t slot, uint64_t within) const {
  while (++slot < within / kBytesEach) {
    if (std::atomic_ref(memory_[slot]).load() == 0) {
      return slot;
    }
  }
  return std::nullopt;
}

std::optional<WrittenPack> SpooledPack::write(const std::filesystem::path& folder, CheckpointRoom& disk,
                                              SpoolSlots spool, const std::stop_token& stop) const {
  if (!borrowed.empty()) {
    return write_borrowed(folder / name, disk, borrowed, stop);
  }
  PackWriter pack(folder / name, disk);
  ByteView rest;
  for (auto slot = slots.begin(); const uint16_t length : lengths) {
    if (stop.stop_requested()) {
      return std::nullopt;
    }
    rest = rest.size() < length ? spool[*slot++] : rest;
    pack.add(rest.first(length));
    rest = rest.subspan(SpoolSlots::room_taken_by(length));
  }
  return pack.finish();
}

}  // namespace simclock::engine
