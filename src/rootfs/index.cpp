#include "rootfs/index.h"

#include <sys/stat.h>

#include <algorithm>

namespace simclock::rootfs {

Index::Index(ByteView bytes)
    : entries_(reinterpret_cast<const Entry*>(bytes.data() + sizeof(uint64_t)), load<uint64_t>(bytes.data())),
      text_(as_text(bytes.subspan(sizeof(uint64_t) + entries_.size_bytes()))) {}

std::span<const Entry> Index::entries_in(const Entry& folder) const {
  return S_ISDIR(folder.mode) ? entries_.subspan(folder.at, folder.size) : std::span<const Entry>{};
}

const Entry* Index::find(const Entry& folder, std::string_view name) const {
  const std::span<const Entry> entries = entries_in(folder);
  const auto found = std::ranges::lower_bound(entries, name, {}, [this](const Entry& entry) { return name_of(entry); });
  return found != entries.end() && name_of(*found) == name ? &*found : nullptr;
}

}  // namespace simclock::rootfs
