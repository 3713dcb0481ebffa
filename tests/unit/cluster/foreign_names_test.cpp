// A results folder may have come from anyone, with its local hosts' data. No name in it may lead out of it.

#include <gtest/gtest.h>

#include "base/serialize.h"
#include "cluster/protocol/ledger.h"
#include "cluster/store/setup.h"

namespace simclock::cluster {
namespace {

TEST(ForeignNames, OfGuestsAndSentFilesAreRefusedInASetup) {
  const auto decode_with = [](const std::string& guest, const std::string& file, const std::string& strong_id) {
    cluster::Setup setup{.bundle = {{.name = file, .strong_id = strong_id}}};
    setup.scenario.guests.push_back({.name = guest});
    return decode_setup(encode_setup(setup));
  };
  EXPECT_TRUE(decode_with("db", "data/a..b", "0f"));
  for (const char* path : {"/home/user", "../..", "a/../../b"}) {
    EXPECT_THROW(decode_with(path, "file", ""), std::runtime_error) << path;
    EXPECT_THROW(decode_with("db", path, ""), std::runtime_error) << path;
    EXPECT_THROW(decode_with("db", "file", path), std::runtime_error) << path;
  }
}

// An agent removes the pieces that its manifest names once the run has ended.
TEST(ForeignNames, OfStoredFilesAreRefusedInAManifest) {
  const auto decode_with = [](const std::string& piece) {
    return decode<CheckpointManifest>(encode(CheckpointManifest{.pieces = {{piece}}})).pieces.at(0).name;
  };
  EXPECT_EQ(decode_with("checkpoints/1/pack"), "checkpoints/1/pack");
  for (const char* path : {"/home/user", "..", "checkpoints/../../other"}) {
    EXPECT_THROW(decode_with(path), std::runtime_error) << path;
  }
}

}  // namespace
}  // namespace simclock::cluster
