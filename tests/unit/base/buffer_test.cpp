#include "base/buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <span>
#include <vector>

namespace simclock {
namespace {

class BufferTest : public ::testing::Test {
 protected:
  BufferTest() {
    BufferPool::prepare();
    BufferPool::shrink();
  }

  static Buffer filled(size_t size, uint8_t filling) {
    Buffer buffer(size);
    std::fill_n(buffer.data(), buffer.size(), filling);
    return buffer;
  }
  static bool is_all(const Buffer& buffer, uint8_t filling) {
    return std::ranges::count(std::span(buffer.data(), buffer.size()), filling) == static_cast<long>(buffer.size());
  }
};

TEST_F(BufferTest, IsBorrowedOnlyWhileThePoolLends) {
  EXPECT_EQ(Buffer().size(), 0);
  EXPECT_FALSE(Buffer(100).is_borrowed());
  {
    const BufferPool::Lending lending(true);
    EXPECT_TRUE(Buffer(100).is_borrowed());
    EXPECT_EQ(Buffer(4097).size(), 8192);
  }
  EXPECT_FALSE(Buffer(100).is_borrowed());
}

TEST_F(BufferTest, TheLatestBlockToComeBackIsTheNextToGo) {
  const BufferPool::Lending lending(true);
  Buffer first(1000);
  Buffer second(1000);
  const uint8_t* block = first.data();
  second.reset();
  first.reset();
  EXPECT_EQ(Buffer(600).data(), block);
}

TEST_F(BufferTest, RecallFindsTheChosenWhereverTheyHaveMovedAndKeepsTheirBytes) {
  const BufferPool::Lending lending(true);
  std::vector<Buffer> buffers;
  for (uint8_t index = 0; index < 100; ++index) {
    buffers.push_back(filled(size_t{1} << index % 17, index));  // NOLINT(performance-inefficient-vector-operation)
  }
  BufferPool::recall([&](const void* buffer) { return buffer >= &buffers[50]; });
  const Buffer next = filled(size_t{1} << 16, 0xff);
  for (uint8_t index = 0; index < 100; ++index) {
    EXPECT_EQ(buffers[index].is_borrowed(), index < 50);
    EXPECT_TRUE(is_all(buffers[index], index));
  }
}

TEST_F(BufferTest, ShrinksAroundTheFewLoansThatOutliveABurst) {
  const BufferPool::Lending lending(true);
  std::vector<Buffer> buffers(250);
  for (size_t index = 0; index < buffers.size(); ++index) {
    buffers[index] = filled(size_t{1} << (10 + index % 9), index);
  }
  const size_t peak = BufferPool::cut_bytes();
  BufferPool::shrink();
  EXPECT_EQ(BufferPool::cut_bytes(), peak);
  for (size_t index = 0; index < buffers.size(); ++index) {
    if (index % 10 != 9) {
      buffers[index].reset();
    }
  }
  BufferPool::shrink();
  EXPECT_LT(BufferPool::cut_bytes(), peak / 5);
  const Buffer next = filled(1 << 18, 0xff);
  for (size_t index = 9; index < buffers.size(); index += 10) {
    EXPECT_TRUE(is_all(buffers[index], index));
  }
}

TEST_F(BufferTest, ComesFromNewOnceThePoolIsUsedUp) {
  const BufferPool::Lending lending(true);
  const Buffer first(BufferPool::kCapacity / 2);
  const Buffer second(BufferPool::kCapacity / 2);
  EXPECT_TRUE(first.is_borrowed());
  EXPECT_FALSE(second.is_borrowed());
  EXPECT_EQ(second.size(), BufferPool::kCapacity / 2);
}

}  // namespace
}  // namespace simclock
