#include "cluster/agent/log_writer.h"

#include "base/disk_reserve.h"
#include "base/disk_wait.h"
#include "cluster/store/log_format.h"

namespace simclock::cluster {
namespace {

// Several seconds of a large run, so that a checkpoint's writes do not stall the clock.
constexpr uint64_t kMostUncommitted = 256 << 20;

}  // namespace

LogWriter::LogWriter(Assignment assignment, FileStore& store)
    : assignment_(std::move(assignment)),
      store_(store),
      name_(log_name(assignment_.epoch, assignment_.session->host)),
      thread_([this](const std::stop_token& stop) {
        try {
          write_until(stop);
        } catch (const NoRoomForRecords& error) {
          assignment_.tell(Trouble{Trouble::Kind::kShortForRecords, error.what()});
        } catch (const std::exception& error) {
          assignment_.tell(Trouble{Trouble::Kind::kDisk, error.what()});
        }
      }) {}

void LogWriter::append(engine::Recorded segment, const std::stop_token& stop) {
  std::vector<Frame> frames;
  for (auto& [interval, sightings] : segment.sightings) {
    frames.push_back({kSightingsFrame, encode_sightings({assignment_.session->host, std::move(sightings), interval})});
  }
  frames.push_back({segment.worker, std::move(segment.segment.file)});
  std::unique_lock lock(mutex_);
  changed_.wait(lock, stop, [this] { return appended_ - acknowledged_ < kMostUncommitted; });
  for (Frame& frame : frames) {
    appended_ += sizeof(LogFrame) + frame.bytes.size();
    waiting_.push_back(std::move(frame));
  }
  changed_.notify_all();
}

void LogWriter::acknowledge(const Ledger& ledger) {
  const std::scoped_lock lock(mutex_);
  for (const EpochLogs& epoch_logs : ledger.logs_by_epoch) {
    for (const StoredFile& log : epoch_logs.logs) {
      acknowledged_ = log.name == name_ ? log.length : acknowledged_;
    }
  }
  changed_.notify_all();
}

std::vector<LogWriter::Frame> LogWriter::await_batch(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, stop, [this] { return !waiting_.empty(); });
  return stop.stop_requested() ? std::vector<Frame>{} : std::exchange(waiting_, {});
}

void LogWriter::write_until(const std::stop_token& stop) {
  const std::filesystem::path path = store_.folder() / name_;
  const FileDescriptor log = store_.begin_log(name_);
  store_.sync({name_});
  std::optional<FileStamp> as_left = stamp_of(path);
  StreamHash checksum;
  for (auto batch = await_batch(stop); !batch.empty(); batch = await_batch(stop)) {
    // Writing to a file that has been removed would succeed.
    if (!as_left || stamp_of(path) != as_left) {
      throw std::runtime_error(path.string() + " was removed or changed");
    }
    bundle_.check();
    for (const auto& [worker, bytes] : batch) {
      const DiskWait waiting(path);
      demand_room_for_records(path, bytes.size());
      const LogFrame frame = LogFrame::of(worker, bytes.size());
      for (const ByteView part : {bytes_of(frame), ByteView(bytes)}) {
        log.write_all(part);
        checksum.add(part);
      }
    }
    as_left = stamp_of(path);
    sync_or_forget(path);
    assignment_.tell(Logged{{name_, checksum.length(), checksum.value()}});
  }
}

}  // namespace simclock::cluster
