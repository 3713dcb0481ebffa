#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace simclock {

// A new folder that is removed afterwards.
class ScratchFolder {
 public:
  ScratchFolder() {
    std::string pattern = std::filesystem::temp_directory_path() / "simclock-test-XXXXXX";
    ensure(mkdtemp(pattern.data()) != nullptr, "cannot make a scratch folder");
    path = pattern;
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
