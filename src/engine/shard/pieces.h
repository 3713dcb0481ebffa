#pragma once

// One worker's files in a checkpoint: its network piece, and the packs that hold its guests' images.

#include <filesystem>
#include <functional>

#include "engine/images/image_writer.h"
#include "engine/shard/agent_line.h"
#include "engine/shard/forwarder.h"
#include "engine/shard/guest_pool.h"

namespace simclock::engine {

struct NetworkPiece {
  ForwarderState forwarder;
  std::vector<Ledger> ledgers;
  std::map<GuestId, std::vector<ChunkSpan>> recipes;
  SIMCLOCK_FIELDS(forwarder, ledgers, recipes)
};

// If the disk lacks room, it leaves no file and says so in its answer.
CheckpointWritten write_pieces(const Order& order, uint32_t shard, Forwarder& forwarder, GuestPool& guests,
                               ImageMemory& memory);

NetworkPiece read_network_piece(const std::filesystem::path& path);

}  // namespace simclock::engine
