#pragma once

// One worker's files in a checkpoint: its network piece, and the packs that hold its guests' images.

#include <filesystem>

#include "base/coarse_clock.h"
#include "engine/images/image_writer.h"
#include "engine/worker/agent_line.h"
#include "engine/worker/network_piece.h"

namespace simclock::engine {

// It takes what it needs of the worker's state when it is made. The worker may then run on, and have the files written
// in the time that it would spend waiting for others.
class PieceWriter {
 public:
  PieceWriter(const WorkerCommand& order, uint32_t worker, Forwarder& forwarder, GuestPool& guests,
              ImageMemory& memory);

  // Returns false once only finish is left to do.
  bool write_some();
  // The checkpoint may wait no longer for the worker to have time.
  [[nodiscard]] bool is_overdue() const;
  // If the disk lacks room, it leaves no file and says so in its answer.
  CheckpointWritten finish();

 private:
  template <class Step>
  void while_it_fits(Step step);

  WallTime began_ = coarse_wall_time();
  WallTime due_;
  std::filesystem::path folder_;
  CheckpointWritten written_;
  ImageWriter images_;
  std::vector<GuestStatus> statuses_;
  PieceBody network_;
};

}  // namespace simclock::engine
