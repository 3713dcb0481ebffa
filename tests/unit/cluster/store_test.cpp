#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/store/file_store.h"
#include "cluster/store/live_log.h"
#include "cluster/store/log_format.h"
#include "cluster/store/logged_ledger.h"
#include "cluster/store/parity.h"
#include "cluster/store/setup.h"
#include "cluster/store/vote_file.h"
#include "records/segment.h"
#include "support/scratch_folder.h"

namespace simclock::cluster {
namespace {

using testing::ElementsAre;
using testing::Key;

StoredFile stored(const std::string& name, const std::string& contents) {
  return {name, contents.size(), hash64(as_view(contents))};
}

class FileStoreTest : public testing::Test {
 protected:
  FileStore::Source source_of(std::string contents) {
    return [this, contents = std::move(contents)](uint64_t offset, const auto& on_chunk) {
      asked_from.push_back(offset);
      on_chunk(as_view(contents).subspan(offset));
      return true;
    };
  }

  ScratchFolder folder;
  FileStore store{folder.path};
  std::vector<uint64_t> asked_from;
};

TEST_F(FileStoreTest, FetchesOnlyWhatALogHasGrownBy) {
  EXPECT_TRUE(store.fetch(stored("records/a", "one"), source_of("one")));
  EXPECT_TRUE(store.fetch(stored("records/a", "one two"), source_of("one two")));
  EXPECT_THAT(asked_from, ElementsAre(0, 3));
  EXPECT_TRUE(store.holds(stored("records/a", "one t")));
  EXPECT_FALSE(store.holds(stored("records/a", "one two three")));
}

TEST_F(FileStoreTest, NoticesThatACheckedFileHasChangedAndFetchesItWhole) {
  EXPECT_TRUE(store.fetch(stored("records/a", "one"), source_of("one")));
  folder.write("records/a", "ONE");
  EXPECT_FALSE(store.holds(stored("records/a", "one")));
  EXPECT_TRUE(store.fetch(stored("records/a", "one two"), source_of("one two")));
  EXPECT_EQ(folder.read("records/a"), "one two");
}

TEST_F(FileStoreTest, APieceThatHasGrownIsNoCopy) {
  const StoredFile piece = stored(CheckpointId{{1, 1}, at_ns(1)}.folder() + "/piece", "one");
  EXPECT_TRUE(store.fetch(piece, source_of("one")));
  store.sync({piece.name});
  folder.write(piece.name, "one more");
  EXPECT_FALSE(store.holds(piece));
  EXPECT_THROW(store.reread(piece, {}), std::runtime_error);
  EXPECT_TRUE(store.fetch(piece, source_of("one")));
  EXPECT_EQ(folder.read(piece.name), "one");
}

TEST_F(FileStoreTest, DamagedParityDoesNotShortenAFinalFile) {
  const std::string name = "files/epoch/pack";
  const std::string contents = std::string((1 << 20) + 3 * 4096, 'x') + "end";
  EXPECT_TRUE(store.fetch(stored(name, contents), source_of(contents)));
  const std::string parity = folder.read(parity_name(name));
  const size_t second = parity.find(as_text(bytes_of(uint32_t{3 * 4096 + 3})));
  ASSERT_NE(second, std::string::npos);
  for (const uint32_t length : {0U, 100U, 4096U, 3U * 4096, 3U * 4096 + 1}) {
    folder.write(parity_name(name), std::string(parity).replace(second, sizeof length, as_text(bytes_of(length))));
    EXPECT_EQ(store.final_files().at(name), contents.size()) << length;
  }
  folder.write(parity_name(name), parity.substr(0, second));
  EXPECT_EQ(store.final_files().at(name), contents.size());
  folder.write(parity_name(name), parity);
  folder.write(name, contents + "more");
  EXPECT_EQ(store.final_files().at(name), contents.size());
}

TEST_F(FileStoreTest, AFinalFileOfWholeStripesThatHasGrownKeepsItsLength) {
  const std::string name = "files/epoch/pack";
  const std::string contents(2 << 20, 'x');
  EXPECT_TRUE(store.fetch(stored(name, contents), source_of(contents)));
  folder.write(name, contents + "more");
  EXPECT_EQ(store.final_files().at(name), contents.size());
  // The second stripe is cut short, or is zeros, so that its length reads as 0.
  const std::string parity = folder.read(parity_name(name));
  const size_t second = parity.find(parity.substr(0, 64), 1);
  ASSERT_NE(second, std::string::npos);
  for (const std::string& damaged :
       {parity.substr(0, second + 2), parity.substr(0, second) + std::string(parity.size() - 2 * second, '\0')}) {
    folder.write(parity_name(name), damaged);
    folder.write(name, contents);
    EXPECT_EQ(store.final_files().at(name), contents.size());
  }
}

TEST_F(FileStoreTest, AMendingThatGivesWayLeavesAnotherFetchOfTheFileAlone) {
  const StoredFile file = stored("files/epoch/pack", "sound");
  FileStore mender(folder.path, kMendingSuffix);
  const auto giving_way = [](uint64_t, const auto&) -> bool { throw std::runtime_error("a coordinator has called"); };
  EXPECT_TRUE(store.fetch(file, [&](uint64_t offset, const auto& on_chunk) {
    EXPECT_THROW(mender.fetch(file, giving_way), std::runtime_error);
    return source_of("sound")(offset, on_chunk);
  }));
  EXPECT_EQ(folder.read(file.name), "sound");
  EXPECT_THAT(store.final_files(), ElementsAre(Key(file.name)));
}

TEST_F(FileStoreTest, ADamagedSourceSpoilsNothing) {
  folder.write("records/a", "one");
  EXPECT_FALSE(store.fetch(stored("records/a", "one two"), source_of("onX two")));
  EXPECT_EQ(folder.read("records/a"), "one");
  EXPECT_THAT(store.inventory(), ElementsAre(Key("records/a")));
}

TEST_F(FileStoreTest, PrunesOnlyOlderCheckpoints) {
  const std::vector<CheckpointId> ids{
      {{1, 0xf0}, at_ns(900)}, {{2, 1}, at_ns(80)}, {{2, 1}, at_ns(700)}, {{10, 0}, at_ns(1)}};
  for (const CheckpointId& id : ids) {
    folder.write(id.folder() + "/piece", "x");
  }
  store.prune(Pruning({ids[2]}, ids[2].epoch));
  EXPECT_THAT(store.inventory(), ElementsAre(Key(ids[2].folder() + "/piece"), Key(ids[3].folder() + "/piece")));
}

TEST_F(FileStoreTest, KeepsTheOlderPacksThatACheckpointNeeds) {
  const std::string older = CheckpointId{{1, 1}, at_ns(100)}.folder();
  for (const char* name : {"/pack-1", "/pack-2", "/pack-3.partial", "/manifest"}) {
    folder.write(older + name, "x");
  }
  store.prune(Pruning({.id = {{1, 1}, at_ns(200)}, .pieces = {{older + "/pack-1"}, {older + "/pack-3"}}}, {2, 1}));
  EXPECT_THAT(store.inventory(), ElementsAre(Key(older + "/pack-1"), Key(older + "/pack-3.partial")));
}

TEST_F(FileStoreTest, DropsOnlyRecordsThatCanNeverBeCommitted) {
  const std::string cut = log_name({1, 7}, 0);
  const std::string shared = log_name({1, 7}, 1);
  const std::string live = log_name({3, 7}, 0);
  const std::string later = log_name({4, 2}, 0);
  for (const std::string& name : {cut, shared, log_name({2, 7}, 0), live, later}) {
    folder.write(name, "abcd");
  }
  const ScratchFolder other_run;
  FileStore(other_run.path).adopt(folder.path);
  std::filesystem::remove(other_run.path / cut);
  store.drop_abandoned_records(
      {.version = {{3, 7}, 1},
       .logs_by_epoch = {{1, kStart, {stored(cut, "ab"), stored(shared, "ab")}}, {3, kStart, {stored(live, "a")}}}});
  EXPECT_EQ(store.inventory(), (Inventory{{cut, 2}, {shared, 4}, {live, 4}, {later, 4}}));
  EXPECT_TRUE(store.holds(stored(cut, "ab")));
}

TEST_F(FileStoreTest, PutsTheLedgersOfALinkedLogIntoItsOwnCopy) {
  const std::string name = log_name({1, 7}, 0);
  LiveLog log(store, name);
  log.begin();
  Ledger ledger{.version = {{1, 7}, 1},
                .electorates = {{{0, 1}}},
                .shown_until = at_ns(100),
                .logs_by_epoch = {{1, kStart, {log.append_and_sync({{0, Bytes(9)}})}}}};
  for (const char* backup : {"in mid-run", "at the end"}) {
    std::filesystem::create_hard_link(folder.path / name, folder.path / backup);
    const std::string before = read_file(folder.path / backup);
    log.note(ledger);
    end_logs_with(store, ledger);
    EXPECT_EQ(newest_logged_ledger(folder.path).value_or(Ledger{}).version, ledger.version) << backup;
    EXPECT_EQ(read_file(folder.path / backup), before);
    ++ledger.version.sequence;
    ledger.outcome.emplace();
  }
}

TEST_F(FileStoreTest, RefusesNamesOutsideItsFolder) {
  for (const std::string name : {"../a", "/etc/passwd", "records/../../a", ""}) {
    EXPECT_THROW(store.fetch(stored(name, "x"), source_of("x")), std::invalid_argument) << name;
  }
}

class VoteFileTest : public testing::Test {
 protected:
  VoteFileTest() {
    vote = file.vote();
    vote.promise(checkpoint.epoch);
    vote.accept({.version = {checkpoint.epoch, 1}, .checkpoint = checkpoint}, CheckpointManifest{checkpoint, {{3, 4}}});
    file.save(7, vote);
  }

