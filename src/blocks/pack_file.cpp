#include "blocks/pack_file.h"

#include <fcntl.h>
#include <lz4.h>

#include <stdexcept>

namespace simclock::blocks {
namespace {

constexpr size_t kBytesInOneWrite = 256 << 10;
// A shorter row of blocks is copied sooner than it is written by a call of its own.
constexpr size_t kLeastBytesWrittenInPlace = 64 << 10;
// A block that shrinks by less than an eighth is not worth unpacking at each read.
constexpr int kMostShrunkBytes = kBlockBytes - kBlockBytes / 8;
// Amid blocks that do not shrink, one in so many is tried.
constexpr uint32_t kMostLeftUntried = 32;

struct PackTrailer {
  uint64_t slots = 0;
  uint64_t checksum = 0;
  std::array<char, 8> format{'b', 'l', 'o', 'c', 'k', 's', ' ', '1'};
};

// Returns 0 if it is not worth it.
size_t compress_block(ByteView block, Block& room) {
  return LZ4_compress_default(as_text(block).data(), reinterpret_cast<char*>(room.data()), kBlockBytes,
                              kMostShrunkBytes);
}

ByteView bytes_in(const std::vector<Listed>& table) {
  return {reinterpret_cast<const uint8_t*>(table.data()), table.size() * sizeof(Listed)};
}

}  // namespace

bool unpack(ByteView stored, MutableByteView block) {
  if (stored.size() == kBlockBytes) {
    copy_bytes(stored, block.data());
    return true;
  }
  return LZ4_decompress_safe(as_text(stored).data(), reinterpret_cast<char*>(block.data()),
                             static_cast<int>(stored.size()), kBlockBytes) == kBlockBytes;
}

PackFileWriter::PackFileWriter(std::filesystem::path path)
    : path_(std::move(path)), file_(FileDescriptor::open(path_, O_WRONLY | O_CREAT | O_EXCL, 0600)) {}

size_t PackFileWriter::shrink(ByteView block, Block& room) {
  if (left_untried_ > 0) {
    --left_untried_;
    return 0;
  }
  const size_t size = compress_block(block, room);
  failures_ = size > 0 ? 0 : failures_ + 1;
  left_untried_ = std::min(failures_ / 4, kMostLeftUntried);
  return size;
}

Listed PackFileWriter::add(ByteView block, bool compresses) {
  const uint64_t sum = block_sum(block);
  Block room;
  if (const size_t size = compresses ? shrink(block, room) : 0; size > 0) {
    return add_stored(ByteView(room).first(size), sum);
  }
  if (!in_place_.empty() && in_place_.data() + in_place_.size() == block.data()) {
    in_place_ = {in_place_.data(), in_place_.size() + block.size()};
  } else {
    gather();
    in_place_ = block;
  }
  return list(block.size(), sum);
}

Listed PackFileWriter::add_stored(ByteView stored, uint64_t sum) {
  gather();
  append(gathered_, stored);
  return list(stored.size(), sum);
}

Listed PackFileWriter::list(size_t stored_bytes, uint64_t sum) {
  if (gathered_.size() >= kBytesInOneWrite || in_place_.size() >= kBytesInOneWrite) {
    flush();
  }
  return table_.emplace_back(
      Listed{static_cast<uint32_t>((table_.empty() ? 0 : table_.back().end) + stored_bytes), sum});
}

void PackFileWriter::gather() {
  in_place_.size() < kLeastBytesWrittenInPlace ? append(gathered_, std::exchange(in_place_, {})) : flush();
}

void PackFileWriter::flush() {
  for (const ByteView bytes : {ByteView(gathered_), std::exchange(in_place_, {})}) {
    file_.write_all(bytes);
    flushed_.add(bytes);
  }
  gathered_.clear();
}

PackSummary PackFileWriter::finish() {
  gather();
  append(gathered_, bytes_in(table_));
  append(gathered_, bytes_of(PackTrailer{table_.size(), long_hash64(bytes_in(table_))}));
  flush();
  return {flushed_.length(), flushed_.value()};
}

PackFile::PackFile(const std::filesystem::path& path)
    : PackFile(path, std::filesystem::file_size(path), [path](uint64_t offset, MutableByteView bytes) {
        const auto file = FileDescriptor::open(path, O_RDONLY);
        file.seek(offset);
        if (file.read_fully(bytes) != bytes.size()) {
          throw std::runtime_error(path.string() + " is cut short");
        }
      }) {}

PackFile::PackFile(std::string name, uint64_t length, ReadAt read_at)
    : name_(std::move(name)), length_(length), read_at_(std::move(read_at)) {
  PackTrailer trailer;
  if (length < sizeof trailer) {
    throw_damaged();
  }
  read_at_(length -= sizeof trailer, mutable_bytes_of(trailer));
  if (trailer.format != PackTrailer{}.format ||
      trailer.slots > std::min<uint64_t>(kMostSlots, length / sizeof(Listed))) {
    throw_damaged();
  }
  table_.resize(trailer.slots);
  const size_t table_bytes = bytes_in(table_).size();
  read_at_(length -= table_bytes, {reinterpret_cast<uint8_t*>(table_.data()), table_bytes});
  bool is_sound = long_hash64(bytes_in(table_)) == trailer.checksum && start_of(table_.size()) == length;
  for (uint32_t slot = 0; slot < table_.size(); ++slot) {
    is_sound &= table_[slot].end - start_of(slot) <= kBlockBytes;
  }
  if (!is_sound) {
    throw_damaged();
  }
}

void PackFile::throw_damaged() const { throw std::runtime_error(name_ + " is cut short or damaged"); }

void PackFile::read_slot(uint32_t slot, ByteView stored, MutableByteView block) const {
  if (!unpack(stored.first(table_[slot].end - start_of(slot)), block) || block_sum(block) != table_[slot].sum) {
    throw_damaged();
  }
}

void PackFile::read(uint32_t first, MutableByteView blocks) const {
  const uint64_t end = first + blocks.size() / kBlockBytes;
  if (end > table_.size()) {
    throw std::runtime_error(name_ + " lacks a block that a file needs");
  }
  if (start_of(end) - start_of(first) == blocks.size()) {  // None is compressed.
    read_at_(start_of(first), blocks);
    for (uint32_t slot = first; slot < end; ++slot) {
      if (block_sum(blocks.subspan((slot - first) * kBlockBytes, kBlockBytes)) != table_[slot].sum) {
        throw_damaged();
      }
    }
    return;
  }
  Bytes stored(start_of(end) - start_of(first));
  read_at_(start_of(first), stored);
  for (uint32_t slot = first; slot < end; ++slot) {
    read_slot(slot, ByteView(stored).subspan(start_of(slot) - start_of(first)),
              blocks.subspan((slot - first) * kBlockBytes, kBlockBytes));
  }
}

bool PackFile::read_as_stored(uint32_t slot, MutableByteView stored) const {
  Block own;
  const auto bytes = MutableByteView(own).first(table_.at(slot).end - start_of(slot));
  read_at_(start_of(slot), bytes.size() == stored.size() ? stored : bytes);
  if (bytes.size() == stored.size()) {
    return true;
  }
  if (stored.size() == kBlockBytes) {
    return unpack(bytes, stored);
  }
  Block shrunk;
  if (bytes.size() != kBlockBytes || compress_block(bytes, shrunk) != stored.size()) {
    return false;
  }
  std::copy_n(shrunk.data(), stored.size(), stored.data());
  return true;
}

PackSummary PackFile::summarise() const {
  Bytes whole(length_);
  read_at_(0, whole);
  Block block;
  for (uint32_t slot = 0; slot < table_.size(); ++slot) {
    if (table_[slot].end > start_of(slot)) {
      read_slot(slot, ByteView(whole).subspan(start_of(slot)), block);
    }
  }
  return {length_, long_hash64(whole)};
}

}  // namespace simclock::blocks
