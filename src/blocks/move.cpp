#include "blocks/move.h"

#include <fcntl.h>

#include "base/error.h"

namespace simclock::blocks {
namespace {

namespace fs = std::filesystem;

// Copying a dead block takes about a third as long as a call for each live one.
constexpr uint32_t kMostSlotsReadForOne = 3;

// A pack's file, read from front to back.
class ReadWindow {
 public:
  ReadWindow(const FileDescriptor& file, const fs::path& path) : file_(file), path_(path) {}

  ByteView at(uint32_t start, uint32_t end, bool reads_ahead) {
    if (end > end_) {
      const size_t wanted = reads_ahead ? room_.size() : end - start;
      start_ = start;
      end_ = start + check_call(pread(file_.get(), room_.data(), wanted, start), "read");
    }
    return end <= end_ ? ByteView(room_).subspan(start - start_, end - start)
                       : throw std::runtime_error(damage_to(path_));
  }

 private:
  const FileDescriptor& file_;
  const fs::path& path_;
  Bytes room_ = Bytes(64 << 10);
  uint32_t start_ = 0;
  uint32_t end_ = 0;
};

}  // namespace

Move::Move(Tables& tables, PackNumber like)
    : tables_(tables),
      target_{tables, tables.make_pack(tables.packs[like].writer % Tables::kAnotherHost)},
      made_(tables, target_.number) {}

void Move::copy(PackNumber origin, std::span<const uint32_t> slots, Numbering numbering) {
  const fs::path path = tables_.path_of(tables_.packs[origin].serial);
  const FileDescriptor file = FileDescriptor::open(path, O_RDONLY);
  const bool reads_ahead = slots.size() * kMostSlotsReadForOne >= tables_.packs[origin].slots;
  ReadWindow window(file, path);
  Block block;
  for (const uint32_t index : slots.first(std::min(slots.size(), kMostSlots - origins_.size()))) {
    for (; numbering == Numbering::kKept && origins_.size() < index; origins_.push_back(kNowhere)) {
      made_.note(kZeros, made_.file.skip());
    }
    const Place place = place_at(origin, index);
    const Slot slot = tables_.slots[place];
    const ByteView bytes = window.at(tables_.start_of(place), slot.end, reads_ahead);
    if (bytes.size() == kBlockBytes ? block_sum(bytes) != slot.sum
                                    : !unpack(bytes, block) || block_sum(block) != slot.sum) {
      throw std::runtime_error(damage_to(path));
    }
    made_.note(slot.block, made_.file.add_stored(bytes, slot.sum));
    origins_.push_back(place);
  }
}

void Move::take_blocks() {
  for (Place place = place_at(target_.number, 0); const Place origin : origins_) {
    if (Entry& entry = tables_.entries[tables_.slots[place].block]; origin != kNowhere) {
      if (const Locked locked(tables_, tables_.shard_of(entry.name).lock); entry.place == origin) {
        ++target().live;
        entry.place = place;
        --tables_.packs[pack_of(origin)].live;
      }
    }
    ++place;
  }
}

}  // namespace simclock::blocks
