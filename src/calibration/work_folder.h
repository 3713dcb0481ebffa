#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace simclock::calibration {

// A new temporary folder, which goes with all that it holds.
class WorkFolder {
 public:
  WorkFolder() : path_(std::filesystem::temp_directory_path() / "simclock-calibrate-XXXXXX") {
    if (mkdtemp(path_.data()) == nullptr) {
      throw_errno("making " + path_);
    }
  }
  WorkFolder(const WorkFolder&) = delete;
  ~WorkFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  [[nodiscard]] std::filesystem::path path() const { return path_; }

 private:
  std::string path_;
};

}  // namespace simclock::calibration
