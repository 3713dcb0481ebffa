#include <gtest/gtest.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <deque>
#include <filesystem>
#include <set>

#include "base/random.h"
#include "guest/kernel/files/storage/undo_log.h"
#include "support/plain_image.h"
#include "with_host_store.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kMostBytes = uint64_t{1} << 42;

class Storage : public WithHostStore {
 protected:
  static Bytes bytes_in(const Contents& contents) {
    Bytes bytes(contents.size());
    contents.read(0, bytes);
    return bytes;
  }

  ScratchFolder folder_{0, 0, {[](auto) {}, [] { return 1; }}};
};

TEST_F(Storage, RollingBackGivesWhatWasLastSynced) {
  Random random(1, "undo");
  for (const uint64_t span : {100, 3'000, 200'000}) {
    Contents file(folder_);
    UndoLog undo(folder_, 0);
    Bytes synced;
    for (int step = 0; step < 1000; ++step) {
      const uint64_t offset = random.below(span);
      const uint64_t action = random.below(12);
      if (action == 0) {
        undo.finish(undo.begin({UndoLog::Kind::kResize, file.size(), kMostBytes}, file));
        undo.finish(undo.begin({.end = kMostBytes}, file));
        synced = bytes_in(file);
      } else if (action == 1) {
        undo.roll_back(file, {});
        ASSERT_EQ(bytes_in(file), synced) << "span " << span << ", step " << step;
      } else if (action <= 3) {
        undo.preserve(file, offset, file.size());
        file.resize(offset);
      } else {
        Bytes bytes(1 + random.below(span / 2));
        random.fill(bytes);
        undo.preserve(file, offset, offset + bytes.size());
        file.write(offset, bytes);
      }
    }
  }
}

// The model keeps a whole copy for each step, and the step from which each byte on its disk came.
TEST_F(Storage, StepsThatOverlapSaveWhatEachSawAsItBeganAndNothingElse) {
  constexpr uint64_t kSpan = 5 * kSummedBytes;
  struct Begun {
    UndoLog::Step step;
    Bytes copy;
  };
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed, "steps");
    Contents file(folder_);
    UndoLog undo(folder_, 0);
    std::map<UndoLog::Mark, Begun> syncs;
    std::map<UndoLog::Mark, Begun> journal;
    Bytes disk(2 * kSpan);
    std::vector<UndoLog::Mark> from(disk.size());
    uint64_t size = 0;
    UndoLog::Mark sized_by = 0;
    const auto begin = [&](auto& among, UndoLog::Step step) { among[undo.begin(step, file)] = {step, bytes_in(file)}; };
    const auto finish = [&](UndoLog::Mark mark, const Begun& begun) {
      undo.finish(mark);
      const auto& [step, copy] = begun;
      for (uint64_t at = step.start; at < std::min(step.end, disk.size()); ++at) {
        disk[at] = mark < from[at] ? disk[at] : at < copy.size() ? copy[at] : 0;
        from[at] = std::max(from[at], mark);
      }
      if (step.kind == UndoLog::Kind::kResize) {
        size = copy.size();
        sized_by = mark;
      } else if (step.kind == UndoLog::Kind::kSync && mark > sized_by && step.start < copy.size()) {
        size = std::max(size, std::min(step.end, copy.size()));
      }
    };
    for (int turn = 0; turn < 1000; ++turn) {
      const uint64_t offset = random.below(kSpan);
      const uint64_t end = offset + 1 + random.below(random.below(2) == 0 ? 100 : kSpan);
      const uint64_t action = random.below(40);
      if (action < 3) {
        begin(syncs, {.end = kMostBytes});
      } else if (action < 7) {
        begin(syncs, {.start = offset, .end = end});
      } else if (action < 14 && !syncs.empty()) {
        const auto sync = syncs.extract(std::next(syncs.begin(), static_cast<int>(random.below(syncs.size()))));
        if (action == 7) {
          undo.abandon(sync.key());
          continue;
        }
        for (; !journal.empty() && journal.begin()->first < sync.key(); journal.erase(journal.begin())) {
          finish(journal.begin()->first, journal.begin()->second);
        }
        finish(sync.key(), sync.mapped());
      } else if (action == 14) {
        undo.drop_unsynced_bytes(file);
        undo.roll_back(file, {});
        ASSERT_EQ(bytes_in(file), Bytes(disk.data(), disk.data() + size)) << "seed " << seed << ", turn " << turn;
        syncs.clear();
        journal.clear();
      } else if (action < 18) {
        const uint64_t cut_until = offset < file.size() ? kMostBytes : offset;
        undo.preserve(file, offset, file.size());
        file.resize(offset);
        begin(journal, {UndoLog::Kind::kResize, offset, cut_until});
      } else if (action < 20 && end <= file.size()) {
        undo.preserve(file, offset, end);
        file.fill_with_zeros(offset, end - offset);
        begin(journal, {UndoLog::Kind::kHole, offset, end});
      } else {
        Bytes bytes(end - offset);
        random.fill(bytes);
        undo.preserve(file, offset, end);
        file.write(offset, bytes);
      }
    }
  }
}

TEST_F(Storage, UndoingTheTruncationOfASparseTerabyteCopiesOnlyItsData) {
  constexpr uint64_t kSize = uint64_t{1} << 40;
  Contents file(folder_);
  file.resize(kSize);
  file.write(kSize / 2, as_view("kept"));
  UndoLog undo(folder_, kSize);
  undo.preserve(file, 1, kSize);
  file.resize(1);
  undo.roll_back(file, {});
  Bytes middle(4);
  file.read(kSize / 2, middle);
  EXPECT_EQ(as_text(middle), "kept");
  EXPECT_EQ(file.size(), kSize);
}

