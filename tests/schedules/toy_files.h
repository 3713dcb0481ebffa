#pragma once

// A file for each fake guest, in the real store of blocks, which the real BlockKeeper tends on the fake disk. Whatever
// crashes, a file must hold what its guest wrote, and only harm to a disk may make a block unreadable.

#include "engine/host/block_keeper.h"

namespace simclock::schedules {

// What a checkpoint has of one guest's file.
struct ToyFileImage {
  std::vector<uint64_t> contents;  // Each block is made from its number here.
  std::vector<blocks::Place> places;
  blocks::PackIds packs;
};

// Those of one engine. Its calls throw as the store's do.
class ToyFiles final : private blocks::OpenPacks {
 public:
  ToyFiles(const engine::HostJob& job, std::function<void(engine::EngineEvent)> on_event);

  [[nodiscard]] engine::BlockKeeper& keeper() { return keeper_; }

  void restore(GuestId guest, const ToyFileImage& image, const engine::RestorePoint& point);
  // The guest rewrites some blocks, of which others write about half too, and reads some.
  void run(GuestId guest, int64_t interval, uint64_t link);
  // Adds the guests' packs to the answer, and the new ones to the folder.
  std::map<GuestId, ToyFileImage> save(const std::vector<GuestId>& guests, const std::filesystem::path& folder,
                                       engine::CheckpointWritten& answer);
  // For a guest that has moved away.
  void drop(GuestId guest);

 private:
  struct File {
    std::vector<uint64_t> contents;
    std::vector<blocks::BlockId> blocks;
  };

  int find(uint64_t serial) override { return open_.contains(serial) ? open_[serial].get() : -1; }
  void keep(uint64_t serial, int descriptor) override { open_[serial] = FileDescriptor(descriptor); }
  void check(const File& file, size_t first, size_t count);

  std::function<void(engine::EngineEvent)> on_event_;
  std::map<GuestId, File> files_;
  std::map<uint64_t, FileDescriptor> open_;
  engine::BlockKeeper keeper_;
};

}  // namespace simclock::schedules
