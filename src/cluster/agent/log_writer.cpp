#include "cluster/agent/log_writer.h"

#include "cluster/store/log_format.h"

namespace simclock::cluster {
namespace {

// Several seconds of a large run, so that a checkpoint's writes do not stall the clock.
constexpr uint64_t kMostUncommitted = 256 << 20;
// Each sync is followed by a copy and a reading, which cost much the same however little is new. So segments wait for
// company, but for little of a short run.
constexpr Duration kLongestRest = 100ms;
constexpr int kRestsInTheTimeSoFar = 20;
constexpr uint64_t kLargeBatchBytes = 16 << 20;

}  // namespace

LogWriter::LogWriter(Assignment assignment, FileStore& store, Stocktaker& stocktaker)
    : assignment_(std::move(assignment)),
      name_(log_name(assignment_.epoch, assignment_.session->host)),
      log_(store, name_),
      thread_([this, &stocktaker](const std::stop_token& stop) {
        try {
          write_until(stop);
        } catch (const std::exception& error) {
          assignment_.tell(stocktaker.trouble_for(error));
        }
      }) {}

void LogWriter::append(engine::Recorded segment, const std::stop_token& stop) {
  std::vector<Frame> frames;
  for (auto& [interval, sightings] : segment.sightings) {
    frames.push_back({kSightingsFrame, encode_sightings({assignment_.session->host, std::move(sightings), interval})});
  }
  frames.push_back({segment.worker, std::move(segment.segment.file)});
  std::unique_lock lock(mutex_);
  // Ledgers in the log count only among what is acknowledged.
  changed_.wait(lock, stop, [this] { return appended_ < acknowledged_ + kMostUncommitted; });
  for (Frame& frame : frames) {
    appended_ += sizeof(LogFrame) + frame.bytes.size();
    waiting_.push_back(std::move(frame));
  }
  changed_.notify_all();
}

void LogWriter::rely_on(std::shared_ptr<BundleWatch> files) {
  const std::scoped_lock lock(mutex_);
  bundles_.push_back(std::move(files));
}

uint64_t LogWriter::acknowledge(const Ledger& ledger) {
  const uint64_t noted_until = log_.note(ledger);
  const std::scoped_lock lock(mutex_);
  has_new_note_ |= std::exchange(noted_until_, noted_until) != noted_until;
  for (const EpochLogs& epoch_logs : ledger.logs_by_epoch) {
    for (const StoredFile& log : epoch_logs.logs) {
      acknowledged_ = log.name == name_ ? log.length : acknowledged_;
    }
  }
  changed_.notify_all();
  return noted_until;
}

void LogWriter::hurry() {
  const std::scoped_lock lock(mutex_);
  is_urgent_ = true;
  changed_.notify_all();
}

std::optional<std::vector<LogWriter::Frame>> LogWriter::await_batch(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, stop, std::min<Duration>(kLongestRest, (WallClock::now() - began_) / kRestsInTheTimeSoFar),
                    [&] { return has_new_note_ || is_urgent_ || appended_ > taken_ + kLargeBatchBytes; });
  changed_.wait(lock, stop, [this] { return !waiting_.empty() || has_new_note_; });
  has_new_note_ = is_urgent_ = false;
  taken_ = appended_;
  return stop.stop_requested() ? std::nullopt : std::optional(std::exchange(waiting_, {}));
}

void LogWriter::write_until(const std::stop_token& stop) {
  log_.begin();
  while (const auto batch = await_batch(stop)) {
    std::unique_lock lock(mutex_);
    const auto bundles = bundles_;
    lock.unlock();
    std::ranges::for_each(bundles, &BundleWatch::check);
    assignment_.tell(Logged{log_.append_and_sync(*batch)});
  }
}

}  // namespace simclock::cluster
