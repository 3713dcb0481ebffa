#include "network/ghosts.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace simclock::network {
namespace {

Bytes unpacked(ByteView packed) {
  Bytes row;
  GhostPacker::unpack(packed, [&](const Ghost& ghost) { append(row, ghost.with_bytes()); });
  return row;
}

TEST(Ghosts, ComeOutAsTheyWentIn) {
  Random random(1, "ghosts");
  GhostPacker packer;
  Bytes packed;
  Bytes row;
  Bytes packet(sizeof(Transit) + kIpHeaderBytes);
  for (int count = 0; count < 10'000; ++count) {
    for (uint64_t changes = random.below(2) * random.below(100); changes > 0; --changes) {
      packet[random.below(packet.size())] = random.next();
    }
    const Ghost ghost = ghost_of(packet);
    packer.add(ghost, packed);
    append(row, ghost.with_bytes());
  }
  EXPECT_EQ(unpacked(packed), row);
}

TEST(Ghosts, OfATrainTakeAByteEach) {
  constexpr uint32_t kTrain = 1000;
  GhostPacker packer;
  Bytes packed;
  for (uint32_t turn = 0; turn < kTrain; ++turn) {
    packer.add({{.at = kStart + 1s + 1200ns * turn, .sent = kStart + 1s, .turn = turn, .ttl = 63, .size = 1500}},
               packed);
  }
  EXPECT_LT(packed.size(), kTrain + sizeof(Transit));
}

TEST(Ghosts, ThatAreCutShortAreRefused) {
  Bytes packed;
  GhostPacker().add({{.at = kStart + 1s}}, packed);
  packed.pop_back();
  EXPECT_THROW(unpacked(packed), std::runtime_error);
}

}  // namespace
}  // namespace simclock::network
