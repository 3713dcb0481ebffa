#include "cluster/store/live_log.h"

#include <fcntl.h>

#include "base/disk_reserve.h"
#include "base/disk_wait.h"
#include "cluster/protocol/election.h"
#include "cluster/store/log_format.h"
#include "cluster/store/logged_ledger.h"

namespace simclock::cluster {

void LiveLog::begin() {
  {
    const std::scoped_lock lock(mutex_);
    file_ = store_.begin_log(name_);
    as_left_ = stamp_of(path_);
  }
  store_.sync({name_});
}

// Writing to a file that has been removed would succeed.
bool LiveLog::is_as_left() const { return as_left_ && as_left_->names == 1 && stamp_of(path_) == as_left_; }

// A backup that gives the log a second name changes its stamp just as a write does. Only its bytes can tell which it
// was.
void LiveLog::reclaim() {
  const auto found = stamp_of(path_);
  const bool is_same_file = found && as_left_ && found->inode == as_left_->inode && found->size == checksum_.length();
  if (is_same_file) {
    store_.detach(name_);
  }
  // Until the end, `file_` may lead to the backup's file.
  as_left_.reset();
  const auto detached = stamp_of(path_);
  if (!is_same_file || !store_.holds(written())) {
    throw_spoilt_copy(name_);
  }
  const DiskWait waiting(path_);
  file_ = FileDescriptor::open(path_, O_WRONLY | O_APPEND);
  as_left_ = detached;
}

bool LiveLog::try_to_reclaim() try {
  if (as_left_ && !is_as_left()) {
    reclaim();
  }
  return as_left_.has_value();
} catch (const std::runtime_error&) {
  return false;  // The next append meets the same, and says so.
}

void LiveLog::write(const Frame& frame) {
  const DiskWait waiting(path_);
  const LogFrame header = LogFrame::of(name_, frame.worker, frame.bytes.size());
  // A write that fails may leave part of a frame, and nothing may follow that.
  as_left_.reset();
  for (const ByteView part : {bytes_of(header), ByteView(frame.bytes)}) {
    file_.write_all(part);
    checksum_.add(part);
    parity_.add(part);
  }
  as_left_ = stamp_of(path_);
}

StoredFile LiveLog::append_and_sync(const std::vector<Frame>& frames) {
  std::unique_lock lock(mutex_);
  if (refusal_) {
    std::rethrow_exception(refusal_);
  }
  if (!is_as_left()) {
    reclaim();
  }
  for (const Frame& frame : frames) {
    const DiskWait waiting(path_);
    demand_room(RoomFor::kRecords, path_, frame.bytes.size());
    write(frame);
  }
  parity_.flush();
  StoredFile so_far = written();
  lock.unlock();
  sync_or_forget(path_);
  return so_far;
}

uint64_t LiveLog::note(const Ledger& ledger) {
  const std::scoped_lock lock(mutex_);
  if (!ledger.outcome && ledger.proves_its_standing() && ledger.standing() != noted_ && try_to_reclaim()) {
    try {
      write({kLedgerFrame, encode_logged_ledger(store_.folder(), sealer_.next(ledger))});
    } catch (const std::system_error& error) {
      // The vote still counts, and the next append reports the shortage.
      refusal_ = is_lack_of_room(error) ? std::current_exception() : throw;
      return noted_until_;
    }
    noted_ = ledger.standing();
    noted_until_ = checksum_.length();
  }
  return noted_until_;
}

}  // namespace simclock::cluster