  ScratchFolder folder;
  VoteFile file{folder.path};
  CheckpointId checkpoint{{2, 9}, kStart + 1s};
  Vote vote;
};

TEST_F(VoteFileTest, OutlivesItsAgent) {
  const VoteFile again(folder.path);
  EXPECT_EQ(again.host(), 7U);
  EXPECT_EQ(again.vote().disk, vote.disk);
  EXPECT_EQ(again.vote().promised, checkpoint.epoch);
  EXPECT_THAT(again.vote().accepted.value_or(History{}).manifest.unresolved, ElementsAre(std::pair(3, 4)));
}

TEST_F(VoteFileTest, DamageToAnyByteCostsTheVote) {
  for (const std::string& name : {std::string("vote"), checkpoint.folder() + "/manifest"}) {
    const std::string sound = folder.read(name);
    for (size_t at = 0; at < sound.size(); at += 3) {
      std::string damaged = sound;
      damaged[at] ^= 1;
      FileDescriptor::open(folder.path / name, O_WRONLY).write_all(as_view(damaged));
      const VoteFile again(folder.path);
      EXPECT_NE(again.vote().disk, vote.disk);
      EXPECT_FALSE(again.vote().accepted);
    }
    folder.write(name, sound);
  }
}

TEST_F(VoteFileTest, ARollBackUnderTheAgentCostsTheVoteForGood) {
  const std::string old = folder.read("vote");
  vote.promise({3, 0});
  file.save(7, vote);
  EXPECT_FALSE(file.void_if_tampered());
  folder.write("vote", old);
  EXPECT_TRUE(file.void_if_tampered());
  EXPECT_NE(file.vote().disk, vote.disk);
  EXPECT_NE(VoteFile(folder.path).vote().disk, vote.disk);
}

TEST(LogParser, GivesTheSameSegmentsHoweverTheBytesAreCutAndStopsAtDamage) {
  Bytes log;
  for (const auto& [worker, text] : {std::pair{3U, "first"}, {0U, "the second"}}) {
    append(log, bytes_of(LogFrame::of("log", worker, std::strlen(text))));
    append(log, as_view(text));
  }
  std::vector<std::string> seen;
  const auto on_segment = [&](const LogFrame& frame, ByteView bytes) {
    seen.push_back(std::to_string(frame.worker).append(as_text(bytes)));
  };
  LogParser parser("log", FrameAge::kPresent, 100);
  for (const uint8_t byte : log) {
    parser.feed(bytes_of(byte), on_segment);
  }
  EXPECT_THAT(seen, ElementsAre("3first", "0the second"));
  EXPECT_EQ(parser.rewind(), 100 + log.size());

  EXPECT_THROW(LogParser("another", FrameAge::kAny).feed(log, on_segment), records::DamagedRecords);

  const size_t second = sizeof(LogFrame) + 5;
  log[second + offsetof(LogFrame, worker)] = 1;
  LogParser other("log", FrameAge::kPresent);
  EXPECT_THROW(other.feed(log, on_segment), records::DamagedRecords);
  EXPECT_EQ(other.rewind(), second);
}

}  // namespace
}  // namespace simclock::cluster
