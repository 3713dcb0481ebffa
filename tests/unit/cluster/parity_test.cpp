#include "cluster/store/parity.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <random>

#include "cluster/store/disk.h"
#include "cluster/store/file_store.h"
#include "support/scratch_folder.h"

namespace simclock::cluster {
namespace {

class ParityTest : public testing::TestWithParam<int> {
 protected:
  ParityTest() : contents(1 + below(3 << (GetParam() % 21)), 0) {
    std::ranges::generate(contents, [this] { return static_cast<char>(random()); });
    for (size_t length = 0; length < contents.size();) {
      length = std::min(contents.size(), length + 1 + below(contents.size() / 2 + 1));
      EXPECT_TRUE(store.fetch(first(length), [&](uint64_t offset, const auto& on_chunk) {
        on_chunk(as_view(contents).subspan(offset, length - offset));
        return true;
      }));
    }
  }

  size_t below(size_t limit) { return random() % limit; }
  [[nodiscard]] StoredFile first(size_t length) const {
    return {name, length, hash64(as_view(contents).first(length))};
  }

  // Up to 60 KiB, which lie in at most 16 blocks.
  void damage(const std::string& file) {
    std::string bytes = folder.read(file);
    const size_t from = below(bytes.size());
    const size_t until = std::min(bytes.size(), from + 1 + below(60 << 10));
    std::for_each(bytes.begin() + from, bytes.begin() + until, [](char& byte) { ++byte; });
    folder.write(file, bytes);
  }

  std::string read(size_t offset, size_t length) {
    std::string bytes;
    EXPECT_TRUE(read_mended(folder.path, name, offset, length, [&](ByteView chunk) { bytes += as_text(chunk); }));
    return bytes;
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  std::string contents;
  std::string name = log_name({1, 7}, 0);
  ScratchFolder folder;
  FileStore store{folder.path};
};

TEST_P(ParityTest, MendsALogAgainAndAgainAlsoAfterItIsCutBack) {
  damage(name);
  const size_t offset = below(contents.size());
  EXPECT_TRUE(read(offset, contents.size() - offset) == contents.substr(offset));
  const StoredFile kept = first(1 + below(contents.size()));
  store.drop_abandoned_records({.version = {{2, 7}, 1}, .logs_by_epoch = {{1, kStart, {kept}}}});
  for (int time = 0; time < 2; ++time) {
    EXPECT_TRUE(store.mend(kept));
    EXPECT_TRUE(folder.read(name) == contents.substr(0, kept.length));
    damage(name);
  }
}

TEST_P(ParityTest, DamagedParitySpoilsNoSoundLog) {
  damage(parity_name(name));
  EXPECT_TRUE(read(0, contents.size()) == contents);
  EXPECT_FALSE(read_mended(folder.path, name, 0, contents.size() + 1, [](ByteView) {}));
}

TEST_P(ParityTest, ARereadingMakesDamagedParityAgainAndLeavesSoundParityAlone) {
  store.begin_epoch({2, 7});
  store.sync({name});
  const auto inode = [this] { return stamp_of(folder.path / parity_name(name)).value_or(FileStamp{}).inode; };
  const auto before = inode();
  EXPECT_TRUE(store.reread(first(contents.size()), {}));
  EXPECT_EQ(inode(), before);
  const std::string sound = folder.read(parity_name(name));
  damage(parity_name(name));
  EXPECT_TRUE(store.reread(first(contents.size()), {}));
  EXPECT_TRUE(folder.read(parity_name(name)) == sound);
}

TEST_P(ParityTest, IsNotMadeAgainUnlessBothReadingsAreRight) {
  damage(parity_name(name));
  const std::string before = folder.read(parity_name(name));
  for (const int wrong_reading : {1, 2}) {
    int readings = 0;
    EXPECT_FALSE(read_and_renew_parity(folder.path, name, contents.size() + 1, [&](const OnData& on_data) {
      on_data(0, as_view(contents + "x"));
      return ++readings != wrong_reading;
    }));
    EXPECT_TRUE(folder.read(parity_name(name)) == before);
  }
}

TEST_P(ParityTest, MendsAnyTwoBlocksOfAColumn) {
  constexpr size_t kRow = 32 << 10;
  std::string bytes = contents;
  // The last block is the short one.
  const size_t last = GetParam() % 2 == 0 ? bytes.size() - 1 : below(bytes.size());
  ++bytes[last];
  if (const size_t rows_before = last % (1 << 20) / kRow; rows_before > 0) {
    ++bytes[last - kRow * (1 + below(rows_before))];
  }
  folder.write(name, bytes);
  EXPECT_TRUE(read(0, contents.size()) == contents);
}

// Written here as that release's manual describes it.
TEST_P(ParityTest, MendsFromTheParityOfRelease050) {
  constexpr size_t kBlock = 4 << 10;
  constexpr size_t kRow = 64 << 10;
  std::string parity;
  for (size_t start = 0; start < contents.size(); start += 1 << 20) {
    const std::string stripe = contents.substr(start, 1 << 20);
    std::array<uint64_t, 257> head{stripe.size()};
    std::string rows(std::min(stripe.size(), kRow), 0);
    for (size_t at = 0; at < stripe.size(); ++at) {
      rows[at % kRow] = static_cast<char>(rows[at % kRow] ^ stripe[at]);
    }
    for (size_t at = 0; at < stripe.size(); at += kBlock) {
      head[1 + at / kBlock] = hash64(as_view(stripe.substr(at, kBlock)));
    }
    parity.append(as_text(bytes_of(head))).append(kBlock, 0).append(rows);
  }
  folder.write(parity_name(name), parity);
  damage(name);
  EXPECT_TRUE(read(0, contents.size()) == contents);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ParityTest, testing::Range(0, 63));

}  // namespace
}  // namespace simclock::cluster
