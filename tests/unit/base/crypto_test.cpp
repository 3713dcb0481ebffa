#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/content_id.h"
#include "base/crypto/keyed_sum.h"
#include "base/crypto/strong_id.h"

namespace simclock {
namespace {

StrongId strong_id_of_whole(ByteView file) {
  StrongSummer summer;
  summer.add(0, file);
  return summer.finish(file.size());
}

// By Python: sha256(bytes(4095) + b"a" + struct.pack("<4Q", 4096, 8192, 2, 9000)).
TEST(StrongIds, AreTheSha256OfBlocksAndTheirPlaces) {
  Bytes file(9000);
  file[8191] = 'a';
  EXPECT_EQ(strong_id_of_whole(file), "b4b6e9b886fa24def458fdc4ca41b93592d0bc7dbdfdf96d5083c66812a2d4e4");
}

TEST(StrongIds, DoNotDependOnHolesOrOnHowAFileIsHandedOver) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    Bytes file(1 + random() % 50'000);
    for (uint32_t left = random() % 12; left > 0; --left) {
      file[random() % file.size()] = 1;
    }
    StrongSummer summer;
    for (size_t at = 0, length = 0; at < file.size(); at += length) {
      length = std::min<size_t>(file.size() - at, random() % 2 == 0 ? random() % 4 * kSummedBytes : random() % 9000);
      if (const ByteView piece = ByteView(file).subspan(at, length); !is_all_zeros(piece) || random() % 2 == 0) {
        summer.add(at, piece);
      }
    }
    ASSERT_EQ(summer.finish(file.size()), strong_id_of_whole(file)) << round;
  }
}

TEST(StrongIds, DifferIfOnlyZerosDo) {
  std::set<StrongId> ids;
  for (const size_t size : {3 * kSummedBytes - 1, 3 * kSummedBytes, 4 * kSummedBytes}) {
    for (size_t blocks = 0; blocks < 8; ++blocks) {
      Bytes file(size);
      for (size_t block = 0; block < 3; ++block) {
        file[block * kSummedBytes] = blocks >> block & 1;
      }
      EXPECT_TRUE(ids.insert(strong_id_of_whole(file)).second) << size << " " << blocks;
    }
  }
}

TEST(KeyedSums, DependOnTheKeyAndTheBytesAlone) {
  const auto sum_of = [](uint8_t key, std::initializer_list<std::string_view> pieces) {
    KeyedSum sum(KeyedSum::Key{key});
    std::ranges::for_each(pieces, [&](std::string_view piece) { sum.add(as_view(piece)); });
    return sum.finish();
  };
  EXPECT_EQ(sum_of(1, {"some more than sixteen bytes"}), sum_of(1, {"some", "", " more than sixteen bytes"}));
  EXPECT_NE(sum_of(1, {"some"}), sum_of(2, {"some"}));
  // Even a key that was lost to zeros.
  EXPECT_NE(sum_of(0, {"some"}), sum_of(0, {"same"}));
}

}  // namespace
}  // namespace simclock
