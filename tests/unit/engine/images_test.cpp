// Guests' images through a row of checkpoints, with the files removed that the hosts would remove.

#include <gtest/gtest.h>

#include <map>

#include "base/disk_reserve.h"
#include "base/hash.h"
#include "base/random.h"
#include "blocks/keeper.h"
#include "engine/images/image_reader.h"
#include "engine/images/image_writer.h"
#include "support/scratch_folder.h"

namespace simclock::engine {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPage = kLongestChunk;

class Images : public testing::Test {
 protected:
  Images() { renew_store(); }

  void renew_store() {
    memory_ = {};
    file_.clear();
    store_memory_ = blocks::Store::create(scratch_.path, 2);
    blocks::set_host_store(store_.emplace(store_memory_));
  }

  // As a file has them, once its pack is on the disk.
  void put_in_store(ByteView bytes) {
    blocks::Listing listing(*store_);
    for (; bytes.size() >= kPage; bytes = bytes.subspan(kPage)) {
      file_.emplace_back(store_->put(bytes.data(), 0).value());
    }
    static_cast<void>(listing.place_of(file_.back().get()));
    blocks::Keeper keeper(*store_);
    while (keeper.work()) {
    }
    keeper.unpin(listing.pinned().begin()->first);
  }

  void scramble(GuestId guest, size_t page) {
    for (size_t at = 0; at < kPage; at += sizeof(uint64_t)) {
      copy_bytes(bytes_of(random_.next()), &guests_[guest][page * kPage + at]);
    }
  }

  void touch(GuestId guest, size_t page, size_t line) {
    copy_bytes(bytes_of(random_.next()),
               &guests_[guest][page * kPage + line * kLineBytes + random_.below(kLineBytes - 7)]);
  }

  void add_guest(GuestId guest, size_t pages) {
    guests_[guest].resize(pages * kPage);
    for (size_t page = 0; page < pages; ++page) {
      scramble(guest, page);
    }
  }

  // Returns the bytes that it wrote.
  uint64_t checkpoint(bool commits = true) {
    now_ += 1s;
    const fs::path folder = disk_.path / std::to_string(to_ns(now_));
    fs::create_directory(folder);
    const uint64_t before = stored();
    Bytes spool(spool_bytes_);
    std::vector<SpooledPack> spooled;
    ImageWriter writer(
        memory_, folder, 0, now_, committed_at_,
        {SpoolSlots(spool), spool.size(), spool.size(), [&](SpooledPack pack) { spooled.push_back(std::move(pack)); }});
    std::map<GuestId, StoredImage> images;
    for (const auto& [guest, state] : guests_) {
      images[guest] = writer.add(guest, [&, &state = state](ByteSink& sink) { save(state, sink); });
    }
    std::map<GuestId, Bytes> saved = guests_;
    writer.finish();
    for (const SpooledPack& pack : spooled) {
      EXPECT_TRUE(pack.write(folder, SpoolSlots(spool)));
    }
    own_bytes_written_ = stored() - before;
    const std::vector<std::string> earlier = files();
    for (blocks::Keeper keeper(blocks::host_store()); const auto& [number, id] : writer.block_packs()) {
      if (std::ranges::count(earlier, id, [](const std::string& file) { return pack_at(file); }) == 0) {
        keeper.publish(number, folder / pack_name(id));
      }
      keeper.unpin(number);
    }
    while (blocks::Keeper(blocks::host_store()).work()) {
    }
    const uint64_t written = stored() - before;
    peak_ = std::max(peak_, before + written);
    if (commits) {
      committed_at_ = now_;
      committed_ = std::move(images);
      committed_guests_ = std::move(saved);
    }
    for (const std::string& file : files()) {
      if (std::ranges::none_of(
              committed_, [&](const auto& image) { return image.second.packs.contains(pack_at(file).value_or(0)); })) {
        fs::remove(file);
      }
    }
    return written;
  }

  // Of the first guest's pages, that share is drawn anew for each checkpoint.
  void churn(double share, int checkpoints) {
    for (; checkpoints > 0; --checkpoints) {
      for (size_t page = 0; page < guests_[0].size() / kPage; ++page) {
        if (random_.chance(share)) {
          scramble(0, page);
        }
      }
      checkpoint();
    }
  }

  void save(const Bytes& state, ByteSink& sink) {
    sink.write(bytes_of(state.size()));
    const auto write_state = [&] {
      ++reads_;
      if (names_state_) {
        sink.write(state);
      } else if (!is_unchanged_ || !sink.repeat_pages(origin_, state.size())) {
        sink.write_pages(origin_, state);
      }
    };
    names_state_ ? sink.write_named(hash64(state), write_state) : write_state();
  }

