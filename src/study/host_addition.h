#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "scenario/cluster_file.h"

namespace simclock::study {

// A `simclock hosts add` in the background. It is given up when this object goes.
class HostAddition {
 public:
  // `rack` may be empty.
  HostAddition(const std::filesystem::path& results, const scenario::HostAddress& address, const std::string& rack);
  HostAddition(const HostAddition&) = delete;
  ~HostAddition();

  bool has_ended();

 private:
  pid_t pid_;
  bool has_ended_ = false;
};

}  // namespace simclock::study
