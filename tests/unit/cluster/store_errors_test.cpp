// What the store does when a call fails for a moment, or a file is not what was written.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

#include "base/disk_reserve.h"
#include "cluster/agent/machine.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/file_store.h"
#include "cluster/store/sent_store.h"
#include "cluster/store/setup.h"
#include "cluster/store/vote_file.h"
#include "engine/images/pack.h"
#include "support/scratch_folder.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

class WithoutDescriptors {
 public:
  WithoutDescriptors() {
    getrlimit(RLIMIT_NOFILE, &before_);
    const rlimit none{0, before_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &none);
  }
  WithoutDescriptors(const WithoutDescriptors&) = delete;
  ~WithoutDescriptors() { setrlimit(RLIMIT_NOFILE, &before_); }

 private:
  rlimit before_{};
};

class StoreErrors : public testing::Test {
 protected:
  StoreErrors() {
    vote = file.vote();
    vote.promise(checkpoint.epoch);
    vote.accept({.version = {checkpoint.epoch, 1}, .saved_until = checkpoint.at, .checkpoint = checkpoint},
                CheckpointManifest{checkpoint});
    file.save(7, vote);
  }

  ScratchFolder folder;
  VoteFile file{folder.path};
  CheckpointId checkpoint{{2, 9}, kStart + 1s};
  Vote vote;
};

TEST_F(StoreErrors, NoFailureToOpenPassesForAnAnswer) {
  folder.write("records/a", "one");
  FileStore store(folder.path);
  const StoredFile log{"records/a", 3, hash64(as_view("one"))};
  {
    const WithoutDescriptors shortage;
    EXPECT_THROW(file.void_if_tampered(), std::system_error);
    EXPECT_THROW(VoteFile{folder.path}, std::system_error);
    EXPECT_THROW(std::ignore = store.inventory(), std::system_error);
    EXPECT_THROW(store.holds(log), std::system_error);
    EXPECT_THROW(fingerprint_of(folder.path / log.name), std::system_error);
    EXPECT_THROW(read_part(folder.path / log.name, 0, 1), std::system_error);
    EXPECT_THROW(build_id(), std::system_error);
    EXPECT_THROW(measure_capacity(folder.path), std::system_error);
  }
  EXPECT_FALSE(file.void_if_tampered());
  EXPECT_EQ(VoteFile(folder.path).vote().disk, vote.disk);
  EXPECT_TRUE(store.holds(log));
}

TEST_F(StoreErrors, ASummaryThatCannotBeLookedAtIsNotAbsent) {
  fs::create_symlink("summary.json", folder.path / "summary.json");
  EXPECT_THROW(std::ignore = ResultsFolder(folder.path).summary(), std::system_error);
}

TEST_F(StoreErrors, AVoteWithoutItsManifestStillTellsWhatWasSavedAfterItIsReplaced) {
  EXPECT_FALSE(file.has_lost_one());
  fs::remove_all(folder.path / kCheckpointsFolder);
  VoteFile again(folder.path);
  EXPECT_FALSE(again.vote().accepted);
  EXPECT_EQ(again.lost_ledger().value_or(Ledger{}).saved_until, checkpoint.at);
  again.save(7, again.vote());
  EXPECT_TRUE(VoteFile(folder.path).has_lost_one());
  EXPECT_EQ(VoteFile(folder.path).lost_ledger().value_or(Ledger{}).saved_until, checkpoint.at);
}

TEST_F(StoreErrors, AVoteThatWasChangedIsSetAside) {
  folder.write("vote", "another");
  EXPECT_TRUE(file.void_if_tampered());
  EXPECT_THAT(FileStore(folder.path).inventory(),
              testing::Contains(testing::Pair(testing::StartsWith("vote-set-aside-"), 7)));
}

TEST_F(StoreErrors, AManifestThatGoesIsWrittenAgainWithTheNextVote) {
  fs::remove_all(folder.path / kCheckpointsFolder);
  file.save(7, vote);
  EXPECT_TRUE(VoteFile(folder.path).vote().accepted);
}

TEST_F(StoreErrors, AnInventoryIsWholeWhileFoldersArePruned) {
  FileStore store(folder.path);
  folder.write("records/a", "one");
  for (int kept = 0; kept < 20; ++kept) {
    folder.write("checkpoints/kept" + std::to_string(kept) + "/pack", "x");
  }
  const Inventory lasting = store.inventory();
  const std::jthread pruner([&](const std::stop_token& stop) {
    for (int turn = 0; !stop.stop_requested(); ++turn) {
      fs::create_directory(folder.path / "checkpoints" / std::to_string(turn));
      store.remove("checkpoints/" + std::to_string(turn - 3));
    }
  });
  for (int look = 0; look < 500; ++look) {
    ASSERT_EQ(store.inventory(), lasting);
  }
}

