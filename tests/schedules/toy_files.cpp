#include "schedules/toy_files.h"

#include <gtest/gtest.h>

#include "base/disk_reserve.h"
#include "base/on_exit.h"
#include "blocks/adoption.h"
#include "schedules/toy_guests.h"

namespace simclock::schedules {
namespace {

namespace fs = std::filesystem;

// Enough for two hosts to merge their packs, and for the dead ones to be collected.
constexpr size_t kBlocksInAFile = 200;
constexpr size_t kBlocksRewritten = 60;

// It compresses, so that the fake disks stay small.
blocks::Block block_of(uint64_t number) {
  blocks::Block block{};
  copy_bytes(bytes_of(number), &block[number % 64 * 8]);
  return block;
}

// A lost worker would hide a block that was freed too soon, since the run recovers from that.
void expect_excuse_for(const std::string& failure) {
  const Disk& disk = world().machine().disk;
  EXPECT_TRUE(disk.has_been_harmed) << "a guest's file is lost, on a sound disk: " << failure;
}

template <class Work>
auto on_trust(Work work) try {
  return work();
} catch (const std::runtime_error& error) {
  const auto* of_system = dynamic_cast<const std::system_error*>(&error);
  of_system != nullptr&& is_lack_of_room(*of_system) ? void() : expect_excuse_for(error.what());
  throw;
}

}  // namespace

ToyFiles::ToyFiles(const engine::HostJob& job, std::function<void(engine::EngineEvent)> on_event)
    : on_event_([on_event = std::move(on_event)](engine::EngineEvent event) {
        expect_excuse_for(std::get<engine::Broken>(event).reason);
        on_event(std::move(event));
      }),
      keeper_(job, 1, on_event_) {}

void ToyFiles::check(const File& file, size_t first, size_t count) {
  Bytes bytes(count * blocks::kBlockBytes);
  const OnExit close([this] { open_.clear(); });
  on_trust([&] { keeper_.store().read(std::span(file.blocks).subspan(first, count), bytes, *this); });
  for (size_t index = 0; index < count; ++index) {
    const blocks::Block expected = block_of(file.contents[first + index]);
    ASSERT_EQ(std::memcmp(expected.data(), &bytes[index * expected.size()], expected.size()), 0)
        << "a guest reads what it has not written";
  }
}

void ToyFiles::restore(GuestId guest, const ToyFileImage& image, const engine::RestorePoint& point) {
  File& file = files_[guest] = {image.contents, std::vector<blocks::BlockId>(image.places.size())};
  on_trust([&] {
    blocks::Adoption adoption(keeper_.store(), [&](blocks::PackId pack) {
      const auto path = std::ranges::find(point.packs, std::optional(pack), engine::pack_at);
      return path != point.packs.end() ? *path : "a pack that the workers were started without";
    });
    adoption.begin(image.packs, guest);
    adoption.adopt(image.places, file.blocks);
  });
  check(file, 0, file.blocks.size());
  ++toy_guests().files_restored;
}

void ToyFiles::run(GuestId guest, int64_t interval, uint64_t link) {
  const blocks::Store& store = keeper_.store();
  File& file = files_[guest];
  const size_t count = file.blocks.empty() ? kBlocksInAFile : mix64(link) % kBlocksRewritten;
  file.blocks.resize(kBlocksInAFile);
  file.contents.resize(kBlocksInAFile);
  for (size_t done = 0; done < count; ++done) {
    const size_t at = count == kBlocksInAFile ? done : mix64(link + done + 1) % kBlocksInAFile;
    const uint64_t number = mix64(done % 2 == 0 ? link ^ done : interval * kBlocksInAFile + done);
    std::optional<blocks::BlockId> block;
    while (!(block = store.put(block_of(number).data(), guest))) {
      on_trust([&] { blocks::Keeper(store).make_room(); });
    }
    store.release(std::exchange(file.blocks[at], *block));
    file.contents[at] = number;
  }
  constexpr size_t kBlocksRead = 20;
  check(file, link % (kBlocksInAFile - kBlocksRead), kBlocksRead);
}

std::map<GuestId, ToyFileImage> ToyFiles::save(const std::vector<GuestId>& guests, const fs::path& folder,
                                               engine::CheckpointWritten& answer) {
  blocks::Listing listing(keeper_.store());
  std::map<GuestId, ToyFileImage> images;
  for (const GuestId guest : guests) {
    ToyFileImage& image = images[guest] = {files_[guest].contents};
    std::ranges::transform(files_[guest].blocks, std::back_inserter(image.places),
                           std::bind_front(&blocks::Listing::place_of, &listing));
    image.packs = listing.take_packs();
    std::ranges::for_each(image.packs, [&](const auto& pack) { answer.packs[guest].insert(pack.second); });
  }
  const engine::CheckpointWritten report{.at = answer.at, .block_packs = listing.pinned()};
  const OnExit unpin([&] { keeper_.unpin(report.block_packs); });
  keeper_.add_to_checkpoint(report, folder, [&](engine::WrittenPack pack) {
    pack.name = folder / pack.name;
    answer.pieces.push_back(std::move(pack));
  });
  return images;
}

void ToyFiles::drop(GuestId guest) {
  std::ranges::for_each(files_[guest].blocks, [this](blocks::BlockId block) { keeper_.store().release(block); });
  files_.erase(guest);
}

}  // namespace simclock::schedules
