#pragma once

// One worker's files in a checkpoint: its network piece, and the packs that hold its guests' images.

#include <filesystem>
#include <functional>

#include "engine/images/image_writer.h"
#include "engine/worker/agent_line.h"
#include "engine/worker/forwarder.h"
#include "engine/worker/guest_pool.h"

namespace simclock::engine {

struct NetworkPiece {
  ForwarderState forwarder;
  std::vector<GuestStatus> statuses;
  std::map<GuestId, std::vector<ChunkSpan>> recipes;
  SIMCLOCK_FIELDS(forwarder, statuses, recipes)
};

// If the disk lacks room, it leaves no file and says so in its answer.
CheckpointWritten write_pieces(const WorkerCommand& order, uint32_t worker, Forwarder& forwarder, GuestPool& guests,
                               ImageMemory& memory, AgentLine& agent);

NetworkPiece read_network_piece(const std::filesystem::path& path);

}  // namespace simclock::engine
