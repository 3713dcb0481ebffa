#pragma once

#include "engine/shard/agent_line.h"
#include "engine/shard/forwarder.h"
#include "engine/shard/guest_pool.h"
#include "records/recorder.h"

namespace simclock::engine {

// Closes a shard's intervals as its clock leaves them, and hands its records to the agent in segments of a fair size.
class SegmentCutter {
 public:
  SegmentCutter(ShardId shard, Instant from, records::Recorder& recorder, Forwarder& forwarder, AgentLine& agent);

  [[nodiscard]] Instant interval_end() const { return interval_ + records::kInterval; }

  // Everything before `clock` has been recorded, and nothing after.
  void reach(Instant clock) {
    if (clock >= interval_end()) {
      leave_interval(clock);
    }
  }

  // Cuts a segment if much is waiting, or has waited long.
  void cut_if_due();
  void cut();
  // Records what the guests left in their folders, and cuts the last segment.
  void finish(GuestPool& guests);

 private:
  class FileFeeder;

  void leave_interval(Instant clock);

  ShardId shard_;
  records::Recorder& recorder_;
  Forwarder& forwarder_;
  AgentLine& agent_;
  Instant interval_;
  Instant cut_until_;
  WallTime cut_at_;
};

}  // namespace simclock::engine