  // As a new worker, from the last checkpoint that was committed.
  void restore() {
    renew_store();
    ImageReader reader(memory_, files(), committed_at_);
    guests_.clear();
    for (const auto& [guest, image] : committed_) {
      Bytes& state = guests_[guest];
      reader.restore(guest, image.recipe, [&](ByteSource& source) {
        size_t size = 0;
        source.read(mutable_bytes_of(size));
        state.resize(size);
        source.read(state);
      });
    }
    EXPECT_TRUE(guests_ == committed_guests_);
  }

  [[nodiscard]] std::vector<std::string> files() const {
    std::vector<std::string> paths;
    for (const auto& entry : fs::recursive_directory_iterator(disk_.path)) {
      if (entry.is_regular_file()) {
        paths.push_back(entry.path());
      }
    }
    return paths;
  }

  [[nodiscard]] uint64_t stored() const {
    uint64_t bytes = 0;
    for (const std::string& file : files()) {
      bytes += fs::file_size(file);
    }
    return bytes;
  }

  Random random_{1, "images"};
  ScratchFolder disk_;
  ScratchFolder scratch_;
  FileDescriptor store_memory_;
  std::optional<blocks::Store> store_;
  std::vector<blocks::HeldBlock> file_;
  ImageMemory memory_;
  Instant now_;
  Instant committed_at_;
  std::map<GuestId, Bytes> guests_;
  std::map<GuestId, Bytes> committed_guests_;
  std::map<GuestId, StoredImage> committed_;
  ByteSink::Origin origin_{1 << 30, 1};
  size_t spool_bytes_ = 0;
  bool is_unchanged_ = false;
  bool names_state_ = false;
  uint64_t reads_ = 0;
  uint64_t peak_ = 0;
  uint64_t own_bytes_written_ = 0;  // By the last checkpoint, beside the store's packs.
};

TEST_F(Images, TakeOnlyWhatHasChangedAlsoAfterARestore) {
  add_guest(0, 1000);
  EXPECT_GT(checkpoint(), 1000 * kPage);
  EXPECT_EQ(checkpoint(), 0U);
  scramble(0, 7);
  EXPECT_LT(checkpoint(), kPage + 500);
  restore();
  scramble(0, 900);
  EXPECT_LT(checkpoint(), kPage + 500);
  restore();
}

TEST_F(Images, TakeOnlyTheChangedLinesOfBusyPagesAlsoAfterARestore) {
  constexpr size_t kPages = 500;
  add_guest(0, kPages);
  checkpoint();
  for (int times = 0; times < 6; ++times) {
    for (size_t page = 0; page < kPages; ++page) {
      touch(0, page, page % kLinesInAPage);
    }
    EXPECT_LT(checkpoint(), 1.5 * kPages * kLineBytes);
    if (times % 2 == 1) {
      restore();
    }
    EXPECT_EQ(checkpoint(), 0U);
  }
}

TEST_F(Images, OfPagesThatDriftGetNewBasesAndStayWithinTheirSpace) {
  constexpr size_t kPages = 500;
  constexpr size_t kTimes = 40;
  add_guest(0, kPages);
  checkpoint();
  uint64_t written = 0;
  for (size_t times = 0; times < kTimes; ++times) {
    for (size_t page = 0; page < kPages; page += 5) {
      touch(0, page, times % kLinesInAPage);
    }
    written += checkpoint();
    EXPECT_LT(stored(), 1.4 * kPages * kPage);
  }
  EXPECT_LT(written, kTimes * kPages / 5 * kPage);
  restore();
}

TEST_F(Images, HoldEqualPagesOnce) {
  add_guest(0, 100);
  for (GuestId guest = 1; guest < 50; ++guest) {
    guests_[guest] = guests_[0];
  }
  EXPECT_LT(checkpoint(), 102 * kPage);
  restore();
}

// The parameter is how far into a block of the file each page begins.
class CopiesOfAFile : public Images, public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(AtAnyAddress, CopiesOfAFile, testing::Values(0, 1, 16, 2049, kPage - 1));

TEST_P(CopiesOfAFile, TakeNoRoomAlsoOnceTheFileHasGoneAndAfterARestore) {
  constexpr size_t kPages = 600;
  constexpr size_t kFewPages = 10 * kPage;
  add_guest(0, kPages);
  put_in_store(ByteView(guests_[0]).subspan(kPage - GetParam()));
  checkpoint();
  EXPECT_LT(own_bytes_written_, kFewPages);
  file_.clear();
  EXPECT_EQ(checkpoint(), 0U);
  for (int times = 0; times < 3; ++times) {
    for (size_t page = 0; page < kPages / 2 && times > 0; ++page) {
      touch(0, page, 3);
    }
    EXPECT_LT(checkpoint(), kFewPages + kPages * kLineBytes);
    restore();
    EXPECT_LT(checkpoint(), kFewPages);
  }
  guests_[0].assign(kPage, 1);
  checkpoint();
  EXPECT_EQ(store_->bytes_owned_by(0), 0U) << "the store keeps blocks that no page needs";
}

TEST_F(Images, OfPagesThatSeveralWorkersHaveAreStoredTwiceAtMost) {
  constexpr size_t kPages = 2000;
  add_guest(0, kPages);
  checkpoint();
  const blocks::Store of_another_worker(store_memory_, 1);
  blocks::set_host_store(of_another_worker);
  const ImageMemory of_the_first = std::exchange(memory_, {});
  checkpoint();
  EXPECT_LT(own_bytes_written_, kPages * kPage / 5);
  const ImageMemory of_the_second = std::exchange(memory_, {});
  EXPECT_LT(checkpoint(), kPages * kPage / 5);
  blocks::set_host_store(*store_);
}

// XXH3 multiplies the halves of each word, after its key has been applied. Where one half equals the key, two stripes
// can trade what the other half adds.
TEST_F(Images, KeepPagesApartThoughTheirSumsCollide) {
  for (const GuestId guest : {0, 1}) {
    guests_[guest].resize(kPage);
    for (const size_t stripe : {0, 1}) {
      copy_bytes({&XXH3_kSecret[stripe * 8], 4}, &guests_[guest][stripe * 64]);
    }
    guests_[guest][guest * 64 + 4] = 1;
  }
  ASSERT_TRUE(XXH128_isEqual(XXH3_128bits(guests_[0].data(), kPage), XXH3_128bits(guests_[1].data(), kPage)));
  checkpoint();
  restore();
  std::swap(guests_[0], guests_[1]);
  checkpoint();
  restore();
}

TEST_F(Images, ComeBackFromPacksThatSaveRoom) {
  std::string text;
  while (text.size() < 40 * kPage) {
    text += std::to_string(random_.next());
  }
  std::array<uint64_t, 2> lengths{};
  for (const bool saves_room : {false, true}) {
    PackWriter writer(disk_.path / "pack", saves_room);
    for (size_t at = 0; at < text.size(); at += kPage) {
      writer.add(as_view(std::string_view(text).substr(at, kPage)));
    }
    lengths[saves_room] = writer.finish().length;
    const PackReader reader(disk_.path / "pack");
    std::string read;
    for (uint32_t frame = 0; frame < reader.table().frames.size(); ++frame) {
      read += reader.read_frame(frame);
    }
    EXPECT_EQ(read, text);
  }
  EXPECT_LT(lengths[1], lengths[0] * 2 / 3);
}

TEST_F(Images, DoNotAskAgainForNamedBytes) {
  names_state_ = true;
  add_guest(0, 10);
  for (int times = 0; times < 3; ++times) {
    checkpoint();
  }
  EXPECT_EQ(reads_, 1U);
  scramble(0, 3);
  checkpoint(false);
  checkpoint();
  restore();
}

TEST_F(Images, OfAHotTenthCostLittleMoreThanThat) {
  constexpr size_t kPages = 2000;
  add_guest(0, kPages);
  checkpoint();
  uint64_t written = 0;
  for (int times = 0; times < 20; ++times) {
    for (size_t page = 0; page < kPages; page += 10) {
      scramble(0, page);
    }
    written += checkpoint();
  }
  EXPECT_LT(written, 2 * 20 * kPages / 10 * kPage);
  EXPECT_LT(stored(), 1.15 * kPages * kPage);
  restore();
}

TEST_F(Images, PeakAtAQuarterMoreThanAStateThatChangesSlowly) {
  add_guest(0, 25'000);
  churn(0.01, 30);
  EXPECT_LT(peak_, 1.25 * guests_[0].size());
  restore();
}

TEST_F(Images, PeakAtLittleMoreThanTwiceAStateOfWhichMostChanges) {
  add_guest(0, 25'000);
  churn(0.8, 4);
  EXPECT_LT(peak_, 2.25 * guests_[0].size());
  restore();
}

TEST(LineHashes, TellEveryChangeOfOneOrTwoBits) {
  for (const uint8_t fill : {0x00, 0xff}) {
    Bytes page(kPage, fill);
    const auto flip = [&](size_t bit) { page[bit / 8] ^= 1 << bit % 8; };
    std::vector<uint64_t> hashes{hash_lines(page.data())[0]};
    for (size_t one = 0; one < 8 * kLineBytes; flip(one++)) {
      flip(one);
      hashes.push_back(hash_lines(page.data())[0]);
      for (size_t other = 0; other < one; flip(other++)) {
        flip(other);
        hashes.push_back(hash_lines(page.data())[0]);
      }
    }
    std::ranges::sort(hashes);
    EXPECT_EQ(std::ranges::adjacent_find(hashes), hashes.end());
  }
}

TEST_F(Images, ThatANewPlanHasPartedFromTheirNeighboursAreMovedAFewAtATime) {
  constexpr size_t kPages = 20;
  constexpr GuestId kPacks = 4;  // More would be merged for being small.
  for (GuestId guest = 0; guest < 2 * kPacks; guest += 2) {
    add_guest(guest, kPages);
    add_guest(guest + 1, 2 * kPages);
    checkpoint();
  }
  for (GuestId guest = 1; guest < 2 * kPacks; guest += 2) {
    committed_.erase(guest);
    committed_guests_.erase(guest);
  }
  restore();
  for (GuestId times = 0; times <= 2 * kPacks; ++times) {
    EXPECT_LT(checkpoint(), 2.5 * kPages * kPage);
  }
  EXPECT_LT(stored(), 1.15 * kPacks * kPages * kPage);
  restore();
}

TEST_F(Images, DoNotReadPagesThatAreKnownToBeUnchanged) {
  add_guest(0, 10);
  is_unchanged_ = true;
  EXPECT_GT(checkpoint(), 10 * kPage) << "it has yet to see them";
  scramble(0, 3);
  EXPECT_EQ(checkpoint(), 0U);
  ++origin_.process;
  EXPECT_GT(checkpoint(), kPage) << "these are other bytes, at the same address of the guest's";
  restore();
}

TEST_F(Images, ThatOnlyGrowStayInFewPacks) {
  for (GuestId guest = 0; guest < 100; ++guest) {
    add_guest(guest, 2);
    checkpoint();
    EXPECT_LT(files().size(), 20U);
  }
  restore();
}

// The parameter says whether most changes are to single lines, and checkpoints have a spool.
class DrawnImages : public Images, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(PagesOrLines, DrawnImages, testing::Bool());

TEST_P(DrawnImages, ComeBackWholeThroughAnyChangesAndAbandonedCheckpoints) {
  const bool by_lines = GetParam();
  for (GuestId guest = 0; guest < 4; ++guest) {
    add_guest(guest, 50);
  }
  checkpoint();
  for (int step = 0; step < 300 && !HasFailure(); ++step) {
    names_state_ = by_lines ? random_.chance(0.1) != names_state_ : random_.chance(0.7);
    for (uint64_t changes = random_.below(60); changes > 0; --changes) {
      !by_lines || random_.chance(0.3) ? scramble(random_.below(3), random_.below(50))
                                       : touch(random_.below(3), random_.below(50), random_.below(3));
    }
    if (random_.chance(0.1)) {
      file_.clear();
    } else if (random_.chance(0.3)) {
      Bytes file(300 * kPage);
      random_.fill(file);
      put_in_store(file);
      copy_bytes(ByteView(file).subspan(random_.below(2) * random_.below(kPage), 20 * kPage),
                 &guests_[random_.below(4)][random_.below(30) * kPage]);
    }
    // Pages are then taken for their neighbours.
    origin_.address += by_lines && random_.chance(0.1) ? kPage : 0;
    if (random_.chance(0.1)) {
      guests_[random_.below(4)] = committed_guests_[random_.below(4)];
    }
    spool_bytes_ = by_lines ? random_.below(5) * SpoolSlots::kBytesEach : 0;
    checkpoint(random_.chance(0.7));
    if (random_.chance(0.2)) {
      restore();
    }
  }
}

TEST_F(Images, AreCheckedWhenRead) {
  add_guest(0, 40);
  checkpoint();
  const std::string file = files().front();
  const std::string sound = read_file(file);
  for (size_t at = 9; at < sound.size(); at += at + 200 < sound.size() ? 7001 : 11) {
    std::string damaged = sound;
    damaged[at] ^= 4;
    replace_file(file, as_view(damaged));
    EXPECT_ANY_THROW(restore()) << at;
    replace_file(file, as_view(sound.substr(0, at)));
    EXPECT_ANY_THROW(restore()) << at;
  }
}

}  // namespace
}  // namespace simclock::engine
