#include "engine/worker/pieces.h"

#include "base/coarse_clock.h"
#include "base/disk_reserve.h"
#include "base/serialize.h"
#include "blocks/store.h"

namespace simclock::engine {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNetworkPiecePrefix = "network-";

// It has the form of a pack, for the compression and the checksums.
WrittenPack write_network_piece(const fs::path& path, const NetworkPiece& piece) {
  const std::string encoded = encode(piece);
  PackWriter file(path);
  for (size_t at = 0; at < encoded.size(); at += kLongestChunk) {
    file.add(as_view(std::string_view(encoded).substr(at, kLongestChunk)));
  }
  return file.finish();
}

PieceLabel label_of(const NetworkPiece& piece, GuestPool& guests) {
  const News news = news_from(piece.statuses);
  PieceLabel label{.first_packet = piece.forwarder.first_packet,
                   .settled = news.settled,
                   .failed = news.failed,
                   .foreseen_until = piece.forwarder.foreseen_until};
  for (uint32_t local = 0; local < guests.size(); ++local) {
    const guest::Prospect prospect = guests.guest(local).prospect();
    label.foreseen_until = std::max(label.foreseen_until, prospect.foreseen_until);
    label.is_at_rest &= prospect.is_at_rest;
  }
  for (const GuestStatus& status : piece.statuses) {
    for (const auto& [topic, sighting] : status.watched.news) {
      label.sightings[topic] = std::max(label.sightings[topic], sighting);
    }
  }
  return label;
}

}  // namespace

std::string network_piece_name(uint32_t worker) { return kNetworkPiecePrefix + std::to_string(worker); }

Instant RestorePoint::first_clock(const Plan& plan) const {
  return std::min(at, interval_start(first_moved_packet(labels, plan)));
}

CheckpointWritten write_pieces(const WorkerCommand& order, uint32_t worker, Forwarder& forwarder, GuestPool& guests,
                               ImageMemory& memory, AgentLine& agent) {
  const fs::path folder = order.folder;
  CheckpointWritten written{.worker = worker, .at = order.at, .began = coarse_wall_time()};
  const auto hand_over = [&](SpooledPack pack) { agent.report(CheckpointWritten{.spooled = std::move(pack)}); };
  const CountedStore counted(blocks::host_store().room());
  ImageWriter images(memory, folder, worker, order.at, order.committed,
                     {SpoolSlots(agent.spool()), order.first_spool_bytes, order.most_spool_bytes, hand_over});
  NetworkPiece piece{forwarder.save(order.at, network::mark_of(order.number)), guests.statuses()};
  written.label = label_of(piece, guests);
  try {
    // Never the run's own folder, which may have been moved.
    fs::create_directory(folder.parent_path());
    fs::create_directory(folder);
    for (uint32_t local = 0; local < guests.size(); ++local) {
      const GuestId guest = piece.statuses[local].guest;
      StoredImage image = images.add(guest, [&](ByteSink& sink) { guests.guest(local).save(sink); });
      written.memory_bytes[guest] = image.memory_bytes;
      piece.recipes[guest] = std::move(image.recipe);
      written.packs[guest] = std::move(image.packs);
    }
    written.pieces = images.finish();
    written.spool_wanted = images.new_packs().spool_wanted();
    written.pieces.push_back(write_network_piece(folder / network_piece_name(worker), piece));
  } catch (const std::system_error& error) {
    written.fits = is_lack_of_room(error) ? false : throw;
  }
  if (!written.fits) {
    written.pieces.clear();
    fs::remove(folder / network_piece_name(worker));
    images.new_packs().abandon();
  }
  written.block_packs = images.block_packs();
  written.went_on = coarse_wall_time();
  return written;
}

NetworkPiece read_network_piece(const fs::path& path) {
  const PackReader file(path);
  std::string encoded;
  for (uint32_t frame = 0; frame < file.table().frames.size(); ++frame) {
    encoded += file.read_frame(frame);
  }
  return decode<NetworkPiece>(std::move(encoded));
}

}  // namespace simclock::engine
