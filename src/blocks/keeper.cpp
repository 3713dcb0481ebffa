#include "blocks/keeper.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/disk_wait.h"
#include "base/error.h"
#include "base/link_counts.h"
#include "base/on_exit.h"
#include "blocks/collection.h"
#include "blocks/index.h"

namespace simclock::blocks {
namespace {

namespace fs = std::filesystem;

// Where blocks are rewritten at random, the first costs 0.7 moves for each that is written, and the second 4.7.
constexpr double kMostStoredForEachUsed = 1.5;
constexpr double kMostStoredOnAFullDisk = 1.1;
// Beyond this, a worker that finds memory full also helps to collect.
constexpr double kMostStoredWhileBehind = 2;
constexpr size_t kSmallPacksForAnyStore = 12;
// Copying a dead block takes about a third as long as a call for each live one.
constexpr uint32_t kMostSlotsReadForOne = 3;

bool claim(Pack& pack, Pack::State from, Pack::State to) { return pack.state.compare_exchange_strong(from, to); }

fs::path disk_of(const Tables& tables) { return fs::path(tables.header.folder.data()).parent_path(); }

bool has_one_name(const fs::path& file) {
  struct stat status {};
  return lstat(file.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink == 1;
}

// A pinned pack may be only partly adopted, and could not be removed yet.
std::vector<PackUse> uses_of_packs(const Tables& tables) {
  std::vector<PackUse> uses;
  for (PackNumber number = tables.header.last_pack; number > 0; --number) {
    if (const Pack& pack = tables.packs[number]; pack.state == Pack::State::kStored && pack.pins == 0) {
      const PackUse use{number,    pack.writer,     pack.written,
                        pack.live, pack.is_thinned, pack.writer == Tables::kAnotherHost};
      if (use.live > 0 && use.written > 0) {
        uses.push_back(use);
      }
    }
  }
  return uses;
}

struct Emptying {
  std::vector<PackNumber> packs;
  std::optional<Reservation> room;
};

// Collecting takes room before it gives any, and gives none while a checkpoint has the same packs. So on a disk that is
// short it empties only other packs, and even then leaves the records their room.
Emptying choose_within_room(Tables& tables, double most_stored_for_each_used) {
  const bool merges = most_stored_for_each_used == kMostStoredForEachUsed;
  const CollectionLimits limits{most_stored_for_each_used, tables.slots_in_a_full_pack(),
                                merges ? kSmallPacksForAnyStore + 2 * tables.header.writers : SIZE_MAX};
  std::vector<PackUse> uses = uses_of_packs(tables);
  std::vector<PackNumber> chosen = choose_packs_to_empty(uses, limits);
  if (chosen.empty()) {
    return {};
  }
  const auto with_room = [&](RoomFor purpose) {
    uint64_t bytes = 0;
    std::ranges::for_each(chosen, [&](PackNumber number) { bytes += tables.packs[number].live * kBlockBytes; });
    auto room = chosen.empty() ? std::nullopt : Reservation::take(tables.header, purpose, disk_of(tables), bytes);
    return room ? Emptying{chosen, std::move(room)} : Emptying{};
  };
  if (Emptying emptying = with_room(RoomFor::kSpare); emptying.room) {
    return emptying;
  }
  std::erase_if(uses,
                [&](const PackUse& use) { return !has_one_name(tables.path_of(tables.packs[use.number].serial)); });
  chosen = choose_packs_to_empty(std::move(uses), limits);
  return with_room(RoomFor::kCompaction);
}

// Workers may hold it open for long, and it would keep its room.
void empty_and_remove(const fs::path& file) {
  const DiskWait waiting(file);
  empty_if_last_name(file);
  unlink(file.c_str());
}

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

// A pack's file, which is removed unless it is finished.
class NewPack {
 public:
  NewPack(Tables& tables, PackNumber number)
      : tables_(tables),
        number_(number),
        waiting_(tables.path_of(tables.packs[number].serial)),
        path_(tables.make_folder_for(tables.packs[number])),
        file(path_) {}
  NewPack(const NewPack&) = delete;
  ~NewPack() {
    if (!is_finished_) {
      unlink(path_.c_str());
    }
  }

  void note(BlockId block, const Listed& listed) {
    tables_.slots[place_at(number_, slots_++)] = {block, listed.end, listed.sum};
    written_ += block != kZeros ? 1 : 0;
  }

  void finish() {
    Pack& pack = tables_.packs[number_];
    pack.summary = file.finish();
    is_finished_ = true;
    pack.slots = slots_;
    pack.written = written_;
    tables_.header.stored_bytes += pack.summary.length;
  }

 private:
  Tables& tables_;
  PackNumber number_;
  DiskWait waiting_;
  fs::path path_;
  uint32_t slots_ = 0;
  uint32_t written_ = 0;
  bool is_finished_ = false;

 public:
  PackFileWriter file;
};

}  // namespace

// Room comes first. If that leaves packs waiting, their writers see to them, and so are held back.
bool Keeper::work() {
  if (tables_.header.is_abandoned) {
    throw Abandoned();
  }
  return remove_dead() || collect(kMostStoredWhileBehind) || write_one(Haste::kNone) || collect(kMostStoredForEachUsed);
}

void Keeper::make_room() {
  if (!remove_dead() && !collect(kMostStoredWhileBehind) && !write_one(Haste::kSomeoneWaits)) {
    rest(tables_);
  }
}

bool Keeper::write_one(Haste haste) {
  PackNumber oldest = 0;
  uint32_t full_ones = 0;
  for (PackNumber number = tables_.header.last_pack; number > 0; --number) {
    if (const Pack& pack = tables_.packs[number]; pack.state == Pack::State::kSealed) {
      oldest = oldest == 0 || pack.serial < tables_.packs[oldest].serial ? number : oldest;
      full_ones += pack.slots == pack.most_slots ? 1 : 0;
    }
  }
  if (oldest != 0) {
    write(oldest, full_ones > 1 + tables_.header.writers / 2 ? Haste::kSomeoneWaits : haste);
  }
  return oldest != 0;
}

bool Keeper::write(PackNumber number, Haste haste, RoomFor purpose) {
  Pack& pack = tables_.packs[number];
  if (!claim(pack, Pack::State::kSealed, Pack::State::kBusy)) {
    return false;
  }
  Pack::State outcome = Pack::State::kSealed;
  const OnExit tell([&] { pack.state = outcome; });
  const Reservation room = reserve(purpose, unwritten_bytes(number));
  NewPack made(tables_, number);
  for (uint32_t slot = 0; slot < pack.slots; ++slot) {
    const BlockId block = tables_.slots[place_at(number, slot)].block;
    if (block == kZeros) {
      made.note(block, made.file.skip());
    } else {
      made.note(block, made.file.add({tables_.block_in(pack.buffer, slot), kBlockBytes}, haste == Haste::kNone));
      tables_.hints.note_block(tables_.block_in(pack.buffer, slot));
    }
  }
  made.finish();
  tables_.free_buffer_of(pack);
  outcome = Pack::State::kStored;
  return true;
}

// Others may be freeing room, or may take less than they have reserved. So only a look beside no such work is final.
Reservation Keeper::reserve(RoomFor purpose, uint64_t bytes) {
  for (;;) {
    const uint64_t settled = tables_.header.settled_bytes;
    if (auto reservation = Reservation::take(tables_.header, purpose, disk_of(tables_), bytes)) {
      return std::move(*reservation);
    }
    if (!remove_dead() && !collect(kMostStoredOnAFullDisk)) {
      tables_.header.reserved_bytes == settled ? throw NoRoom(purpose) : rest(tables_);
    }
  }
}

bool Keeper::remove_dead() {
  bool has_removed = false;
  for (PackNumber number = tables_.header.last_pack; number > 0; --number) {
    has_removed |= tables_.packs[number].live == 0 && remove_if_dead(number);
  }
  return has_removed;
}

bool Keeper::remove_if_dead(PackNumber number) {
  Pack& pack = tables_.packs[number];
  if (pack.state == Pack::State::kFree) {
    return false;
  }
  // Only one that is open or pinned can gain a block.
  std::optional<Reservation> removal;
  {
    const Locked locked(tables_, pack.lock);
    if (pack.pins > 0 || pack.live > 0) {
      return false;
    }
    if (pack.state == Pack::State::kStored) {
      removal.emplace(Reservation::for_removal(tables_.header));
    }
    if (!claim(pack, Pack::State::kSealed, Pack::State::kFree) &&
        !claim(pack, Pack::State::kStored, Pack::State::kFree)) {
      return false;
    }
  }
  if (pack.buffer != 0) {
    tables_.free_buffer_of(pack);
  } else {
    empty_and_remove(tables_.path_of(pack.serial));
    tables_.header.stored_bytes -= pack.summary.length;
    ++tables_.header.packs_removed;
  }
  tables_.free_pack(number);
  return true;
}

bool Keeper::collect(double most_stored_for_each_used) {
  Emptying emptying = choose_within_room(tables_, most_stored_for_each_used);
  std::vector<PackNumber>& chosen = emptying.packs;
  const bool has_work = !chosen.empty();
  std::erase_if(chosen, [this](PackNumber number) {
    return !claim(tables_.packs[number], Pack::State::kStored, Pack::State::kEmptying);
  });
  if (!chosen.empty()) {
    const OnExit hand_back([&] {
      std::ranges::for_each(chosen, [this](PackNumber number) { tables_.packs[number].state = Pack::State::kStored; });
    });
    move_blocks_out_of(chosen);
  }
  return has_work;
}

void Keeper::move_blocks_out_of(const std::vector<PackNumber>& packs) {
  const PackNumber number = tables_.make_pack(tables_.packs[packs.front()].writer % Tables::kAnotherHost);
  Pack& target = tables_.packs[number];
  // If it is not finished it has no blocks, and is removed like any other.
  const OnExit tell([&] { target.state = Pack::State::kStored; });
  NewPack made(tables_, number);
  std::vector<Place> origins;
  for (const PackNumber origin : packs) {
    const Pack& pack = tables_.packs[origin];
    const fs::path path = tables_.path_of(pack.serial);
    const FileDescriptor file = FileDescriptor::open(path, O_RDONLY);
    ReadWindow window(file, path);
    Block block;
    for (Place place = place_at(origin, 0); place - place_at(origin, 0) < pack.slots; ++place) {
      const Slot slot = tables_.slots[place];
      if (slot.block == kZeros || tables_.entries[slot.block].place != place || origins.size() == kMostSlots) {
        continue;
      }
      const ByteView bytes =
          window.at(tables_.start_of(place), slot.end, pack.live * kMostSlotsReadForOne >= pack.slots);
      if (bytes.size() == kBlockBytes ? block_sum(bytes) != slot.sum
                                      : !unpack(bytes, block) || block_sum(block) != slot.sum) {
        throw std::runtime_error(damage_to(path));
      }
      made.note(slot.block, made.file.add_stored(bytes, slot.sum));
      origins.push_back(place);
    }
  }
  made.finish();
  for (Place place = place_at(number, 0); const Place origin : origins) {
    Entry& entry = tables_.entries[tables_.slots[place].block];
    if (const Locked locked(tables_, tables_.shard_of(entry.name).lock); entry.place == origin) {
      ++target.live;
      entry.place = place;
      --tables_.packs[pack_of(origin)].live;
    }
    ++place;
  }
}

uint64_t Keeper::unwritten_bytes(PackNumber number) const {
  return tables_.packs[number].buffer != 0 ? tables_.packs[number].slots * kBlockBytes : 0;
}

PackSummary Keeper::publish(PackNumber number, const fs::path& as, RoomFor purpose) {
  Pack& pack = tables_.packs[number];
  ensure(pack.pins > 0 && pack.state != Pack::State::kOpen, "a pack was published that no listing has");
  while (!write(number, Haste::kNone, purpose) && pack.buffer != 0) {
    rest(tables_);
  }
  const fs::path path = tables_.path_of(pack.serial);
  const DiskWait waiting(path);
  const PackSummary summary = pack.summary.checksum != 0 ? pack.summary : PackFile(path).summarise();
  try {
    share_file(path, as);
  } catch (const std::system_error& error) {
    error.code().value() == EEXIST ? void() : throw;
  }
  return summary;
}

void Keeper::unpin(PackNumber number) { tables_.unpin(number); }

uint32_t Keeper::rings() const { return tables_.header.bell; }

void Keeper::await_ring(uint32_t rings) const { syscall(SYS_futex, &tables_.header.bell, FUTEX_WAIT, rings, nullptr); }

void Keeper::ring() { tables_.ring(); }

void Keeper::abandon() {
  tables_.header.is_abandoned = true;
  tables_.ring();
}

}  // namespace simclock::blocks
