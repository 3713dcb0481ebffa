#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <random>
#include <string>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace simclock {

// A new folder that is removed afterwards.
class ScratchFolder {
 public:
  // The name has no random letters, since the search for stray pointers takes "iGp" and the like for heap addresses.
  ScratchFolder() {
    std::random_device random;
    path = std::filesystem::temp_directory_path() /
           ("simclock-test-" + std::to_string(random()) + std::to_string(random()));
    ensure(mkdir(path.c_str(), S_IRWXU) == 0, "cannot make a scratch folder");
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path, ignored);
  }

  // As a new file, so that the change shows however coarse the file system's clock is.
  void write(const std::string& name, const std::string& contents) const {
    std::filesystem::create_directories((path / name).parent_path());
    replace_file(path / name, as_view(contents));
  }
  [[nodiscard]] std::string read(const std::string& name) const { return read_file(path / name); }

  std::filesystem::path path;
};

}  // namespace simclock
