#include "blocks/keeper.h"

#include <linux/futex.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/disk_wait.h"
#include "base/error.h"
#include "base/link_counts.h"
#include "base/on_exit.h"
#include "blocks/collection.h"
#include "blocks/move.h"

namespace simclock::blocks {
namespace {

namespace fs = std::filesystem;

// Where blocks are rewritten at random, the first costs 0.7 moves for each that is written, and the second 4.7.
constexpr double kMostStoredForEachUsed = 1.5;
constexpr double kMostStoredOnAFullDisk = 1.1;
// Beyond this, a worker that finds memory full also helps to collect.
constexpr double kMostStoredWhileBehind = 2;
constexpr size_t kSmallPacksForAnyStore = 12;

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
    if (const Pack& pack = tables.packs[number];
        pack.state == Pack::State::kStored && pack.pins == 0 && !pack.is_final) {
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

// Collecting takes room before it gives any, and gives none while a checkpoint has the same packs. So their waste is
// left to the next checkpoint, which gives them heirs. On a disk that is short they are not even merged, and the
// records are left their room in any case.
Emptying choose_within_room(Tables& tables, double most_stored_for_each_used) {
  const bool merges = most_stored_for_each_used == kMostStoredForEachUsed;
  const CollectionLimits limits{most_stored_for_each_used, tables.slots_in_a_full_pack(),
                                merges ? kSmallPacksForAnyStore + 2 * tables.header.writers : SIZE_MAX};
  std::vector<PackUse> uses = uses_of_packs(tables);
  if (choose_packs_to_empty(uses, limits).empty()) {
    return {};
  }
  const auto is_shared = [&](const PackUse& use) {
    const Pack& pack = tables.packs[use.number];
    return pack.is_published && !has_one_name(tables.path_of(pack.serial));
  };
  for (PackUse& use : uses) {
    use.is_shared = use.written > most_stored_for_each_used * use.live && is_shared(use);
  }
  std::vector<PackNumber> chosen = choose_packs_to_empty(uses, limits);
  const auto with_room = [&](RoomFor purpose) {
    uint64_t bytes = 0;
    std::ranges::for_each(chosen, [&](PackNumber number) { bytes += tables.packs[number].live * kBlockBytes; });
    auto room = chosen.empty() ? std::nullopt : Reservation::take(tables.header, purpose, disk_of(tables), bytes);
    return room ? Emptying{chosen, std::move(room)} : Emptying{};
  };
  if (Emptying emptying = with_room(RoomFor::kSpare); emptying.room || chosen.empty()) {
    return emptying;
  }
  std::erase_if(uses, is_shared);
  chosen = choose_packs_to_empty(std::move(uses), limits);
  return with_room(RoomFor::kCompaction);
}

void remove_file_of(Tables& tables, Pack& pack) {
  const fs::path file = tables.path_of(pack.serial);
  const DiskWait waiting(file);
  // Workers may hold it open for long, and it would keep its room.
  empty_if_last_name(file);
  unlink(file.c_str());
  tables.header.stored_bytes -= pack.summary.length;
  ++tables.header.packs_removed;
}

template <class Test>
std::vector<uint32_t> slots_where(const Tables& tables, PackNumber number, Test test) {
  std::vector<uint32_t> slots;
  for (uint32_t slot = 0; slot < tables.packs[number].slots; ++slot) {
    test(place_at(number, slot)) ? slots.push_back(slot) : void();
  }
  return slots;
}

uint64_t bytes_in(const Tables& tables, PackNumber number, std::span<const uint32_t> slots) {
  uint64_t bytes = 0;
  for (const uint32_t slot : slots) {
    bytes += tables.slots[place_at(number, slot)].end - tables.start_of(place_at(number, slot));
  }
  return bytes;
}

// Those of which this thread alone may move blocks, while it exists.
class Claims {
 public:
  explicit Claims(Tables& tables) : tables_(tables) {}
  Claims(const Claims&) = delete;
  ~Claims() {
    std::ranges::for_each(packs_, [this](PackNumber number) { tables_.packs[number].state = Pack::State::kStored; });
  }

  bool try_to_add(PackNumber number) {
    const bool is_added = claim(tables_.packs[number], Pack::State::kStored, Pack::State::kEmptying);
    is_added ? packs_.push_back(number) : void();
    return is_added;
  }
  // For pinned packs that have their files. Adding them in the order of their numbers rules out a deadlock.
  void add(PackNumber number) {
    while (!try_to_add(number)) {
      rest(tables_);
    }
  }
  [[nodiscard]] const std::vector<PackNumber>& packs() const { return packs_; }

 private:
  Tables& tables_;
  std::vector<PackNumber> packs_;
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
  } else if (pack.heir != 0) {
    tables_.unpin(pack.heir);
  } else {
    remove_file_of(tables_, pack);
  }
  tables_.free_pack(number);
  return true;
}

bool Keeper::collect(double most_stored_for_each_used) {
  const Emptying chosen = choose_within_room(tables_, most_stored_for_each_used);
  Claims claims(tables_);
  for (const PackNumber number : chosen.packs) {
    claims.try_to_add(number);
  }
  // One may have been pinned since it was chosen, and have lost its file to an heir.
  std::vector<PackNumber> origins = claims.packs();
  std::erase_if(origins, [this](PackNumber number) { return tables_.packs[number].heir != 0; });
  if (!origins.empty()) {
    Move move(tables_, origins.front());
    for (const PackNumber origin : origins) {
      move.copy(origin, slots_where(tables_, origin, [this](Place place) { return tables_.is_live(place); }));
    }
    move.finish_file();
    move.take_blocks();
  }
  return !chosen.packs.empty();
}

uint64_t Keeper::spare_bytes() const { return room_for(RoomFor::kSpare, disk_of(tables_)); }

void Keeper::await_file(PackNumber number, RoomFor purpose) {
  const Pack& pack = tables_.packs[number];
  ensure(pack.pins > 0 && pack.state != Pack::State::kOpen, "a pack was published that no listing has");
  while (!write(number, Haste::kNone, purpose) && pack.buffer != 0) {
    rest(tables_);
  }
}

PackNumber Keeper::pack_as_listed(PackNumber number) {
  Pack& pack = tables_.packs[number];
  if (pack.listed_as == pack.id) {
    return number;
  }
  Claims claims(tables_);
  claims.add(number);
  if (pack.heir == 0 && pack.listed_as != pack.id && !make_heir(number)) {
    // Its own file has all that the heir would have had.
    pack.id = pack.listed_as.load();
  }
  return pack.heir != 0 ? pack.heir.load() : number;
}

bool Keeper::make_heir(PackNumber number) try {
  Pack& pack = tables_.packs[number];
  // In this order, since a block that is listed is marked before it can die.
  const std::vector<uint32_t> slots =
      slots_where(tables_, number, [this](Place place) { return tables_.is_live(place) || tables_.is_listed(place); });
  // It frees the old file only if no checkpoint has that.
  const auto room = Reservation::take(tables_.header, pack.is_published ? RoomFor::kSpare : RoomFor::kCompaction,
                                      disk_of(tables_), bytes_in(tables_, number, slots));
  if (!room) {
    return false;
  }
  Move move(tables_, number);
  move.copy(number, slots, Move::Numbering::kKept);
  move.finish_file();
  move.target().id = move.target().listed_as = pack.listed_as.load();
  move.target().is_final = pack.is_final.load();
  ++move.target().pins;
  move.take_blocks();
  pack.heir = move.number();
  remove_file_of(tables_, pack);
  return true;
} catch (const std::system_error& error) {
  return is_lack_of_room(error) ? false : throw;
}

std::optional<Reservation> Keeper::room_to_gather(PackNumber number, std::span<const uint32_t> slots) {
  const Pack& pack = tables_.packs[number];
  const uint64_t used_bytes = bytes_in(tables_, number, slots);
  const uint64_t all_bytes = tables_.slots[place_at(number, pack.slots - 1)].end;
  if (pack.is_final || 2 * used_bytes >= all_bytes) {
    return std::nullopt;
  }
  // Gathering only spares room later, so it must not take what the catalog, the parity and the records need now.
  // A pack that is nearly all waste is worth more of the room, since other hosts would have to take that waste too.
  const RoomFor purpose = 8 * used_bytes < all_bytes ? RoomFor::kCompaction : RoomFor::kSpare;
  return Reservation::take(tables_.header, purpose, disk_of(tables_), used_bytes);
}

bool Keeper::gather_final_blocks(const SlotsByPack& wanted) {
  for (const auto& [number, slots] : wanted) {
    await_file(number, RoomFor::kRecords);
  }
  bool have_stayed = true;
  for (auto next = wanted.begin(); next != wanted.end();) {
    Claims claims(tables_);
    SlotsByPack leaving;
    std::vector<Reservation> room;
    for (size_t count = 0; next != wanted.end() && count + next->second.size() <= kMostSlots; ++next) {
      const PackNumber number = next->first;
      claims.add(number);
      // Another worker may have gathered some of them meanwhile.
      std::vector<uint32_t> slots = next->second;
      have_stayed &= std::erase_if(slots, [&](uint32_t slot) { return !tables_.is_live(place_at(number, slot)); }) == 0;
      if (slots.empty()) {
        continue;
      }
      if (auto reserved = room_to_gather(number, slots)) {
        room.push_back(std::move(*reserved));
        count += slots.size();
        leaving.emplace(number, std::move(slots));
      } else {
        tables_.packs[number].is_final = true;
      }
    }
    have_stayed &= leaving.empty() || !move_to_a_final_pack(leaving);
  }
  return have_stayed;
}

bool Keeper::move_to_a_final_pack(const SlotsByPack& leaving) try {
  Move move(tables_, leaving.begin()->first);
  for (const auto& [number, slots] : leaving) {
    move.copy(number, slots);
  }
  move.finish_file();
  move.target().is_final = true;
  move.take_blocks();
  return true;
} catch (const std::system_error& error) {
  for (const auto& [number, slots] : leaving) {
    tables_.packs[number].is_final = true;
  }
  return is_lack_of_room(error) ? false : throw;
}

uint64_t Keeper::unwritten_bytes(PackNumber number) const {
  return tables_.packs[number].buffer != 0 ? tables_.packs[number].slots * kBlockBytes : 0;
}

PackSummary Keeper::publish(PackNumber number, const fs::path& as, RoomFor purpose) {
  await_file(number, purpose);
  Pack& pack = tables_.packs[pack_as_listed(number)];
  pack.is_published = true;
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
