#pragma once

#include <filesystem>
#include <optional>

#include "base/folder_lock.h"

namespace simclock::cli {

// A hidden folder in a fetch's destination, where files lie until they are whole. It goes with this object, or with the
// next one in that destination if the command is killed.
class Staging {
 public:
  // Makes the destination if need be. Throws InputError if it cannot be written.
  explicit Staging(const std::filesystem::path& destination);
  Staging(const Staging&) = delete;
  ~Staging();

  [[nodiscard]] std::filesystem::path destination() const { return folder_.parent_path(); }
  [[nodiscard]] std::filesystem::path files() const;
  void empty_out() const;

 private:
  std::filesystem::path folder_;
  std::optional<FolderLock> lock_;
};

}  // namespace simclock::cli
