#pragma once

// How a host's files look to guests. Each function throws std::system_error if the host fails.

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace simclock::guest {

// Whether guests find anything at this path, which has a file of that mode. The permissions may be left out.
bool is_shown(const std::string& path, uint32_t mode);

// The hard links that guests see: names in one folder for one file that is no program. Links between folders are left
// out, as backups, caches and builds leave those on some hosts only. Each name ends with a zero, and each group
// with a slash. Both are in order.
std::string twins_in(const std::filesystem::path& folder);
std::vector<std::vector<std::string_view>> groups_in(std::string_view twins);
// What guests are told of each file there: the number of its names in 8 bytes, and then the first name.
std::map<std::string, std::string> twins_by_name(std::string_view twins);
// If not, there is no need to read its folder.
bool may_have_twins(const std::string& file);

// When each was last modified, in a scenario with that `epoch`.
Duration host_file_time(int64_t epoch_seconds);

// Python's compiled files hold their source's modification time, and guests see another. Where the two agree on the
// host, they are made to agree in the guest, or Python would compile its whole library again in every guest.
bool is_current_bytecode(const std::string& path, int descriptor);
void restamp_bytecode(MutableByteView start, Duration file_time);

// What a guest would now be told about this host's files. It searches each folder for hard links only once.
class HostAnswers {
 public:
  explicit HostAnswers(int64_t epoch_seconds) : epoch_seconds_(epoch_seconds) {}

  // For a question_about them. 0 if there is no answer.
  uint64_t hash_of(std::string_view question);

 private:
  std::string twins_of(const std::filesystem::path& file);

  int64_t epoch_seconds_;
  std::map<std::string, std::map<std::string, std::string>> twins_;  // By folder and name.
};

}  // namespace simclock::guest
