#include "cluster/store/vote_room.h"

#include <fcntl.h>

#include "base/disk_reserve.h"

namespace simclock::cluster {

void VoteRoom::use_for(const std::filesystem::path& folder, const std::function<void()>& save,
                       const std::function<void()>& await_removals) {
  constexpr off_t kLeastWorthHolding = 16 << 10;
  try {
    save();
  } catch (const std::system_error& error) {
    // A disk that shows no room has been filled by something else, and the host is better left out at once.
    if (!is_lack_of_room(error) || disk_space(folder).free_bytes < kLeastDiskToVote) {
      throw;
    }
    give_up();
    await_removals();
    save();
  }
  // A host that can hold none votes for as long as its disk allows.
  if (!file_ && has_room(RoomFor::kRecords, folder, kLeastDiskToVote)) {
    file_ = FileDescriptor(open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
    for (off_t bytes = kLeastDiskToVote; file_ && bytes >= kLeastWorthHolding;) {
      bytes = fallocate(file_.get(), 0, 0, bytes) == 0 || errno == EOPNOTSUPP ? 0 : bytes / 2;
    }
  }
}

}  // namespace simclock::cluster
