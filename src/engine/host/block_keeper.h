#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "blocks/keeper.h"
#include "blocks/listing.h"
#include "engine/host_engine.h"

namespace simclock::engine {

// An agent's side of its workers' store of blocks: threads that tend it, and the packs that it gives to checkpoints.
class BlockKeeper {
 public:
  BlockKeeper(const HostJob& job, size_t workers, const std::function<void(EngineEvent)>& on_event);
  ~BlockKeeper() { abandon(); }

  [[nodiscard]] int descriptor() const { return memory_.get(); }
  [[nodiscard]] const blocks::Store& store() const { return store_; }

  // Before any worker restores guests from there.
  void note_restore(const RestorePoint& point);
  // Before any worker is told. `committed` is the instant of the checkpoint that it builds on.
  void begin_checkpoint(Instant committed);
  // Gives the checkpoint those of a worker's packs that it does not have yet, and tells of each. It throws as a
  // blocks::Keeper does, and for a lack of room.
  void add_to_checkpoint(const CheckpointWritten& report, const std::filesystem::path& folder,
                         const std::function<void(WrittenPack)>& on_new);
  // That checkpoint counts, and has these pieces. Those that are here may have blocks of this host's too.
  void note_committed(Instant at, const std::vector<std::string>& paths);
  void unpin(const blocks::PackIds& packs);

  // Once the workers have been killed, or have finished. Its packs may then be removed.
  void abandon() {
    is_abandoned_ = true;
    keeper_.abandon();
  }

 private:
  void tend();
  bool merge_copies();
  [[nodiscard]] bool is_new(Instant at, PackId pack);

  FileDescriptor memory_;
  blocks::Store store_;
  blocks::Keeper keeper_;
  std::atomic<bool> is_abandoned_ = false;
  std::mutex mutex_;
  Instant committed_;
  std::map<Instant, std::set<PackId>> listed_;  // By checkpoint.
  std::set<PackId> offered_;                    // The packs of the last that was committed.
  std::vector<std::string> unmerged_;
  std::list<std::jthread> threads_;
};

}  // namespace simclock::engine
