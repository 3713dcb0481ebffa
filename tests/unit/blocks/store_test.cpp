#include "blocks/store.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <deque>
#include <set>
#include <thread>

#include "base/disk_reserve.h"
#include "base/random.h"
#include "blocks/adoption.h"
#include "blocks/keeper.h"
#include "blocks/merger.h"
#include "modelled_file.h"
#include "support/scratch_folder.h"

namespace simclock::blocks {
namespace {

namespace fs = std::filesystem;

// What a checkpoint has of a file.
struct Saved {
  Saved(
      File& file, fs::path into, const std::function<void()>& meanwhile = [] {})
      : folder(std::move(into)), numbers(file.numbers) {
    Listing listing(file.store);
    std::ranges::transform(file.blocks, std::back_inserter(places), std::bind_front(&Listing::place_of, &listing));
    packs = listing.take_packs();
    meanwhile();
    fs::create_directory(folder);
    for (Keeper keeper(file.store); const auto& [number, id] : packs) {
      const PackSummary summary = keeper.publish(number, path_of(id));
      const std::string bytes = read_file(path_of(id));
      EXPECT_EQ(summary.length, bytes.size());
      EXPECT_EQ(summary.checksum, hash64(as_view(bytes)));
      keeper.unpin(number);
    }
  }

  [[nodiscard]] fs::path path_of(PackId pack) const { return folder / std::to_string(pack); }
  void restore(File& file) const {
    Adoption adoption(file.store, std::bind_front(&Saved::path_of, this));
    adoption.begin(packs, 0);
    file.fill(0);
    adoption.adopt(places, file.blocks);
    file.numbers = numbers;
  }

  fs::path folder;
  std::vector<uint64_t> numbers;
  std::vector<Place> places;
  PackIds packs;
};

class Blocks : public ::testing::Test {
 protected:
  static constexpr uint32_t kWriters = 4;

  [[nodiscard]] std::vector<fs::path> live_packs() const {
    std::vector<fs::path> packs;
    for (const auto& entry : fs::recursive_directory_iterator(folder_.path)) {
      if (entry.path().parent_path().filename().string().starts_with("blocks-")) {
        packs.push_back(entry.path());
      }
    }
    return packs;
  }

  // A file with several names counts once.
  [[nodiscard]] uint64_t distinct_bytes() const {
    double bytes = 0;
    for (const auto& entry : fs::recursive_directory_iterator(folder_.path)) {
      bytes += entry.is_regular_file() ? static_cast<double>(entry.file_size()) / entry.hard_link_count() : 0;
    }
    return bytes;
  }

