#pragma once

// The images among the archives and layouts that lie in a folder. Failures throw InputError.

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rootfs/import/origin.h"

namespace simclock::rootfs {

struct FoundImage {
  Origin origin;
  bool lacks_digest = false;  // One was asked for, and its kind of archive need not keep it.
  std::string assumed_name;   // What it was taken for, if it has no name of its own.
};

// It reads the folder once, since a compressed archive must be unpacked to its end to show what it holds.
class Catalog {
 public:
  explicit Catalog(const std::filesystem::path& folder);

  // `name` is NAME:TAG, with Docker's defaults. An image that has no name, or only a tag, is called as its file or
  // folder is, without .tar and the like. A name that two files give to different images is refused.
  // An @DIGEST after it chooses whatever the name, and an image of that name that has other digests is refused.
  // `level` is that of x86-64, as in linux/amd64/v3.
  [[nodiscard]] std::optional<FoundImage> find(std::string_view name, int level) const;

  // For a message. It also says which archives could not be read, and why.
  [[nodiscard]] std::vector<std::string> names() const;

 private:
  struct Entries;
  std::shared_ptr<const Entries> entries_;
};

}  // namespace simclock::rootfs