TEST_F(StoreErrors, APackIsSummedAsItIsWritten) {
  engine::PackWriter writer(folder.path / "pack");
  writer.add(as_view("a chunk"));
  const auto [name, length, checksum] = writer.finish();
  EXPECT_TRUE(FileStore(folder.path).holds({name, length, checksum}));
  FileDescriptor::open(folder.path / name, O_WRONLY).write_all(as_view("rot"));
  EXPECT_FALSE(FileStore(folder.path).holds({name, length, checksum}));
}

// XFS sets room aside by itself, as this test does.
TEST_F(StoreErrors, AFinishedPackKeepsNoRoomPastItsEnd) {
  engine::PackWriter writer(folder.path / "pack");
  writer.add(as_view("a chunk"));
  ASSERT_EQ(fallocate(FileDescriptor::open(folder.path / "pack", O_WRONLY).get(), FALLOC_FL_KEEP_SIZE, 0, 4 << 20), 0);
  ASSERT_GE(bytes_taken_by(folder.path), 4U << 20);
  writer.finish();
  EXPECT_LT(bytes_taken_by(folder.path), 4U << 20);
}

TEST_F(StoreErrors, DamageToAnyPartOfASentFileIsFoundAndIsNotBorrowed) {
  folder.write("original", std::string(5000, 'a') + std::string(3 << 20, '\0') + "end");
  const auto original = FileDescriptor::open(folder.path / "original", O_RDONLY);
  const ContentId id = content_id_of(original, fs::file_size(folder.path / "original"));
  const fs::path first = folder.path / "runs/first";
  fs::create_directories(first);
  fs::create_directories(folder.path / "runs/second");
  const fs::path kept = SentStore(first).path_of(id);
  const auto receive = [&] {
    SentStore(first).receive(id, {}, [&](const OnData& on_data) { for_each_data(original, id.size, on_data); });
  };
  receive();
  const uint64_t size = fs::file_size(kept);
  // Its data, a hole, the padding, the sum of a hole, and that of its last block.
  for (const uint64_t at : {uint64_t{1}, uint64_t{2} << 20, id.size + 1, size - 100, size - 1}) {
    receive();
    ASSERT_TRUE(SentStore(first).holds(id));
    const auto copy = FileDescriptor::open(kept, O_WRONLY);
    copy.seek(at);
    copy.write_all(bytes_of(static_cast<uint8_t>(read_file(kept)[at] ^ 1)));
    EXPECT_FALSE(SentStore(first).holds(id)) << at;
    const SentStore second(folder.path / "runs/second");
    second.borrow({id}, {}, folder.path / "runs", stored_strong_ids);
    EXPECT_FALSE(second.seems_to_hold(id)) << at;
  }
}

TEST_F(StoreErrors, ASentFileIsKeptOnlyIfItHasTheRunsStrongId) {
  folder.write("original", std::string(5000, 'a'));
  const auto original = FileDescriptor::open(folder.path / "original", O_RDONLY);
  const ContentId id = content_id_of(original, 5000);
  const SentStore store(folder.path);
  const auto send = [&](const OnData& on_data) { for_each_data(original, id.size, on_data); };
  store.receive(id, {{id, strong_id_of(original, id.size - 1)}}, send);
  EXPECT_FALSE(store.seems_to_hold(id));
  store.receive(id, {{id, strong_id_of(original, id.size)}}, send);
  EXPECT_TRUE(store.holds(id));
}

TEST_F(StoreErrors, ZerosInTheProgressArePassedOverAndTakenOut) {
  const std::string line = to_json_text(ProgressLine{.virtual_ns = 5}, -1);
  folder.write("progress.jsonl",
               line + line.substr(0, 9) + std::string(4096, '\0') + line.substr(20) + line + line.substr(0, 9));
  ResultsFolder results(folder.path);
  EXPECT_EQ(results.recent_progress(1 << 16).size(), 2);
  results.append({.virtual_ns = 5});
  EXPECT_EQ(folder.read("progress.jsonl"), line + line + line);
}

TEST_F(StoreErrors, TheLastProgressIsFoundBeforeAnyNumberOfZeros) {
  const std::string lines =
      to_json_text(ProgressLine{.virtual_ns = 4}, -1) + to_json_text(ProgressLine{.virtual_ns = 5}, -1);
  for (const size_t zeros : {0, 65'500, 70'000, 3'000'000}) {
    folder.write("progress.jsonl", lines + std::string(zeros, '\0'));
    EXPECT_EQ(ResultsFolder(folder.path).last_progress().virtual_ns, 5) << zeros;
    folder.write("progress.jsonl", std::string(zeros, '\0'));
    EXPECT_EQ(ResultsFolder(folder.path).last_progress().virtual_ns, 0) << zeros;
  }
}

}  // namespace
}  // namespace simclock::cluster
