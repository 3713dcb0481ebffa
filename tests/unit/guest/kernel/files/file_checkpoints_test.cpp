// A guest's files through caches, checkpoints and restores, with the real images.

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <deque>

#include "base/disk_reserve.h"
#include "base/random.h"
#include "blocks/keeper.h"
#include "engine/images/image_reader.h"
#include "engine/images/image_writer.h"
#include "guest/kernel/files/storage/scratch_folder.h"
#include "with_host_store.h"

namespace simclock::kernel {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMiB = 1 << 20;
constexpr uint64_t kCacheBytes = 8 * kMiB;

uint64_t bytes_read_by_this_process() {
  const std::string counts = read_file("/proc/self/io");
  return std::stoull(counts.substr(counts.find(' ')));
}

class FileCheckpoints : public WithHostStore {
 protected:
  FileCheckpoints() { fs::create_directories(packs_); }

  Bytes draw(size_t size) {
    Bytes bytes(size);
    random_.fill(bytes);
    return bytes;
  }

  // The part that stops the clock. Returns how many bytes it read.
  uint64_t begin_checkpoint() {
    now_ += 1s;
    fs::create_directory(checkpoint());
    const uint64_t before = bytes_read_by_this_process();
    engine::ImageWriter writer(memory_, checkpoint(), 0, now_, committed_);
    recipe_ = writer.add(0, [this](ByteSink& image) { folder_.save(image); }).recipe;
    writer.finish();
    pinned_ = writer.block_packs();
    return bytes_read_by_this_process() - before;
  }

  // The agent's part. Returns the size of the new packs.
  uint64_t finish_checkpoint() {
    for (blocks::Keeper keeper(*store_); const auto& [number, id] : pinned_) {
      if (published_.insert(id).second) {
        keeper.publish(number, checkpoint() / engine::pack_name(id));
      }
      keeper.unpin(number);
    }
    committed_ = now_;
    uint64_t bytes = 0;
    for (const auto& pack : fs::directory_iterator(checkpoint())) {
      bytes += pack.file_size();
    }
    return bytes;
  }

  void restore() {
    std::vector<std::string> paths;
    for (const auto& entry : fs::recursive_directory_iterator(packs_)) {
      paths.push_back(entry.path());
    }
    folder_.close_descriptors();
    EXPECT_EQ(store_->bytes_owned_by(0), 0);
    renew_store();
    memory_ = {};
    engine::ImageReader(memory_, paths, committed_).restore(0, recipe_, [this](ByteSource& image) {
      folder_.restore(image);
    });
  }

  [[nodiscard]] fs::path checkpoint() const { return packs_ / std::to_string(to_ns(now_)); }

  static Bytes bytes_in(const ScratchFile& file) {
    Bytes bytes(file.size());
    file.read(0, bytes);
    return bytes;
  }

  static void store(ScratchFile& file, uint64_t offset, ByteView bytes) {
    file.before_store(Pages::touched_by(offset, bytes.size()));
    ASSERT_EQ(pwrite(file.descriptor_for_mapping(), bytes.data(), bytes.size(), offset), std::ssize(bytes));
  }

  static Bytes load(ScratchFile& file, uint64_t offset, size_t size) {
    file.before_load(Pages::touched_by(offset, size));
    Bytes bytes(size);
    EXPECT_EQ(pread(file.descriptor_for_mapping(), bytes.data(), size, offset), std::ssize(bytes));
    return bytes;
  }

  static uint64_t memory_of(const ScratchFile& file) {
    struct stat status {};
    fstat(file.descriptor_for_mapping(), &status);
    return status.st_blocks * S_BLKSIZE;
  }

  // In any way that a call or a mapping can.
  void change(ScratchFile& file, Bytes& expected) {
    const uint64_t offset = random_.below(expected.size());
    const uint64_t size = std::min(expected.size() - offset, 1 + random_.below(random_.chance(0.5) ? 9000 : kMiB));
    const MutableByteView part = std::span(expected).subspan(offset, size);
    if (const uint64_t way = random_.below(20); way == 0) {
      expected.resize(expected.size() + size - random_.below(2 * size));
      file.resize(expected.size());
    } else if (way < 3) {
      std::ranges::fill(part, 0);
      way == 1 ? file.fill_with_zeros(offset, size) : store(file, offset, part);
    } else if (way < 12) {
      random_.fill(part);
      way < 7 ? file.write(offset, part) : store(file, offset, part);
    } else {
      ASSERT_TRUE(std::ranges::equal(load(file, offset, size), part));
    }
  }

