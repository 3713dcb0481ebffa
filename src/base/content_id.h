#pragma once

// Names a file by what it holds. The name is made of block sums, so holes cost nothing, and whoever has the name and
// the sums can check any block without reading the rest.
//
// It shows damage. But two files can be crafted to have one id, so equal ids never prove that files are equal.

#include <compare>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/block_sum.h"
#include "base/fields.h"
#include "base/file_descriptor.h"

namespace simclock {

struct ContentId {
  uint64_t size = 0;
  // XXH3-128 of the number and sum of each block that is not all zeros.
  uint64_t low = 0;
  uint64_t high = 0;

  [[nodiscard]] std::string name() const;
  auto operator<=>(const ContentId&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  SIMCLOCK_FIELDS(size, low, high)
};

// Takes a file's bytes or its sums, in order. What is skipped counts as zeros.
class ContentSummer {
 public:
  using OnSum = std::function<void(uint64_t block, uint64_t sum)>;

  explicit ContentSummer(OnSum on_sum = {});
  ContentSummer(const ContentSummer&) = delete;
  ~ContentSummer();

  void add(uint64_t offset, ByteView bytes);
  void add_sum(uint64_t block, uint64_t sum);
  // It is then ready for another file.
  ContentId finish(uint64_t size);

 private:
  void close_block();

  struct State;
  std::unique_ptr<State> state_;
};

using OnData = std::function<void(uint64_t offset, ByteView bytes)>;

// Hands over a file's first `size` bytes in order, or as many as it has, leaving out long stretches of zeros.
// Both throw std::system_error.
void for_each_data(const FileDescriptor& file, uint64_t size, const OnData& on_data, uint64_t from = 0);
ContentId content_id_of(const FileDescriptor& file, uint64_t size);

// Of their first `size`, with zeros for any that a file lacks. It throws as those do.
bool have_same_bytes(const FileDescriptor& one, const FileDescriptor& other, uint64_t size);

bool is_all_zeros(ByteView bytes);

}  // namespace simclock
