#include "cluster/agent/stocktaker.h"

#include <sys/stat.h>

#include "base/disk_reserve.h"
#include "base/hash.h"
#include "cluster/agent/machine.h"
#include "cluster/protocol/election.h"
#include "cluster/store/sent_store.h"
#include "cluster/transport/mailbox.h"
#include "guest/world.h"

namespace simclock::cluster {
namespace {

constexpr Duration kLeastRest = 500ms;
// The coordinator hears of all of them.
constexpr Duration kRestPerHost = 5ms;
// Guests may have very many files.
constexpr int kRestPerLook = 50;
// Linux frees a killed process's memory in the background.
constexpr Duration kTimeToFreeMemory = 150ms;
constexpr int kMostLooksAtMemory = 40;
constexpr uint64_t kShareThatIsNoise = 50;

uint64_t free_memory() { return measure_capacity({}).memory_bytes; }

}  // namespace

void Stocktaker::note_guests(const engine::Plan& plan, Share share, const std::filesystem::path& scratch) {
  const uint64_t free = free_memory();
  const std::scoped_lock lock(mutex_);
  seen_.free_at_start = free;
  for (const engine::WorkerSummary& worker : plan.workers) {
    for (size_t at = 0; worker.host == share && at < worker.guests.size(); ++at) {
      seen_.folders[worker.guests[at]] = guest::scratch_folder_in(scratch, worker.guests[at]);
      seen_.weights[worker.guests[at]] = 1 + (at < worker.sizes.size() ? worker.sizes[at].memory_bytes : 0);
    }
  }
}

void Stocktaker::note_images(const std::map<GuestId, uint64_t>& memory_bytes) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [guest, bytes] : memory_bytes) {
    seen_.weights[guest] = 1 + bytes;
    seen_.images[guest] = bytes;
  }
}

void Stocktaker::note_blocks(const std::map<GuestId, uint64_t>& bytes_by_guest) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [guest, bytes] : bytes_by_guest) {
    seen_.blocks[guest] = bytes;
  }
}

void Stocktaker::note_workers(Share share, uint64_t memory_bytes, Instant clock) {
  const std::scoped_lock lock(mutex_);
  seen_.memory_bytes += memory_bytes - std::exchange(memory_by_share_[share], memory_bytes);
  seen_.clock = clock;
}

void Stocktaker::weigh_by_ending(const std::function<void()>& end_workers, const std::stop_token& stop) {
  const uint64_t before = free_memory();
  end_workers();
  uint64_t after = before;
  for (int look = 0; look < kMostLooksAtMemory && sleep_for(kTimeToFreeMemory, stop); ++look) {
    const uint64_t last = std::exchange(after, std::max(after, free_memory()));
    if (look > 0 && after - last <= (after - before) / kShareThatIsNoise) {
      break;
    }
  }
  const std::scoped_lock lock(mutex_);
  seen_.memory_bytes = std::max(seen_.memory_bytes, after - before);
  seen_.free_at_start = 0;
  seen_.are_gone = true;
}

Stock Stocktaker::take_stock() {
  Seen seen = [this] {
    const std::scoped_lock lock(mutex_);
    return seen_;
  }();
  const Capacity capacity = measure_capacity(store_.folder());
  const DiskSpace space = disk_space(store_.folder());
  struct stat folder {};
  stat(store_.folder().c_str(), &folder);
  Stock stock{
      .inventory = store_.inventory(),
      .disk = mix64(capacity.machine) ^ folder.st_dev,
      .disk_size_bytes = space.size_bytes,
      .disk_free_bytes = space.free_bytes,
      .passing_bytes = store_.passing_bytes(),
      .unlisted_bytes = bytes_held_in(store_.folder() / kSentFolder) + bytes_held_in(store_.folder() / kDeputysFolder),
      .memory_free_bytes = capacity.memory_bytes,
      .memory_held_bytes = seen.are_gone ? 0 : seen.memory_bytes,
      .memory_before_bytes = seen.free_at_start,
      .clock = seen.clock};
  // What has been removed since the first look is in none of these sums.
  stock.disk_free_bytes = std::max(stock.disk_free_bytes, disk_space(store_.folder()).free_bytes);
  double all_weights = 0;
  for (const auto& [guest, weight] : seen.weights) {
    all_weights += weight;
  }
  for (const auto& [guest, weight] : seen.weights) {
    // An image also has the memory of the guest's own processes, which the workers' does not.
    const uint64_t memory = std::max<uint64_t>(seen.memory_bytes * (weight / all_weights), seen.images[guest]);
    stock.guests[guest] = {memory, bytes_taken_by(seen.folders[guest]) + seen.blocks[guest], seen.blocks[guest]};
  }
  return stock;
}

void Stocktaker::tell(const Assignment& listener, bool has_refused_files) {
  try {
    Stock stock = take_stock();
    stock.has_refused_files = has_refused_files;
    listener.tell(std::move(stock));
  } catch (const std::system_error&) {
    // The coordinator goes by the last one. A failing disk is reported by those who cannot do without it.
  }
}

void Stocktaker::note_failure(const std::exception& error) {
  if (is_unforeseen_lack_of_room(error)) {
    tell(true);
  }
}

Trouble Stocktaker::trouble_for(const std::exception& error) {
  note_failure(error);
  // A host that cannot vote can take no part in making room.
  return is_lack_of_room(error) && !store_.is_filled_by_others()
             ? Trouble{Trouble::Kind::kShortForRecords, error.what()}
             : trouble_with_disk(error);
}

void Stocktaker::keep_telling() {
  if (thread_.joinable()) {
    return;
  }
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (Duration rest = kLeastRest; sleep_for(rest, stop);) {
      const WallTime began = WallClock::now();
      tell();
      rest = std::max<Duration>(
          {kLeastRest, kRestPerLook * (WallClock::now() - began), kRestPerHost * assignment_.session->setup->hosts});
    }
  });
}

}  // namespace simclock::cluster
