#include "cluster/coordinator/planning/room_request.h"

#include <gtest/gtest.h>

#include "engine/plan/room.h"

namespace simclock::cluster {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

Stock with_guests(Instant clock, uint64_t first_bytes, uint64_t second_bytes) {
  return {.clock = clock, .guests = {{0, {first_bytes, first_bytes}}, {1, {second_bytes, second_bytes}}}};
}

TEST(StockBook, GuestsThatRepeatTheirPastKeepTheirSizeUntilTheyPassIt) {
  StockBook book;
  book.note(0, with_guests(kStart + 5s, 100, 100));
  book.note(1, with_guests(kStart + 1s, 10, 150));
  EXPECT_EQ(book.sizes().at(0).memory_bytes, 100U);
  EXPECT_EQ(book.sizes().at(1).memory_bytes, 100U);
  EXPECT_EQ(book.sizes().at(1).file_bytes, 150U);
  book.note(1, with_guests(kStart + 6s, 10, 20));
  EXPECT_EQ(book.sizes().at(0).memory_bytes, 10U);
  EXPECT_EQ(book.sizes().at(1).file_bytes, 20U);
}

TEST(StockBook, ADiskThatWasFullForAMomentHasItsRoomAgain) {
  StockBook book;
  book.note(1, {.disk_size_bytes = 4000, .disk_free_bytes = 3000});
  book.note(0, {.disk_size_bytes = 4000, .disk_free_bytes = 2});
  book.note_shortage({Shortage::Of::kRecords, 0});
  EXPECT_EQ(book.roomy_among({0, 1}), Hosts{1});
  book.note(0, {.disk_size_bytes = 4000, .disk_free_bytes = 3000});
  EXPECT_EQ(book.of(0)->disk_free_bytes, 3000U);
  EXPECT_EQ(book.roomy_among({0, 1}), (Hosts{0, 1}));
}

TEST(StockBook, ADiskThatRefusedFinalFilesIsPassedOverUntilItHasMoreRoom) {
  StockBook book;
  book.note(0, {.disk_size_bytes = 4000, .disk_free_bytes = 2000});
  book.note(1, {.disk_size_bytes = 4000, .disk_free_bytes = 3000});
  book.note_shortage({Shortage::Of::kFinalFiles, 0});
  book.note(0, {.disk_size_bytes = 4000, .disk_free_bytes = 2000});
  EXPECT_EQ(book.roomy_among({0, 1}), Hosts{1});
  book.note(0, {.disk_size_bytes = 4000, .disk_free_bytes = 3000});
  EXPECT_EQ(book.roomy_among({0, 1}), (Hosts{0, 1}));
}

TEST(StockBook, ACoordinatorThatResumesKnowsTheCheckpointsSizes) {
  StockBook book;
  book.recall({.id = {{}, kStart + 5s}, .sizes = {{0, {100, 200}}, {1, {}}}});
  book.note(0, with_guests(kStart + 5s, 1, 1));
  EXPECT_EQ(book.sizes().at(0).memory_bytes, 100U);
  EXPECT_EQ(book.sizes().at(0).file_bytes, 200U);
}

TEST(RoomRequest, MemoryThatGuestsHoldUnseenComesBackWithThem) {
  StockBook book;
  book.note(0, {.memory_free_bytes = 100, .memory_held_bytes = 10, .memory_before_bytes = 1000});
  engine::PlanRequest request{.hosts = {{}}};
  describe_room(request, {0}, book, {}, 1);
  EXPECT_EQ(request.hosts[0].memory_bytes, 1000U);
}

TEST(RoomRequest, ARehearsalHasOnlyWhatThePresentGuestsLeave) {
  StockBook book;
  book.note(0, {.disk_size_bytes = 1000 * kMegabyte,
                .disk_free_bytes = 300 * kMegabyte,
                .passing_bytes = 400 * kMegabyte,
                .memory_free_bytes = 1000 * kMegabyte,
                .guests = {{0, {kMegabyte, 400 * kMegabyte}}}});
  const auto fill = [&](PresentGuests present) {
    engine::PlanRequest request{.hosts = {{}}};
    describe_room(request, {0}, book, {}, 1, present);
    return engine::Room(request, {{0, {0}}}).fill();
  };
  EXPECT_LT(fill(PresentGuests::kGo), engine::kFullHost);
  EXPECT_GT(fill(PresentGuests::kStay), 1);
}

}  // namespace
}  // namespace simclock::cluster
