#pragma once

// A packed image is one file: its files' contents, an index of its tree, its configuration, and a footer.

#include <cstdint>
#include <span>
#include <string_view>

#include "base/bytes.h"

namespace simclock::rootfs {

// One name in the tree. The root comes first, and each folder's entries lie together, in order of name.
struct Entry {
  uint32_t name_at = 0;  // In the text that follows the entries.
  uint32_t name_size = 0;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t links = 1;
  uint64_t first_name = 0;  // The number of the first entry for the same file.
  // A file's bytes in the image, a link's target in the text, or a folder's entries.
  uint64_t at = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;  // hash64 of a file's bytes.
  int64_t modified = 0;   // In seconds since 1970.
};

struct Footer {
  uint64_t index_at = 0;
  uint64_t index_size = 0;  // The configuration follows it.
  uint64_t config_size = 0;
};

// A view of an index: the number of entries, the entries, and their text. Its bytes must be sound and aligned.
class Index {
 public:
  explicit Index(ByteView bytes);

  static constexpr uint32_t kRoot = 0;
  [[nodiscard]] const Entry& operator[](uint32_t number) const { return entries_[number]; }
  [[nodiscard]] uint32_t number_of(const Entry& entry) const { return &entry - entries_.data(); }

  [[nodiscard]] std::string_view name_of(const Entry& entry) const {
    return text_.substr(entry.name_at, entry.name_size);
  }
  [[nodiscard]] std::string_view target_of(const Entry& link) const { return text_.substr(link.at, link.size); }
  // None, unless it is a folder.
  [[nodiscard]] std::span<const Entry> entries_in(const Entry& folder) const;
  // Null if there is no such name.
  [[nodiscard]] const Entry* find(const Entry& folder, std::string_view name) const;

 private:
  std::span<const Entry> entries_;
  std::string_view text_;
};

}  // namespace simclock::rootfs