TEST_F(Storage, WrittenZerosAndHolesGiveTheSameChunks) {
  const auto chunks_of = [](const Contents& contents) {
    std::map<uint64_t, Bytes> chunks;
    contents.for_each_chunk([&](uint64_t offset, ByteView bytes) { append(chunks[offset], bytes); });
    return chunks;
  };
  Contents dense(folder_);
  Contents sparse(folder_);
  dense.write(0, Bytes(1'000'000));
  sparse.resize(1'000'000);
  for (Contents* contents : {&dense, &sparse}) {
    contents->write(300'000, as_view("middle"));
    contents->write(999'997, as_view("end"));
  }
  EXPECT_EQ(chunks_of(dense).size(), 2);
  EXPECT_EQ(chunks_of(dense), chunks_of(sparse));
}

TEST_F(Storage, AFileKeepsItsBytesThroughEveryChangeAndMove) {
  Random random(1, "sums");
  std::deque<ScratchFile> others;
  ScratchFile file(folder_);
  Bytes expected;
  const auto map_briefly = [&](ScratchFile& mapped) {
    mapped.add_mapping();
    mapped.before_load({random.below(5), random.below(15)});
    mapped.drop_mapping();
  };
  for (int step = 0; step < 3000; ++step) {
    const uint64_t offset = random.below(2) == 0 ? random.below(40'000) : random.below(10) * kSummedBytes;
    Bytes bytes(random.below(2) == 0 ? 1 + random.below(100) : 1 + random.below(20'000));
    const uint64_t within = std::min(bytes.size(), expected.size() - std::min(offset, expected.size()));
    const uint64_t action = random.below(200);
    if (action < 3) {
      map_briefly(file);
    } else if (action < 20) {
      map_briefly(others.emplace_back(folder_));
    } else if (action < 40) {
      file.resize(offset);
      expected.resize(offset);
    } else if (action < 60 && within > 0) {
      file.fill_with_zeros(offset, within);
      std::fill_n(expected.data() + offset, within, 0);
    } else if (action < 130 && within > 0) {
      bytes.resize(within);
      file.read(offset, bytes);
      ASSERT_TRUE(std::ranges::equal(bytes, ByteView(expected).subspan(offset, within))) << "step " << step;
    } else {
      random.fill(bytes);
      file.write(offset, bytes);
      expected.resize(std::max(expected.size(), offset + bytes.size()));
      copy_bytes(bytes, expected.data() + offset);
    }
  }
}

TEST_F(Storage, CopiesShareBlocksAndThenChangeAlone) {
  Random random(1, "copies");
  std::array<Contents, 2> files{Contents(folder_), Contents(folder_)};
  std::array<Bytes, 2> expected;
  const auto draw_place = [&] {
    return random.below(200) * kSummedBytes + (random.chance(0.6) ? 0 : random.below(2) * 100);
  };
  for (int step = 0; step < 1000; ++step) {
    const size_t to = random.below(2);
    const uint64_t offset = draw_place();
    const uint64_t from = std::min(draw_place(), expected[1 - to].size());
    const ByteView source = ByteView(expected[1 - to]).subspan(from);
    Bytes bytes(1 + draw_place() / (random.chance(0.5) ? 2 : 400));
    if (random.chance(0.5) && !source.empty()) {
      bytes.assign(source.begin(), source.begin() + std::min(std::ssize(bytes), std::ssize(source)));
      files[to].copy_from(files[1 - to], from, offset, bytes.size());
    } else {
      random.chance(0.8) ? random.fill(bytes) : void();
      files[to].write(offset, bytes);
    }
    expected[to].resize(std::max(expected[to].size(), offset + bytes.size()));
    copy_bytes(bytes, &expected[to][offset]);
    ASSERT_TRUE(bytes_in(files[0]) == expected[0] && bytes_in(files[1]) == expected[1]) << "step " << step;
  }
  std::ranges::for_each(files, [](Contents& file) { file.resize(0); });
  EXPECT_EQ(store_->bytes_owned_by(0), 0);
}

TEST_F(Storage, ARestoreKeepsWhatAMappingStoredPastTheEnd) {
  testing::PlainImage image;
  for (const size_t size : {1, 100, 4095, 4097, 70'000}) {
    ScratchFile file(folder_);
    file.resize(size);
    file.add_mapping();
    file.before_store(Pages::touched_by(0, size));
    Bytes stored((size / kSummedBytes + 1) * kSummedBytes);
    Random(size, "tail").fill(stored);
    void* view = mmap(nullptr, stored.size(), PROT_WRITE, MAP_SHARED, file.descriptor_for_mapping(), 0);
    ASSERT_NE(view, MAP_FAILED);
    copy_bytes(stored, static_cast<uint8_t*>(view));
    munmap(view, stored.size());
    folder_.save(image);
    folder_.close_descriptors();
    folder_.restore(image);
    Bytes restored(stored.size());
    file.resize(stored.size());
    file.read(0, restored);
    EXPECT_EQ(restored, stored) << "size " << size;
  }
}

TEST_F(Storage, AHostThatCannotWriteEndsTheWorker) {
  const auto write_past_the_hosts_limit = [&] {
    signal(SIGXFSZ, SIG_IGN);
    const rlimit limit{4096, 4096};
    setrlimit(RLIMIT_FSIZE, &limit);
    Bytes bytes(32 << 20);
    Random(1, "too large").fill(bytes);
    Contents(folder_).write(0, bytes);
  };
  EXPECT_DEATH(write_past_the_hosts_limit(), "this host cannot write .* for a guest: File too large");
}

}  // namespace
}  // namespace simclock::kernel
