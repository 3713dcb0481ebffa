#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "cluster/agent/assignment.h"
#include "cluster/store/file_store.h"

namespace simclock::cluster {

// Measures what room a host has, and how much of it each guest of one epoch takes. Any thread may call it.
class Stocktaker {
 public:
  Stocktaker(Assignment assignment, const FileStore& store) : assignment_(std::move(assignment)), store_(store) {}

  // `scratch` is the folder of the share's guests.
  void note_guests(const engine::Plan& plan, Share share, const std::filesystem::path& scratch);
  // How much memory each had in a checkpoint, which is all that tells the guests of a host apart.
  void note_images(const std::map<GuestId, uint64_t>& memory_bytes);
  // How much each has in the store of blocks, beside what is in its folder.
  void note_blocks(const std::map<GuestId, uint64_t>& bytes_by_guest);
  void note_workers(Share share, uint64_t memory_bytes, Instant clock);
  // Guests' own processes and VMs hold memory that cannot be counted while they run. It shows once `end_workers` has
  // given it back.
  void weigh_by_ending(const std::function<void()>& end_workers, const std::stop_token& stop);

  // Tells the coordinator, who may be that of a later epoch.
  void tell(const Assignment& listener, bool has_refused_files = false);
  void tell(bool has_refused_files = false) { tell(assignment_, has_refused_files); }
  // And goes on doing so. Only one thread may call it.
  void keep_telling();

  // If the disk has refused a write although it showed room, the coordinator learns how much the run had of it.
  void note_failure(const std::exception& error);
  // Does that, and gives what to tell of a write that the epoch cannot do without.
  Trouble trouble_for(const std::exception& error);

 private:
  struct Seen {
    std::map<GuestId, std::string> folders;
    std::map<GuestId, uint64_t> weights;
    std::map<GuestId, uint64_t> images;
    std::map<GuestId, uint64_t> blocks;
    uint64_t memory_bytes = 0;
    uint64_t free_at_start = 0;
    Instant clock;
    bool are_gone = false;
  };

  Stock take_stock();

  Assignment assignment_;
  const FileStore& store_;
  std::mutex mutex_;
  Seen seen_;
  std::map<Share, uint64_t> memory_by_share_;
  std::jthread thread_;
};

}  // namespace simclock::cluster
