#pragma once

#include "engine/worker/agent_line.h"
#include "engine/worker/forwarder.h"
#include "engine/worker/guest_pool.h"
#include "records/recorder.h"

namespace simclock::engine {

// Closes a worker's intervals as its clock leaves them, and hands its records to the agent in segments of a fair size.
class SegmentCutter {
 public:
  SegmentCutter(WorkerId worker, Instant from, records::Recorder& recorder, Forwarder& forwarder, GuestPool& guests,
                AgentLine& agent);

  // Once the guests are there. Here and below, `end` is the run's, as far as it is known.
  void begin(Instant end);

  [[nodiscard]] Instant interval_end() const { return interval_ + records::kInterval; }

  // The end of the interval, if a round has run in it or a guest is busy. The others can be leapt.
  [[nodiscard]] Instant must_stop_at() const { return entered_ ? interval_end() : kNever; }
  // A round is about to start at `start`, which is not past must_stop_at().
  void enter(Instant start) {
    if (!entered_) {
      move_to(interval_start(start));
      entered_ = true;
    }
  }
  // The clock has reached interval_end().
  void close_interval(Instant end);

  void cut_if_large();
  void cut_if_old();
  void cut();
  // Records what the guests left in their folders, and cuts the last segment.
  // Returns the catalog and packs of the guests' files, which it puts in `scratch`.
  std::vector<WrittenPack> finish(Instant end, const std::filesystem::path& scratch);

 private:
  // All intervals before that one are closed or empty. Only this moves the clock on to another interval.
  void move_to(Instant interval);
  void record_interval(Instant end);
  void date_sightings();

  WorkerId worker_;
  records::Recorder& recorder_;
  Forwarder& forwarder_;
  GuestPool& guests_;
  AgentLine& agent_;
  Instant interval_;
  bool entered_ = false;
  std::map<Instant, std::vector<guest::Sighting>> sightings_;
  Instant cut_until_;
  WallTime cut_at_;
};

}  // namespace simclock::engine
