#include "guest/kernel/files/storage/contents.h"

#include <algorithm>
#include <array>

#include "base/overloaded.h"
#include "guest/kernel/files/storage/host_io.h"

namespace simclock::kernel {
namespace {

// Room for pid files, lock files and the made-up files of /etc, at a few times the cost of the node itself.
constexpr uint64_t kTinyBytes = 2048;

using Scratch = std::unique_ptr<ScratchFile>;

void read_in_chunks(const Contents& contents, uint64_t offset, uint64_t length,
                    const ScratchFile::ChunkVisitor& visit) {
  std::array<uint8_t, kChunkBytes> chunk;
  for (uint64_t done = 0; done < length; done += chunk.size()) {
    const auto bytes = std::span(chunk).first(std::min(chunk.size(), length - done));
    contents.read(offset + done, bytes);
    visit(done, bytes);
  }
}

}  // namespace

Contents::Contents(ScratchFolder& folder, ByteView bytes) : folder_(folder), held_(Bytes(bytes.begin(), bytes.end())) {}

Contents::Contents(ScratchFolder& folder, HostPath original, uint64_t size)
    : folder_(folder), held_(Original{std::move(original), size}) {}

uint64_t Contents::size() const {
  return std::visit(
      Overloaded{[](const Bytes& tiny) { return tiny.size(); }, [](const Original& original) { return original.size; },
                 [](const Scratch& scratch) { return scratch->size(); }},
      held_);
}

const HostPath* Contents::original() const {
  const auto* original = std::get_if<Original>(&held_);
  return original != nullptr ? &original->path : nullptr;
}

void Contents::read(uint64_t offset, MutableByteView bytes) const {
  std::visit(Overloaded{[&](const Bytes& tiny) { std::copy_n(tiny.data() + offset, bytes.size(), bytes.data()); },
                        [&](const Original& original) { original.path.read(offset, bytes); },
                        [&](const Scratch& scratch) { scratch->read(offset, bytes); }},
             held_);
}

void Contents::fill_with_zeros(uint64_t offset, uint64_t length) {
  if (length > 0) {
    scratch_file().fill_with_zeros(offset, length);
  }
}

void Contents::flip(uint64_t offset, uint8_t bits) {
  uint8_t byte = 0;
  read(offset, mutable_bytes_of(byte));
  byte ^= bits;
  write(offset, bytes_of(byte));
}

Bytes* Contents::tiny_bytes_up_to(uint64_t end) { return end <= kTinyBytes ? std::get_if<Bytes>(&held_) : nullptr; }

void Contents::write(uint64_t offset, ByteView bytes) {
  if (Bytes* tiny = tiny_bytes_up_to(offset + bytes.size())) {
    tiny->resize(std::max(tiny->size(), offset + bytes.size()));
    copy_bytes(bytes, tiny->data() + offset);
  } else {
    scratch_file().write(offset, bytes);
  }
}

void Contents::resize(uint64_t size) {
  if (size == this->size()) {
    return;
  }
  if (auto* original = std::get_if<Original>(&held_)) {
    original->size = std::min(original->size, size);  // So that what is cut off is not copied first.
  }
  if (Bytes* tiny = tiny_bytes_up_to(size)) {
    tiny->resize(size);
  } else {
    scratch_file().resize(size);
  }
}

void Contents::copy_from(const Contents& source, uint64_t source_offset, uint64_t offset, uint64_t length) {
  const auto* scratch = std::get_if<Scratch>(&source.held_);
  if (scratch == nullptr || length < kSummedBytes) {
    read_in_chunks(source, source_offset, length, [&](uint64_t done, ByteView bytes) { write(offset + done, bytes); });
    return;
  }
  resize(std::max(size(), offset + length));
  scratch_file().copy_from(**scratch, source_offset, offset, length);
}

void Contents::for_each_chunk(const ScratchFile::ChunkVisitor& visit, uint64_t start, uint64_t end) const {
  end = std::min(end, size());
  if (const auto* scratch = std::get_if<Scratch>(&held_)) {
    (*scratch)->for_each_chunk(start, end, visit);
  } else if (start < end) {
    read_in_chunks(*this, start, end - start, [&](uint64_t done, ByteView bytes) { visit(start + done, bytes); });
  }
}

void Contents::clear_tail() const {
  if (const auto* scratch = std::get_if<Scratch>(&held_)) {
    (*scratch)->clear_tail();
  }
}

ScratchFile& Contents::scratch_file() {
  if (!std::holds_alternative<Scratch>(held_)) {
    auto scratch = std::make_unique<ScratchFile>(folder_);
    const auto copy = [&](uint64_t offset, ByteView bytes) { scratch->write(offset, bytes); };
    const auto next_data = [&](uint64_t at) {
      return original() != nullptr && at < size() ? original()->next_data(at) : at;
    };
    for (uint64_t at = 0; (at = next_data(at)) < size(); at += kChunkBytes) {
      for_each_chunk(copy, at, at + kChunkBytes);
    }
    scratch->resize(size());
    held_ = std::move(scratch);
  }
  return *std::get<Scratch>(held_);
}

}  // namespace simclock::kernel
