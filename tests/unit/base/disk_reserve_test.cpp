#include "base/disk_reserve.h"

#include <gtest/gtest.h>

#include <memory>

namespace simclock {
namespace {

// Nothing is written, and the amounts are so large that others' writes make no difference.
std::filesystem::path place() { return std::filesystem::temp_directory_path(); }
uint64_t most_of_the_room() { return room_for(RoomFor::kRecords, place()) / 3 * 2; }

TEST(TheAccountOfRoom, PromisesNoRoomTwice) {
  const auto tally = std::make_unique<RoomTally>();
  const uint64_t bytes = most_of_the_room();
  auto first = Reservation::take(*tally, RoomFor::kFiles, place(), bytes);
  ASSERT_TRUE(first);
  EXPECT_FALSE(Reservation::take(*tally, RoomFor::kFiles, place(), bytes));
  first.reset();
  EXPECT_TRUE(Reservation::take(*tally, RoomFor::kFiles, place(), bytes));
}

TEST(TheAccountOfRoom, HoldsSpareCopiesBackForEveryRunsFilesButNotRecords) {
  const auto busy = std::make_unique<RoomTally>();
  const auto idle = std::make_unique<RoomTally>();
  const uint64_t bytes = most_of_the_room();
  const auto reservation = Reservation::take(*busy, RoomFor::kFiles, place(), bytes);
  std::optional<CountedStore> first(std::in_place, *busy);
  const CountedStore second(*idle);
  EXPECT_THROW(demand_room(RoomFor::kSpare, place(), bytes), NoRoom);
  EXPECT_TRUE(has_room(RoomFor::kRecords, place(), bytes));
  first.reset();
  EXPECT_TRUE(has_room(RoomFor::kSpare, place(), bytes));
}

}  // namespace
}  // namespace simclock
