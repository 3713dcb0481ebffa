#pragma once

// The files of a checkpoint. Each is one zstd stream with a checksum.

#include <filesystem>
#include <functional>

#include "engine/shard/forwarder.h"
#include "engine/shard/guest_pool.h"

namespace simclock::engine {

struct NetworkPiece {
  ForwarderState forwarder;
  std::vector<Ledger> ledgers;
  SIMCLOCK_FIELDS(forwarder, ledgers)
};

void write_piece(const std::filesystem::path& path, const std::function<void(ByteSink&)>& write);
void read_piece(const std::filesystem::path& path, const std::function<void(ByteSource&)>& read);

void write_network_piece(const std::filesystem::path& path, const NetworkPiece& piece);
NetworkPiece read_network_piece(const std::filesystem::path& path);

}  // namespace simclock::engine
