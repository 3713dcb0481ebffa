#pragma once

// A worker's file in a checkpoint, beside its packs. Every worker of the next plan reads the outline at its start, and
// the rest only if it takes over one of the guests or ports.

#include <filesystem>

#include "engine/images/image_writer.h"
#include "engine/worker/forwarder.h"
#include "engine/worker/guest_pool.h"

namespace simclock::engine {

struct PieceOutline {
  std::vector<GuestStatus> statuses;
  ForwarderOutline forwarder;
  SIMCLOCK_FIELDS(statuses, forwarder)
};

struct PieceBody {
  ForwarderState forwarder;
  std::map<GuestId, std::vector<ChunkSpan>> recipes;
  SIMCLOCK_FIELDS(forwarder, recipes)
};

WrittenPack write_network_piece(const std::filesystem::path& path, std::vector<GuestStatus> statuses,
                                const PieceBody& body);

// Damage throws std::runtime_error.
class NetworkPieceReader {
 public:
  explicit NetworkPieceReader(const std::filesystem::path& path) : file_(path) {}

  // Once each, in this order.
  PieceOutline read_outline();
  PieceBody read_body();

 private:
  std::string read_part();
  std::string read(size_t bytes);

  PackReader file_;
  uint32_t next_frame_ = 0;
  std::string unread_;
};

}  // namespace simclock::engine
