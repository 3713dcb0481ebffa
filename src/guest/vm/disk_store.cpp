#include "guest/vm/disk_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "guest/kernel/files/storage/host_blocks.h"
#include "guest/world.h"

namespace simclock::vm {
namespace {

std::vector<kernel::FileRange> lay_out_disks(const scenario::Guest& guest) {
  constexpr uint64_t kAlignment = 2048;
  std::vector<kernel::FileRange> all;
  for (size_t disk = 0; disk < guest.disk_count(); ++disk) {
    const uint64_t first = all.empty() ? 0 : (all.back().upper() / kAlignment + 1) * kAlignment;
    all.emplace_back(first, first + guest.disk_numbered(disk).size / DiskFile::kSectorBytes);
  }
  return all;
}

bool is_raw(const scenario::Guest& guest, size_t disk) { return disk > 0 && guest.disks[disk - 1].is_raw; }

bool is_torn(const scenario::Guest& guest, size_t disk) {
  return guest.disk_numbered(disk).crash == scenario::Disk::Crash::kTorn;
}

bool may_lose_power(const scenario::Guest& guest) {
  return guest::world().scenario().may_branch ||
         std::ranges::count(guest.events, scenario::GuestEvent::Kind::kKill, &scenario::GuestEvent::kind) > 0;
}

}  // namespace

DiskStore::DiskStore(GuestId id)
    : id_(id), sectors_(lay_out_disks(guest())), file_(id), are_blank_(guest().disk_count(), 1) {
  for (size_t disk = 0; disk < guest().disk_count(); ++disk) {
    faults_.emplace_back(id, file_, is_torn(guest(), disk));
    if (is_raw(guest(), disk) && may_lose_power(guest())) {
      faults_.back().watch_all(sectors_[disk]);
    }
  }
}

const scenario::Guest& DiskStore::guest() const { return guest::world().scenario().guests[id_]; }

std::string DiskStore::describe() const {
  std::string text;
  for (size_t disk = 0; disk < sectors_.size(); ++disk) {
    text += fmt::format("{}:{}:{}:{:d}:{:d}", disk == 0 ? "sda" : "," + guest().disks[disk - 1].device,
                        sectors_[disk].lower(), boost::icl::length(sectors_[disk]), is_raw(guest(), disk),
                        guest().disk_numbered(disk).seek > 0ns);
  }
  return text;
}

std::vector<uint8_t> DiskStore::take_which_are_blank() {
  return std::exchange(are_blank_, std::vector<uint8_t>(are_blank_.size()));
}

void DiskStore::empty(size_t disk) {
  file_.erase(sectors_.at(disk).lower(), sectors_[disk].upper());
  are_blank_[disk] = 1;
}

std::vector<TornSectors> DiskStore::lose_power(const guest::Tear& tear, Instant at) {
  std::vector<TornSectors> torn;
  torn.reserve(faults_.size());
  for (size_t disk = 0; disk < faults_.size(); ++disk) {
    torn.push_back(faults_[disk].tear(is_torn(guest(), disk) ? std::optional(tear) : std::nullopt, at));
  }
  return torn;
}

void DiskStore::flip(uint64_t bit) {
  const auto disk = std::ranges::upper_bound(sectors_, bit / 8 / DiskFile::kSectorBytes, {}, &kernel::FileRange::upper);
  faults(disk - sectors_.begin()).flip(bit);
}

std::vector<kernel::BlockList*> DiskStore::block_lists() {
  std::vector<kernel::BlockList*> lists{&file_.blocks()};
  for (DiskFaults& faults : faults_) {
    lists.push_back(&faults.blocks());
  }
  return lists;
}

void DiskStore::save(ByteSink& image) {
  kernel::close_removed_packs();
  for (const kernel::BlockList* list : block_lists()) {
    list->save(image, false);
  }
}

void DiskStore::restore(ByteSource& image) {
  for (kernel::BlockList* list : block_lists()) {
    list->restore(image);
  }
}

}  // namespace simclock::vm
