// One host fetches another's pack of blocks, with the real answers but no network.

#include "cluster/agent/thin_fetch.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "cluster/agent/file_answer.h"
#include "cluster/store/file_store.h"
#include "support/scratch_folder.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;
using Blocks = std::vector<blocks::Block>;

class ThinFetches : public testing::Test {
 protected:
  // Every third compresses.
  Blocks draw(size_t count) {
    Blocks drawn(count);
    for (size_t index = 0; index < count; ++index) {
      random_.fill(std::span(drawn[index]).first(index % 3 == 0 ? 700 : blocks::kBlockBytes));
    }
    return drawn;
  }

  StoredFile write_pack(const fs::path& folder, const std::string& name, const Blocks& contents) {
    fs::create_directories((folder / name).parent_path());
    blocks::PackFileWriter pack(folder / name);
    for (const blocks::Block& block : contents) {
      random_.chance(0.05) ? void(pack.skip()) : void();
      pack.add(block, random_.chance(0.5));
    }
    const auto [length, checksum] = pack.finish();
    return {name, length, checksum};
  }

  // Returns whether this host then has the other's very bytes.
  bool fetch(const Blocks& contents) {
    const StoredFile file = write_pack(other_.path, "checkpoints/2/pack-0000000000000002", contents);
    const auto ask = [this](const ReadRequest& request, const TakeChunk& take) {
      const uint64_t before = sent_;
      for (FileAnswer answer(other_.path, request); !answer.is_complete();) {
        answer.go_on([&](ByteView chunk) {
          sent_ += chunk.size();
          take(chunk);
        });
      }
      return sent_ - before == request.bytes_in_answer();
    };
    FileStore store(own_.path);
    const bool holds = may_be_fetched_thinly(file, known_) && store.fetch(file, [&](uint64_t, const TakeChunk& take) {
      return fetch_thinly(file, known_, ask, take);
    });
    EXPECT_EQ(fs::exists(own_.path / file.name), holds);
    EXPECT_TRUE(!holds || read_file(own_.path / file.name) == read_file(other_.path / file.name));
    return holds;
  }

  Random random_{1, "thin"};
  ScratchFolder own_;
  ScratchFolder other_;
  KnownPacks known_{own_.path};
  uint64_t sent_ = 0;
};

TEST_F(ThinFetches, TakeOnlyTheBlocksThatThisHostLacks) {
  const Blocks in_checkpoint = draw(1000);
  const Blocks live = draw(1000);
  const Blocks lacking = draw(100);
  write_pack(own_.path, "checkpoints/1/pack-0000000000000001", in_checkpoint);
  write_pack(own_.path, "scratch/1/blocks-1/7", live);
  Blocks wanted;
  for (size_t index = 0; index < 1000; ++index) {
    wanted.push_back(index % 300 < 200 ? live[index] : in_checkpoint[999 - index]);
    index % 10 == 5 ? wanted.push_back(lacking[index / 10]) : void();
  }
  EXPECT_TRUE(fetch(wanted));
  EXPECT_LT(sent_, 105 * blocks::kBlockBytes);
}

TEST_F(ThinFetches, AreGivenUpIfThisHostHasNoneOfTheBlocks) {
  write_pack(own_.path, "files/1/pack-0000000000000001", draw(1000));
  EXPECT_FALSE(fetch(draw(1000)));
  EXPECT_LT(sent_, 5 * blocks::kBlockBytes);
}

TEST_F(ThinFetches, TakeNothingFromADamagedPack) {
  const Blocks common = draw(1000);
  const fs::path own = own_.path / write_pack(own_.path, "files/1/pack-0000000000000001", common).name;
  std::string bytes = read_file(own);
  bytes[bytes.size() / 2] ^= 1;
  replace_file(own, as_view(bytes));
  EXPECT_FALSE(fetch(common));
}

// XXH3 multiplies the halves of each word, after its key has been applied. Where one half equals the key, two stripes
// can trade what the other half adds. At the start of a pack that holds for the pack's checksum too.
TEST_F(ThinFetches, TakeNoBlockForAnotherWithTheSameSum) {
  Blocks own = draw(1000);
  random_.fill(own[0]);
  std::fill_n(own[0].begin(), 128, 0);
  for (const size_t stripe : {0, 1}) {
    copy_bytes({&XXH3_kSecret[stripe * 8], 4}, &own[0][stripe * 64]);
  }
  Blocks wanted = own;
  own[0][4] = wanted[0][64 + 4] = 1;
  ASSERT_EQ(block_sum(own[0]), block_sum(wanted[0]));
  write_pack(own_.path, "files/1/pack-0000000000000001", own);
  EXPECT_FALSE(fetch(wanted));
}

}  // namespace
}  // namespace simclock::cluster
