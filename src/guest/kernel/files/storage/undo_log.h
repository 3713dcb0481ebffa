#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "guest/kernel/files/storage/contents.h"
#include "guest/kernel/files/storage/ranges.h"

namespace simclock::kernel {

// What a page takes of the disk, as a mask. A hole has neither bit.
enum RoomBits : uint8_t { kHoldsData = 1, kAllocated = 2 };
using RoomVisitor = std::function<void(uint64_t start, uint64_t end, uint8_t room)>;

// How a file differs from what a power loss would leave of it. Appending, which is most of what logs and databases do,
// saves no bytes.
//
// A step is something that is on its way to the disk. It saves its range as that stood when it began, however late it
// finishes, and steps may overlap. So the log has a layer for the changes before each unfinished step.
class UndoLog {
 public:
  // Unlike a hole, a wipe leaves the bytes their places on the disk.
  // An extension makes the file at least as long as its end, though the bytes up to there have yet to be synced.
  enum class Kind : uint8_t { kSync, kResize, kHole, kWipe, kReservation, kExtension };
  // All but syncs begin just after their change, and finish before any step that began later.
  struct Step {
    Kind kind = Kind::kSync;
    uint64_t start = 0;
    uint64_t end = 0;
  };
  using Mark = uint64_t;

  UndoLog(ScratchFolder& folder, uint64_t synced_size) : saved_bytes_(folder), synced_size_(synced_size) {}

  // Call them before [start, end) of the file changes. Room goes by whole pages.
  void preserve(const Contents& file, uint64_t start, uint64_t end);
  void preserve_room(uint64_t start, uint64_t end, uint8_t room);

  Mark begin(Step step, const Contents& file);
  // These do nothing if it has been rolled back since. A sync does not save the bytes that have `failed`.
  void finish(Mark mark, const FileRanges& failed = {});
  // For whole pages of a sync, which goes on.
  void finish_part(Mark mark, FileRange part, const FileRanges& failed, bool saves_size);
  void abandon(Mark mark);

  // The whole pages whose places an unfinished step frees. The disk keeps those from any later write.
  [[nodiscard]] FileRanges being_freed() const;
  void roll_back(Contents& file, const RoomVisitor& restore_room);
  // Just after that, for a file in which some of the unsynced bytes have survived.
  void take_as_synced(const Contents& file) { synced_size_ = file.size(); }
  // Takes some bytes back to the last step that brought them to the disk, and has not lost them. They stay in the log.
  void put_back(Contents& file, FileRange range, const std::function<FileRanges(Mark)>& lost_by) const;
  // Flips bits in every version of that byte that it has saved.
  void flip(uint64_t offset, uint8_t bits);
  // For a file that only a power loss can bring back: frees the bytes that it would then not have.
  void drop_unsynced_bytes(Contents& file) const;

 private:
  // From a byte's place in the file to its place in `saved_bytes_`.
  using Shift = int64_t;
  static constexpr Shift kZeros = INT64_MIN;

  // What each byte and page was before its first change in the layer.
  struct Layer {
    FileRangeMap<Shift> bytes;
    FileRangeMap<uint8_t> room;
  };
  struct Pending {
    Step step;
    uint64_t size;
    Layer before;
  };

  void save(const Contents& file, FileRange range);
  // Frees the saved bytes that the layer has in that range.
  void free_saved(const Layer& layer, FileRange range);
  void apply(const Step& step, Layer& layer);
  void put_back(Contents& file, const Layer& layer, FileRange range) const;
  // The oldest is first.
  [[nodiscard]] std::vector<const Layer*> layers() const;

  std::map<Mark, Pending> pending_;
  Layer latest_;
  FileRanges changed_since_sync_began_;
  Contents saved_bytes_;
  FileRanges free_;  // Of `saved_bytes_`, below `saved_size_`.
  uint64_t saved_size_ = 0;
  uint64_t synced_size_;
  Mark last_mark_ = 0;
  Mark last_finished_resize_ = 0;
};

}  // namespace simclock::kernel
