#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "rootfs/import/cache.h"
#include "rootfs/import/config.h"
#include "rootfs/index.h"

namespace simclock::rootfs {

// A packed image, for the reader of a scenario to look into.
class Image {
 public:
  explicit Image(Packed packed);

  [[nodiscard]] const Packed& packed() const { return packed_; }
  [[nodiscard]] const Config& config() const { return config_; }

  struct Place {
    std::filesystem::path path;    // Absolute, and through no link.
    const Entry* entry = nullptr;  // Null if nothing is there.
  };
  // Where a path from the root leads. It follows links up to and including the last.
  [[nodiscard]] Place resolve(const std::filesystem::path& path) const;
  // For a path with no dots. It follows no link, and gives null if nothing is there.
  [[nodiscard]] const Entry* find(const std::filesystem::path& path) const;
  // None unless it is a folder.
  [[nodiscard]] std::vector<std::string> names_in(const Entry& folder) const;
  // Empty unless it is a link.
  [[nodiscard]] std::string target_of(const Entry* entry) const;
  // Up to `most` bytes of a regular file.
  [[nodiscard]] std::string read(const Entry& file, uint64_t most) const;

 private:
  [[nodiscard]] std::string read_bytes(uint64_t offset, uint64_t size) const;

  Packed packed_;
  std::string index_;
  Config config_;
};

// Where a path from the root leads in any tree. `target_at` is empty for what is no link.
std::filesystem::path follow_links(const std::filesystem::path& path,
                                   const std::function<std::filesystem::path(const std::filesystem::path&)>& target_at);

// Throws InputError, naming the origin.
std::shared_ptr<const Image> open_image(const Origin& origin);

}  // namespace simclock::rootfs
