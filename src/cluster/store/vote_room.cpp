#include "cluster/store/vote_room.h"

#include <fcntl.h>

#include "base/disk_reserve.h"

namespace simclock::cluster {

void VoteRoom::use_for(const FileStore& store, const std::function<void()>& save,
                       const std::function<void()>& await_removals) {
  constexpr off_t kLeastWorthHolding = 16 << 10;
  try {
    save();
  } catch (const std::system_error& error) {
    // If others have filled its disk, the host is better left out at once.
    if (!is_lack_of_room(error) || store.is_filled_by_others()) {
      throw;
    }
    give_up();
    await_removals();
    save();
  }
  // A host that can hold none votes for as long as its disk allows.
  if (!file_ && has_room(RoomFor::kRecords, store.folder(), kLeastDiskToVote)) {
    file_ = FileDescriptor(open(store.folder().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
    for (off_t bytes = kLeastDiskToVote; file_ && bytes >= kLeastWorthHolding;) {
      bytes = fallocate(file_.get(), 0, 0, bytes) == 0 || errno == EOPNOTSUPP ? 0 : bytes / 2;
    }
  }
}

}  // namespace simclock::cluster