  ScratchFolder folder_;
  FileDescriptor memory_ = Store::create(folder_.path, kWriters);
  Random random_{1, "blocks"};
};

TEST_F(Blocks, AreKeptOnceForAllWritersAndGoWithTheirLastReference) {
  File first(memory_, 0, 20 * kBlocksInAMiB);
  File second(memory_, 1, first.blocks.size());
  first.fill(1);
  second.fill(1);
  EXPECT_EQ(first.blocks, second.blocks);
  EXPECT_EQ(first.store.bytes_owned_by(0), 20 * kMiB);
  EXPECT_EQ(first.store.bytes_owned_by(1), 0);
  first.fill(0);
  first.settle();
  EXPECT_GT(bytes_taken_by(folder_.path), 10 * kMiB);
  EXPECT_TRUE(second.is_right());
  second.fill(0);
  first.settle();
  EXPECT_TRUE(live_packs().empty());
  EXPECT_EQ(first.store.bytes_on_disk() + first.store.bytes_owned_by(0), 0);
}

TEST_F(Blocks, ThatDieYoungNeverReachTheDisk) {
  File log(memory_, 0, 8);
  for (uint64_t number = 1; number < 20 * kBlocksInAMiB; ++number) {
    log.write(number % 8, number);
    log.settle();
    ASSERT_EQ(log.store.bytes_on_disk(), 0);
  }
  EXPECT_TRUE(log.is_right());
}

// XXH3 multiplies the halves of each word, after its key has been applied. Where one half equals the key, two stripes
// can trade what the other half adds.
TEST_F(Blocks, StayApartThoughTheirSumsCollide) {
  std::array<Block, 2> twins{};
  for (size_t twin = 0; twin < twins.size(); ++twin) {
    for (const size_t stripe : {0, 1}) {
      copy_bytes({&XXH3_kSecret[stripe * 8], 4}, &twins[twin][stripe * 64]);
    }
    twins[twin][twin * 64 + 4] = 1;
  }
  ASSERT_EQ(block_sum(twins[0]), block_sum(twins[1]));
  File file(memory_, 0, 0);
  EXPECT_NE(file.put(twins[0]), file.put(twins[1]));
}

TEST_F(Blocks, DifferInNameByAnyOneBit) {
  NameKey key;
  key.draw();
  Block block{};
  std::set<uint64_t> names;
  for (size_t bit = 0; bit < 8 * kBlockBytes; ++bit) {
    block[bit / 8] = 1 << bit % 8;
    names.insert(key.name_of(block.data()).low);
    block[bit / 8] = 0;
  }
  EXPECT_EQ(names.size(), 8 * kBlockBytes);
}

TEST_F(Blocks, RewrittenAtRandomTakeBoundedRoom) {
  constexpr uint64_t kSize = 32 * kMiB;
  File file(memory_, 0, kSize / kBlockBytes);
  for (uint64_t step = 0; step < 8 * file.blocks.size(); ++step) {
    file.write(step < file.blocks.size() ? step : random_.below(file.blocks.size()), 3 * step + 1);
    if (step % 256 == 0) {
      file.settle();
      ASSERT_LT(bytes_taken_by(folder_.path), 1.5 * kSize + 5 * kMiB);
    }
  }
  EXPECT_TRUE(file.is_right());
}

// A host has two checkpoints until the later one counts, and so has the host with their copies.
TEST_F(Blocks, RewrittenAtRandomTakeTwiceTheirSizeInTwoCheckpoints) {
  constexpr uint64_t kSize = 48 * kMiB;
  for (const size_t percent : {10, 35, 200}) {
    File file(Store::create(folder_.path, 1), 0, kSize / kBlockBytes);
    uint64_t number = 1;
    const auto write = [&](size_t at) {
      file.write(at, number += 3);
      number % 256 == 0 ? file.settle() : void();
    };
    for (size_t at = 0; at < file.blocks.size(); ++at) {
      write(at);
    }
    Saved last(file, folder_.path / "0");
    for (int round = 1; round <= (percent < 100 ? 6 : 2); ++round) {
      for (size_t changes = 0; changes < file.blocks.size() * percent / 100; ++changes) {
        write(random_.below(file.blocks.size()));
      }
      Saved next(file, folder_.path / std::to_string(round));
      file.settle();
      ASSERT_LT(distinct_bytes(), (percent == 10   ? 1.7
                                   : percent == 35 ? 1.95
                                                   : 2.1) *
                                      kSize)
          << percent << "% in round " << round;
      fs::remove_all(std::exchange(last, std::move(next)).folder);
    }
    last.restore(file);
    EXPECT_TRUE(file.is_right());
    file.fill(0);
    file.settle();
    fs::remove_all(last.folder);
  }
}

TEST_F(Blocks, ThatDieOrMoveAfterTheirListingAreInTheirPacksHeir) {
  File file(memory_, 0, 10 * kBlocksInAMiB);
  File other(memory_, 1, file.blocks.size());
  file.fill(1);
  other.fill(1);
  file.settle();
  for (size_t at = 0; at < file.blocks.size(); ++at) {
    at % 4 != 0 ? file.write(at, 0) : void();
    at % 4 != 1 ? other.write(at, 0) : void();
  }
  const uint64_t before = file.store.bytes_on_disk();
  std::optional<Saved> late;
  const Saved saved(file, folder_.path / "saved", [&] {
    file.fill(0);
    late.emplace(other, folder_.path / "saved");
  });
  file.settle();
  EXPECT_LT(distinct_bytes(), 0.8 * before);
  EXPECT_TRUE(other.is_right());
  for (const Saved* each : {&saved, &std::as_const(*late)}) {
    File elsewhere(Store::create(folder_.path, 1), 0, file.blocks.size());
    each->restore(elsewhere);
    EXPECT_TRUE(elsewhere.is_right());
  }
}

TEST_F(Blocks, ThatDieWakeAKeeperBeforeHalfAreDead) {
  File file(memory_, 0, 64 * kBlocksInAMiB);
  file.fill(1);
  file.settle();
  const uint64_t before = file.store.bytes_on_disk();
  const uint32_t rings = Keeper(file.store).rings();
  for (size_t at = 0; at < file.blocks.size(); ++at) {
    at % 20 < 9 ? file.write(at, 0) : void();
  }
  if (Keeper(file.store).rings() != rings) {
    file.settle();
  }
  EXPECT_LT(file.store.bytes_on_disk(), before * 0.95);
  EXPECT_TRUE(file.is_right());
}

TEST_F(Blocks, OfManyCheckpointsComeToLieInFewPacks) {
  File file(memory_, 0, 200);
  for (size_t at = 0; at < file.blocks.size(); ++at) {
    file.write(at, at + 1);
    fs::remove_all(Saved(file, folder_.path / "saved").folder);
    file.settle();
    // One is large enough to be left alone.
    ASSERT_LE(live_packs().size(), 12 + 2 * kWriters + 1);
  }
  EXPECT_TRUE(file.is_right());
}

TEST_F(Blocks, ThatWereListedArePublishedThoughAllHaveDied) {
  File file(memory_, 0, 10 * kBlocksInAMiB);
  file.fill(1);
  const Saved saved(file, folder_.path / "saved", [&] {
    file.fill(1'000'000);
    file.fill(0);
    file.settle();
  });
  file.settle();
  EXPECT_TRUE(live_packs().empty());
  saved.restore(file);
  EXPECT_TRUE(file.is_right());
  // Nothing was copied, and the same packs can be passed on.
  EXPECT_EQ(bytes_taken_by(folder_.path), 0);
  const Saved again(file, folder_.path / "again");
  EXPECT_EQ(again.packs.size(), saved.packs.size());
  std::ranges::for_each(again.packs, [&](const auto& pack) { EXPECT_TRUE(fs::exists(saved.path_of(pack.second))); });
}

TEST_F(Blocks, OfTwoHostsBecomeOneWhereTheyMeet) {
  File here(memory_, 0, 10 * kBlocksInAMiB);
  File there(Store::create(folder_.path, 1), 0, here.blocks.size());
  here.fill(1);
  there.fill(1);
  File moved(memory_, 1, here.blocks.size());
  Saved(there, folder_.path / "saved").restore(moved);
  EXPECT_EQ(moved.blocks, here.blocks);
}

TEST_F(Blocks, ThatACopyOfAnEarlierHostsPackHasAreUsedFromThere) {
  File first(memory_, 0, 20 * kBlocksInAMiB);
  File second(Store::create(folder_.path, 1, 1), 0, first.blocks.size());
  // None of these compresses.
  for (size_t at = 0; at < second.blocks.size(); ++at) {
    first.write(at, 3 * at + 1);
    second.write(at, 3 * at + 1 + at % 2);
  }
  const Saved copy(first, folder_.path / "copy");
  {
    Merger merger(second.store);
    for (const auto& [number, id] : copy.packs) {
      EXPECT_TRUE(Merger::gives_way_to(second.store, id));
      EXPECT_FALSE(Merger::gives_way_to(first.store, id));
      merger.merge(id, copy.path_of(id));
    }
  }
  second.settle();
  const Saved saved(second, folder_.path / "saved");
  EXPECT_NEAR(second.store.bytes_on_disk(), 1.5 * first.store.bytes_on_disk(), 0.5 * kMiB);
  std::ranges::for_each(copy.packs, [&](const auto& pack) { EXPECT_TRUE(fs::exists(saved.path_of(pack.second))); });
  first.fill(0);
  first.settle();
  fs::remove_all(copy.folder);
  EXPECT_TRUE(second.is_right());
  saved.restore(first);
  EXPECT_TRUE(first.is_right());
}

TEST_F(Blocks, ThatTheDiskHasDamagedAreNeverReadMovedOrAdopted) {
  File file(memory_, 0, 24 * kBlocksInAMiB);
  file.fill(1);
  const Saved saved(file, folder_.path / "saved");
  for (const fs::path& pack : live_packs()) {
    FileDescriptor::open(pack, O_WRONLY).write_all(as_view("rot"));
  }
  EXPECT_THROW(file.is_right(), std::runtime_error);
  EXPECT_TRUE(file.is_right(1, 100));
  File elsewhere(Store::create(folder_.path, 1), 0, file.blocks.size());
  EXPECT_THROW(saved.restore(elsewhere), std::runtime_error);
  for (size_t at = 0; at < file.blocks.size(); ++at) {
    at % 64 != 0 ? file.write(at, 0) : void();
  }
  EXPECT_THROW(Saved(file, folder_.path / "heirs"), std::runtime_error);
  EXPECT_TRUE(file.is_right(64, 100));
}

TEST_F(Blocks, ThatTheDiskHasDamagedAreNeverCollected) {
  File file(memory_, 0, 24 * kBlocksInAMiB);
  file.fill(1);
  file.settle();
  for (const fs::path& pack : live_packs()) {
    FileDescriptor::open(pack, O_WRONLY).write_all(as_view("rot"));
  }
  for (size_t at = 0; at < file.blocks.size(); ++at) {
    at % 64 != 0 ? file.write(at, 0) : void();
  }
  EXPECT_THROW(file.settle(), std::runtime_error);
}

TEST_F(Blocks, StayInMemoryWhileTheDiskRefusesThem) {
  File file(memory_, 0, 10 * kBlocksInAMiB);
  file.fill(1);
  fs::remove(folder_.path);
  EXPECT_THROW(file.settle(), std::system_error);
  fs::create_directory(folder_.path);
  file.settle();
  EXPECT_GT(file.store.bytes_on_disk(), 0);
  EXPECT_TRUE(file.is_right());
}

TEST_F(Blocks, StayRightWhileWritersKeepersAndCheckpointsRace) {
  const Store store(memory_);
  std::deque<std::jthread> keepers;
  for (int count = 0; count < 2; ++count) {
    keepers.emplace_back([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        Keeper(store).work() ? void() : std::this_thread::sleep_for(100us);
      }
    });
  }
  std::deque<std::jthread> writers;
  for (uint32_t writer = 0; writer < kWriters; ++writer) {
    writers.emplace_back([&, writer] {
      Random random(writer, "race");
      File file(memory_, writer, 6 * kBlocksInAMiB);
      const auto change = [&] {
        for (int step = 0; step < 1500; ++step) {
          file.write(random.below(file.blocks.size()), random.below(random.chance(0.3) ? 500 : 20'000));
          ASSERT_TRUE(file.is_right(random.below(file.blocks.size()), random.below(4)));
        }
      };
      for (int round = 0; round < 12; ++round) {
        const Saved saved(file, folder_.path / std::to_string(writer), change);
        if (random.chance(0.4)) {
          File other(Store::create(folder_.path, 1), 0, file.blocks.size());
          for (size_t at = 0; at < other.blocks.size(); ++at) {
            other.write(at, file.numbers[at]);
          }
          const Saved copy(other, saved.folder);
          for (Merger merger(store); const auto& [number, id] : copy.packs) {
            merger.merge(id, copy.path_of(id));
          }
          other.fill(0);
          other.settle();
        }
        random.chance(0.4) ? saved.restore(file) : change();
        fs::remove_all(saved.folder);
        ASSERT_TRUE(file.is_right());
      }
      file.fill(0);
    });
  }
  writers.clear();
  keepers.clear();
  File(memory_, 0, 0).settle();
  EXPECT_TRUE(live_packs().empty());
  EXPECT_EQ(store.bytes_on_disk(), 0);
}

}  // namespace
}  // namespace simclock::blocks
