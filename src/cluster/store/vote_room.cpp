#include "cluster/store/vote_room.h"

#include <fcntl.h>

#include <thread>

#include "base/disk_reserve.h"

namespace simclock::cluster {

void VoteRoom::use_for(const FileStore& store, const std::function<void()>& save,
                       const std::function<void()>& await_removals) {
  constexpr off_t kLeastWorthHolding = 16 << 10;
  // Writers that are about to fail may be quicker to take the room. They give it back as they do.
  constexpr int kMostTries = 20;
  int tries = 1;
  for (;; ++tries) {
    try {
      save();
      break;
    } catch (const std::system_error& error) {
      // If others have filled its disk, the host is better left out at once.
      if (!is_lack_of_room(error) || tries == kMostTries || store.is_filled_by_others()) {
        throw;
      }
    }
    await_removals();
    file_ ? give_up() : std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  // A host that can hold none votes for as long as its disk allows.
  if (!file_ && (tries > 1 || has_room(RoomFor::kRecords, store.folder(), kLeastDiskToVote))) {
    file_ = FileDescriptor(open(store.folder().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
    for (off_t bytes = kLeastDiskToVote; file_ && bytes >= kLeastWorthHolding;) {
      bytes = fallocate(file_.get(), 0, 0, bytes) == 0 || errno == EOPNOTSUPP ? 0 : bytes / 2;
    }
  }
}

}  // namespace simclock::cluster