  fs::path packs_ = world_.folders().scratch / "packs";
  ScratchFolder folder_{0, kCacheBytes, {[](auto) {}, [] { return 1; }}};
  Random random_{1, "file checkpoints"};
  engine::ImageMemory memory_;
  blocks::PackIds pinned_;
  std::set<blocks::PackId> published_;
  std::vector<engine::ChunkSpan> recipe_;
  Instant now_;
  Instant committed_;
};

TEST_F(FileCheckpoints, KeepAMappedFileThatOutgrowsItsCacheAndChangesWhileTheyAreWritten) {
  ScratchFile file(folder_);
  Bytes expected = draw(2 * kCacheBytes + 100);
  file.write(0, expected);
  file.add_mapping();
  for (int round = 0; round < 12 && !HasFailure(); ++round) {
    for (int step = 0; step < 60; ++step) {
      change(file, expected);
      ASSERT_LE(memory_of(file), kCacheBytes + kMiB);
    }
    begin_checkpoint();
    const Bytes saved = expected;
    const bool restores = round % 3 == 2;
    // A restore here keeps the file's size and its cache's last block, which a real one takes from the arena.
    for (int step = 0; step < 20; ++step) {
      restores ? file.write(random_.below(kCacheBytes), draw(random_.below(kMiB))) : change(file, expected);
    }
    const Instant before = committed_;
    finish_checkpoint();
    if (restores) {
      restore();
      expected = saved;
    } else if (random_.chance(0.3)) {
      committed_ = before;
    }
    ASSERT_TRUE(bytes_in(file) == expected) << round;
  }
}

TEST_F(FileCheckpoints, CachesThatAreFullGiveUpALittleAtATime) {
  std::array<ScratchFile, 2> files{ScratchFile(folder_), ScratchFile(folder_)};
  for (ScratchFile& file : files) {
    file.write(0, Bytes(kCacheBytes, 1));
    file.add_mapping();
  }
  load(files[0], 0, kCacheBytes);
  for (int step = 0; step < 10'000; ++step) {
    ASSERT_EQ(load(files[step % 2], random_.below(kCacheBytes), 1), Bytes{1});
    ASSERT_NEAR(memory_of(files[0]) + memory_of(files[1]), kCacheBytes, 0.1 * kCacheBytes);
  }
}

TEST_F(FileCheckpoints, ReadLittleOnTheClockAndStoreOnlyChangedBlocksAlsoAfterARestore) {
  constexpr uint64_t kChanges = 100;
  ScratchFile file(folder_);
  file.write(0, draw(40 * kMiB));
  EXPECT_LT(begin_checkpoint(), kSummedBytes);
  EXPECT_GT(finish_checkpoint(), 40 * kMiB);
  for (int round = 0; round < 2; ++round, restore()) {
    EXPECT_LT(begin_checkpoint(), kSummedBytes);
    // Another store numbers the packs anew.
    EXPECT_LE(finish_checkpoint(), round * file.size() / 900);
    for (uint64_t change = 0; change < kChanges; ++change) {
      file.write(change * 400'000, draw(1));
    }
    EXPECT_LT(begin_checkpoint(), 2 * kSummedBytes);
    EXPECT_LT(finish_checkpoint(), 1.25 * kChanges * kSummedBytes);
  }
}

TEST_F(FileCheckpoints, WriteOnlyTheReferencesThatHaveChanged) {
  constexpr uint64_t kPooledBlocks = 256;
  ScratchFile file(folder_);
  const Bytes pool = draw(kPooledBlocks * kSummedBytes);
  const auto write_pooled = [&](uint64_t block) {
    file.write(block * kSummedBytes, ByteView(pool).subspan(random_.below(kPooledBlocks) * kSummedBytes, kSummedBytes));
  };
  for (uint64_t block = 0; block < 256 * kMiB / kSummedBytes; ++block) {
    block / 1000 == 7 ? void() : write_pooled(block);
  }
  begin_checkpoint();
  EXPECT_LT(finish_checkpoint(), pool.size() + file.size() / 1000);
  write_pooled(7'100);
  begin_checkpoint();
  EXPECT_LT(finish_checkpoint(), 3 * kSummedBytes);
}

TEST_F(FileCheckpoints, HoldEqualFilesOnce) {
  std::deque<ScratchFile> files;
  const Bytes bytes = draw(3 * kMiB);
  for (int copy = 0; copy < 5; ++copy) {
    files.emplace_back(folder_).write(0, bytes);
  }
  begin_checkpoint();
  EXPECT_LT(finish_checkpoint(), 1.1 * bytes.size());
  restore();
  EXPECT_TRUE(bytes_in(files.back()) == bytes);
}

TEST_F(FileCheckpoints, ReadOnlyWhatHasBeenStoredToOfLargeSharedMemory) {
  ScratchFile file(folder_);
  file.resize(64 * kMiB);
  file.add_mapping(true);
  store(file, 0, Bytes(file.size(), 1));
  begin_checkpoint();
  finish_checkpoint();
  ASSERT_TRUE(file.tracks_stores());
  store(file, kMiB, as_view("changed"));
  EXPECT_LT(begin_checkpoint(), 3 * kSummedBytes);
  finish_checkpoint();
  restore();
  EXPECT_EQ(as_text(load(file, kMiB, 8)), "changed\1");
}

TEST_F(FileCheckpoints, HaveAFileThatIsRemovedBeforeTheyAreWritten) {
  std::optional<ScratchFile> file(folder_);
  file->write(0, draw(3 * kMiB));
  begin_checkpoint();
  file.reset();
  EXPECT_GT(finish_checkpoint(), 3 * kMiB);
}

TEST_F(FileCheckpoints, GiveAMappingNothingThatTheHostHasDamaged) {
  ScratchFile file(folder_);
  file.write(0, draw(3 * kMiB));
  begin_checkpoint();
  finish_checkpoint();
  fs::resize_file(checkpoint() / engine::pack_name(pinned_.begin()->second), 3 * kMiB - 8);
  file.add_mapping();
  EXPECT_DEATH(load(file, 3 * kMiB - 1, 1), "this host's disk has changed");
}

TEST_F(FileCheckpoints, CachesOfGuestsWithoutALimitShareTheirWorkersMemory) {
  CacheShare first(0);
  CacheShare second(0);
  EXPECT_TRUE(first.has_room_for(700 * kMiB));
  EXPECT_FALSE(first.has_room_for(800 * kMiB));
  first.change(0, 700 * kMiB);
  EXPECT_TRUE(second.has_room_for(300 * kMiB));
  EXPECT_FALSE(second.has_room_for(400 * kMiB));
  second.change(0, 300 * kMiB);
  EXPECT_FALSE(first.has_room_for(0));
  first.leave_worker();
  second.leave_worker();
}

}  // namespace
}  // namespace simclock::kernel
