#include "engine/worker/pieces.h"

#include "base/disk_reserve.h"

namespace simclock::engine {
namespace {

namespace fs = std::filesystem;

// Writing takes about as long as the standstill, and a fault meanwhile goes back to the checkpoint before.
constexpr int kStandstillsToWrite = 8;
constexpr Duration kLongestWriting = 400ms;

}  // namespace

std::string network_piece_name(uint32_t worker) { return "network-" + std::to_string(worker); }

template <class Step>
void PieceWriter::while_it_fits(Step step) {
  try {
    if (written_.fits) {
      step();
    }
  } catch (const std::system_error& error) {
    written_.fits = is_lack_of_room(error) ? false : throw;
  }
}

PieceWriter::PieceWriter(const WorkerCommand& order, uint32_t worker, Forwarder& forwarder, GuestPool& guests,
                         ImageMemory& memory)
    : folder_(order.folder),
      written_{.worker = worker, .at = order.at},
      images_(memory, folder_, worker, order.at, order.committed),
      statuses_(guests.statuses()),
      network_{forwarder.save(order.at)} {
  while_it_fits([&] {
    fs::create_directories(folder_);
    for (uint32_t local = 0; local < guests.size(); ++local) {
      const GuestId guest = statuses_[local].guest;
      StoredImage image = images_.add(guest, [&](ByteSink& sink) { guests.guest(local).save(sink); });
      network_.recipes[guest] = std::move(image.recipe);
      written_.image_bytes[guest] = image.bytes;
      written_.packs[guest] = std::move(image.packs);
    }
  });
  const WallTime now = coarse_wall_time();
  written_.standstill = now - began_;
  due_ = now + std::min(kStandstillsToWrite * written_.standstill, kLongestWriting);
}

bool PieceWriter::write_some() {
  bool wrote = false;
  while_it_fits([&] { wrote = images_.write_some(); });
  return wrote;
}

bool PieceWriter::is_overdue() const { return coarse_wall_time() >= due_; }

CheckpointWritten PieceWriter::finish() {
  const WallTime began = coarse_wall_time();
  const std::string network_name = network_piece_name(written_.worker);
  while_it_fits([&] {
    written_.pieces = images_.finish();
    written_.pieces.push_back(write_network_piece(folder_ / network_name, std::move(statuses_), network_));
  });
  if (!written_.fits) {
    written_.pieces.clear();
    fs::remove(folder_ / network_name);
    for (const std::string& name : images_.new_packs()) {
      fs::remove(folder_ / name);
    }
  }
  written_.standstill += coarse_wall_time() - began;
  return std::move(written_);
}

}  // namespace simclock::engine
