#include "guest/machine/pricing/pipeline.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/hash.h"
#include "guest/machine/decoded.h"

namespace simclock::machine {
namespace {

constexpr MissPrices kPrices{
    .branch = 20 * kWorkPerCycle, .last_cache = 50 * kWorkPerCycle, .memory = 600 * kWorkPerCycle};
constexpr int kRounds = 1000;
constexpr Work kBetweenRuns = 32'000'000;

Operation operation_of(const Bytes& code) {
  const Decoded decoded = Decoded::from(code).value();
  return Operation::of(decoded.instruction, decoded.operands.data());
}

const Bytes kChainedLoad{0x48, 0x8b, 0x00};      // mov (%rax), %rax
const Bytes kFreeLoad{0x48, 0x8b, 0x03};         // mov (%rbx), %rax
const Bytes kChainedMultiply{0x0f, 0xaf, 0xc0};  // imul %eax, %eax
const Bytes kFreeMultiply{0x6b, 0xc3, 0x07};     // imul $7, %ebx, %eax
const Bytes kBranch{0x75, 0x00};                 // jne

// For each round, once the models are warm.
double cycles_of(const std::function<void(Pipeline&, uint64_t)>& round) {
  Pipeline pipeline(kPrices);
  for (uint64_t number = 0; number < uint64_t{20} * kRounds; ++number) {
    if (number % kRounds == 0) {
      pipeline.begin_run(static_cast<Work>(number / kRounds) * kBetweenRuns);
    }
    round(pipeline, number);
  }
  return static_cast<double>(pipeline.totals().timed) / kRounds / kWorkPerCycle;
}

double cycles_of_loads(const Bytes& code, const std::function<uint64_t(uint64_t)>& address_of) {
  return cycles_of([&, load = operation_of(code)](Pipeline& pipeline, uint64_t number) {
    pipeline.add(0x1000, load, std::array{Pipeline::Access{address_of(number)}});
  });
}

auto anywhere_in(uint64_t bytes) {
  return [bytes](uint64_t number) { return (1 << 20) + mix64(number) % bytes; };
}

TEST(BlockPrice, AChainCostsMoreThanTheSameInstructionsApart) {
  BlockPrice chained;
  BlockPrice apart;
  for (int count = 0; count < 32; ++count) {
    chained.add(operation_of(kChainedMultiply));
    apart.add(operation_of(kFreeMultiply));
  }
  EXPECT_GT(chained.total(), 3 * apart.total());
}

TEST(Pipeline, ALoadCostsMoreTheWiderItsDataIsSpread) {
  EXPECT_NEAR(cycles_of_loads(kChainedLoad, anywhere_in(16 << 10)), 4, 0.5);
  EXPECT_NEAR(cycles_of_loads(kChainedLoad, anywhere_in(1 << 20)), 14, 2);
  EXPECT_NEAR(cycles_of_loads(kChainedLoad, anywhere_in(12 << 20)), 50, 10);
  EXPECT_NEAR(cycles_of_loads(kChainedLoad, anywhere_in(1 << 30)), 600, 30);
}

TEST(Pipeline, MissesOverlapUnlessEachWaitsForTheLast) {
  EXPECT_LT(cycles_of_loads(kFreeLoad, anywhere_in(1 << 30)), 30);
}

TEST(Pipeline, AnEvenStrideIsPrefetched) {
  EXPECT_NEAR(cycles_of_loads(kChainedLoad, [](uint64_t number) { return number * 100'000; }), 4, 0.5);
}

TEST(Pipeline, AStreamGoesAtTheSpeedOfTheCacheThatHoldsAllOfIt) {
  // Each run is a sample, so it begins anywhere in the stream.
  const auto cycles_of_lines_in = [](uint64_t bytes) {
    return cycles_of_loads(kFreeLoad, [bytes](uint64_t number) {
      return (1 << 20) + (mix64(number / kRounds) + number % kRounds) * 64 % bytes;
    });
  };
  EXPECT_LT(cycles_of_lines_in(16 << 10), 1);
  EXPECT_NEAR(cycles_of_lines_in(256 << 10), 1.5, 0.5);
  EXPECT_NEAR(cycles_of_lines_in(16 << 20), 50.0 / 16, 0.5);
  EXPECT_NEAR(cycles_of_lines_in(uint64_t{4} << 30), 600.0 / 80, 1);
}

TEST(Pipeline, OnlyABranchWithNoPatternIsMispredicted) {
  const auto cycles_of_branches = [](const std::function<bool(uint64_t)>& is_taken) {
    return cycles_of([&, branch = operation_of(kBranch)](Pipeline& pipeline, uint64_t number) {
      pipeline.add(0x1000, branch, {});
      pipeline.add(is_taken(number) ? 0x2000 : 0x1002, operation_of(kFreeMultiply), {});
    });
  };
  EXPECT_LT(cycles_of_branches([](uint64_t number) { return number % 5 < 2; }), 1);
  EXPECT_GT(cycles_of_branches([](uint64_t number) { return mix64(number) % 2 == 0; }), 5);
}

TEST(BranchModel, NewPathsCostNothingUntilTheyFindNoRoom) {
  BranchModel model;
  auto unpredicted_of = [&, address = uint64_t{0}](int branches) mutable {
    int count = 0;
    for (; branches > 0; --branches, address += 16) {
      count += model.see(address, address + 2) != BranchModel::Verdict::kPredicted ? 1 : 0;
    }
    return count;
  };
  EXPECT_LT(unpredicted_of(200), 20);
  unpredicted_of(20'000);
  EXPECT_GT(unpredicted_of(200), 180);
}

}  // namespace
}  // namespace simclock::machine
