#include "engine/worker/segment_cutter.h"

#include "base/coarse_clock.h"
#include "base/task.h"
#include "engine/files/file_saver.h"

namespace simclock::engine {
namespace {

// Each segment costs two hosts an fsync.
constexpr auto kWallTimeBetweenSegments = 250ms;
constexpr size_t kMostPendingBytes = 16 << 20;

}  // namespace

SegmentCutter::SegmentCutter(WorkerId worker, Instant from, records::Recorder& recorder, Forwarder& forwarder,
                             GuestPool& guests, AgentLine& agent)
    : worker_(worker),
      recorder_(recorder),
      forwarder_(forwarder),
      guests_(guests),
      agent_(agent),
      interval_(from),
      cut_until_(from),
      cut_at_(coarse_wall_time()) {}

void SegmentCutter::begin(Instant end) {
  guests_.skip_usage(std::min(interval_, end));
  entered_ = interval_ < end;
}

void SegmentCutter::move_to(Instant interval) {
  if (const auto until = recorder_.abridged_until(); until && *until <= interval) {
    interval_ = *until;
    cut();
  }
  interval_ = std::max(interval_, interval);
}

void SegmentCutter::record_interval(Instant end) {
  const Doing doing(Task::kRecords);
  const LoggedStep step(Step::Kind::kRecords);
  entered_ = interval_ < end && guests_.record_usage(std::min(interval_end(), end)) && interval_end() < end;
  forwarder_.sample_busy_ports();
  forwarder_.record_samples(recorder_, interval_);
  recorder_.close_interval(interval_);
  date_sightings();
  move_to(interval_end());
}

void SegmentCutter::close_interval(Instant end) {
  record_interval(end);
  cut_if_old();
}

void SegmentCutter::cut_if_large() {
  if (recorder_.pending_bytes() > kMostPendingBytes) {
    cut();
  }
}

void SegmentCutter::cut_if_old() {
  if (interval_ > cut_until_ && coarse_wall_time() - cut_at_ >= kWallTimeBetweenSegments) {
    cut();
  }
}

void SegmentCutter::date_sightings() {
  for (guest::Sighting& sighting : guest::sightings::take_new()) {
    sightings_[interval_].push_back(std::move(sighting));
  }
}

void SegmentCutter::cut() {
  const Doing doing(Task::kRecords);
  const LoggedStep step(Step::Kind::kRecords);
  date_sightings();
  agent_.report(Recorded{worker_, recorder_.take_segment(interval_), std::exchange(sightings_, {})});
  cut_until_ = interval_;
  cut_at_ = coarse_wall_time();
}

std::vector<WrittenPack> SegmentCutter::finish(Instant end, const std::filesystem::path& scratch) {
  const Doing doing(Task::kFinishing);
  while (entered_) {
    record_interval(end);
    cut_if_large();
  }
  move_to(interval_start(end));
  forwarder_.sample_all_ports(end);
  record_interval(end);
  // No earlier epoch need have come as far as the guests' files.
  recorder_.stop_abridging_at(interval_);
  move_to(interval_);
  FileSaver files(scratch, worker_, [this](const records::FileStep& step) {
    recorder_.file_step(step);
    cut_if_large();
  });
  const std::vector<GuestStatus> statuses = guests_.statuses();
  for (uint32_t local = 0; local < guests_.size(); ++local) {
    files.save(local, statuses[local].guest, guests_.guest(local));
  }
  std::vector<WrittenPack> written = files.finish();
  date_sightings();
  interval_ = kNever;
  cut();
  return written;
}

}  // namespace simclock::engine
