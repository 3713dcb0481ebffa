#pragma once

// How a host's files look to guests. Each function throws std::system_error if the host fails.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace simclock::guest {

// Whether guests find anything at this path, which has a file of that mode. The permissions may be left out.
bool is_shown(const std::string& path, uint32_t mode);

// The hard links that guests see: names in one folder for one file that is no program. Links between folders are left
// out, as backups, caches and builds leave those on some hosts only. For a folder it gives all such groups, and for a
// file its own. Each name ends with a zero, and each group with a slash. Both are in order.
std::string twins_at(const std::string& path);
std::vector<std::vector<std::string_view>> groups_in(std::string_view twins);

// When each was last modified, in a scenario with that `epoch`.
Duration host_file_time(int64_t epoch_seconds);

// Python's compiled files hold their source's modification time, and guests see another. Where the two agree on the
// host, they are made to agree in the guest, or Python would compile its whole library again in every guest.
bool is_current_bytecode(const std::string& path, int descriptor);
void restamp_bytecode(MutableByteView start, Duration file_time);

// The hash of what a guest would now be told, for a question_about this host's files. 0 if there is no answer.
uint64_t hash_of_answer(std::string_view question, int64_t epoch_seconds);

}  // namespace simclock::guest
