#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "cluster/protocol/messages.h"

namespace simclock::cluster {

// Follows the list that workers keep of the host's files that their guests have opened.
class OpenedFiles {
 public:
  explicit OpenedFiles(std::filesystem::path list) : list_(std::move(list)) {}

  // Those that have not been returned before.
  Opened take_new();

 private:
  std::filesystem::path list_;
  uint64_t read_until_ = 0;
  std::set<std::string> seen_;
};

}  // namespace simclock::cluster
