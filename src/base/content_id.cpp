#include "base/content_id.h"

#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

namespace simclock {
namespace {

constexpr uint64_t kBytesAtOnce = 256 << 10;
constexpr size_t kWordsAtOnce = 512;

}  // namespace

std::string ContentId::name() const { return fmt::format("{:016x}{:016x}-{}", high, low, size); }

struct ContentSummer::State {
  void catch_up() {
    XXH3_128bits_update(&hash, unhashed.data(), unhashed.size() * sizeof(uint64_t));
    unhashed.clear();
  }

  XXH3_state_t hash{};
  std::vector<uint64_t> unhashed;
  OnSum on_sum;
  std::optional<uint64_t> open_block;  // Of which `bytes` holds what has come.
  std::array<uint8_t, kSummedBytes> bytes{};
};

ContentSummer::ContentSummer(OnSum on_sum) : state_(std::make_unique<State>()) {
  state_->on_sum = std::move(on_sum);
  XXH3_128bits_reset(&state_->hash);
}

ContentSummer::~ContentSummer() = default;

void ContentSummer::add(uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const uint64_t block = offset / kSummedBytes;
    const size_t length = std::min(bytes.size(), kSummedBytes - offset % kSummedBytes);
    if (state_->open_block != block) {
      close_block();
    }
    if (length == kSummedBytes) {
      add_sum(block, block_sum(bytes));
    } else {
      state_->open_block = block;
      copy_bytes(bytes.first(length), state_->bytes.data() + offset % kSummedBytes);
    }
    offset += length;
    bytes = bytes.subspan(length);
  }
}

void ContentSummer::close_block() {
  if (const auto block = std::exchange(state_->open_block, std::nullopt)) {
    add_sum(*block, block_sum(state_->bytes));
    state_->bytes = {};
  }
}

void ContentSummer::add_sum(uint64_t block, uint64_t sum) {
  if (sum == 0) {
    return;
  }
  state_->unhashed.insert(state_->unhashed.end(), {block, sum});
  if (state_->unhashed.size() >= kWordsAtOnce) {
    state_->catch_up();
  }
  if (state_->on_sum) {
    state_->on_sum(block, sum);
  }
}

ContentId ContentSummer::finish(uint64_t size) {
  close_block();
  state_->catch_up();
  const XXH128_hash_t hash = XXH3_128bits_digest(&state_->hash);
  XXH3_128bits_reset(&state_->hash);
  return {size, hash.low64, hash.high64};
}

bool is_all_zeros(ByteView bytes) {
  return bytes.empty() || (bytes.front() == 0 && std::equal(bytes.begin() + 1, bytes.end(), bytes.begin()));
}

void for_each_data(const FileDescriptor& file, uint64_t size, const OnData& on_data, uint64_t from) {
  Bytes buffer(std::min(size - from, kBytesAtOnce));
  for (uint64_t at = from; at < size; at += buffer.size()) {
    const off_t data = lseek(file.get(), static_cast<off_t>(at), SEEK_DATA);
    if (data < 0 ? errno == ENXIO : static_cast<uint64_t>(data) >= size) {
      return;
    }
    at = data < 0 ? at : data;
    file.seek(at);
    const auto bytes = std::span(buffer).first(std::min(buffer.size(), size - at));
    if (const ByteView found = bytes.first(file.read_fully(bytes)); !is_all_zeros(found)) {
      on_data(at, found);
    }
  }
}

bool have_same_bytes(const FileDescriptor& one, const FileDescriptor& other, uint64_t size) {
  const auto next_data = [size](const FileDescriptor& file, uint64_t from) {
    const off_t data = lseek(file.get(), static_cast<off_t>(from), SEEK_DATA);
    return data >= 0 ? data : errno == ENXIO ? size : from;
  };
  const auto read = [size](const FileDescriptor& file, uint64_t from, Bytes& bytes) {
    bytes.resize(std::min(size - from, kBytesAtOnce));
    file.seek(from);
    std::ranges::fill(std::span(bytes).subspan(file.read_fully(bytes)), 0);
  };
  Bytes of_one;
  Bytes of_other;
  for (uint64_t at = 0; of_one == of_other && (at = std::min(next_data(one, at), next_data(other, at))) < size;
       at += of_one.size()) {
    read(one, at, of_one);
    read(other, at, of_other);
  }
  return of_one == of_other;
}

ContentId content_id_of(const FileDescriptor& file, uint64_t size) {
  ContentSummer summer;
  for_each_data(file, size, [&](uint64_t offset, ByteView bytes) { summer.add(offset, bytes); });
  return summer.finish(size);
}

}  // namespace simclock
