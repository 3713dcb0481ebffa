#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstdint>

#include "guest/machine/pricing/miss_prices.h"
#include "guest/machine/pricing/pieces.h"
#include "guest/machine/pricing/work.h"

namespace simclock::machine {

// Where the lines of a stream come from. A sample sees one short part of each stream, so it counts as one sighting of
// the piece that it lies in, however many lines it has. The pieces are so large that a few samples fill a level.
class StreamModel {
 public:
  // `now` is all the work that the thread has done. It goes back when another thread inherits the model.
  void begin_run(Work now) {
    now_ = now;
    room_before_ = tracts_.room();
    lines_in_run_ = 0;
    for (Part& part : parts_) {
      part = now >= part.began && now - part.began < kPassingATract ? part : Part{};
      part.fetched.reset();
    }
  }

  // Whether this run has added to the extent of the streams that are known, so that its verdicts may be too kind.
  [[nodiscard]] bool is_learning() const { return tracts_.room() < room_before_; }

  struct Line {
    CacheLevel source = CacheLevel::kFirst;
    bool is_early = false;  // In its stream, so that the prefetcher is not yet far ahead.
  };

  // For a line that the prefetcher has foreseen.
  Line see(uint64_t address) {
    const uint64_t span = address >> kSpanBits;
    auto* part = std::ranges::find(parts_, span, &Part::span);
    if (part == parts_.end()) {
      // Those that a run meets at once were going on before it.
      const bool is_start = lines_in_run_ >= kLinesOfAStream && std::ranges::none_of(parts_, [span](const Part& other) {
                              return other.span + 1 == span || other.span == span + 1;
                            });
      part = &parts_[next_part_++ % parts_.size()];
      *part = {.span = span, .began = now_, .is_start = is_start};
    }
    // Streams can displace each other from the model's first cache, which has only one way.
    const size_t line = (address >> kLineBits) % part->fetched.size();
    if (part->fetched[line]) {
      return {};
    }
    part->fetched[line] = true;
    ++lines_in_run_;
    if (++part->lines == kLinesOfAStream) {
      find_source(*part, address);
    }
    return {part->source, part->is_start && part->lines <= kLinesToGetAhead};
  }

 private:
  static constexpr int kLineBits = 6, kBufferBits = 14, kSpanBits = 16, kTractBits = 20;
  // Fewer are just the neighbouring fields of some object.
  static constexpr uint32_t kLinesOfAStream = 8;
  static constexpr uint32_t kLinesToGetAhead = 64;
  // About 50 us. A stream that is seen in the same piece within this time has gone on, and has not come round again.
  static constexpr Work kPassingATract = 2'000'000;

  struct Part {
    [[nodiscard]] uint64_t tract() const { return span >> (kTractBits - kSpanBits); }

    uint64_t span = 0;
    Work began = 0;
    std::bitset<1 << (kSpanBits - kLineBits)> fetched;
    uint32_t lines = 0;
    bool is_start = false;
    bool is_in_new_tract = false;
    CacheLevel source = CacheLevel::kFirst;
  };

  void find_source(Part& part, uint64_t address) {
    const auto* before = std::ranges::find_if(
        parts_, [&](const Part& other) { return other.source != CacheLevel::kFirst && other.tract() == part.tract(); });
    part.is_in_new_tract = before != parts_.end() ? before->is_in_new_tract : tracts_.displaces(part.tract());
    part.began = before != parts_.end() ? before->began : part.began;
    const bool misses_last = buffers_.lacks(address >> kBufferBits) && part.is_in_new_tract;
    // A stream that no sample has seen is most likely part of more than the second cache holds.
    part.source = !spans_.lacks(part.span) ? CacheLevel::kSecond
                  : !misses_last           ? CacheLevel::kLast
                                           : CacheLevel::kMemory;
  }

  Work now_ = 0;
  size_t room_before_ = 0;
  std::array<Part, 8> parts_{};
  uint32_t next_part_ = 0;
  uint32_t lines_in_run_ = 0;
  // For caches of 1 and 32 MiB. Samples find a share of any stream held, but going round one that is a little too long
  // for a cache finds almost none of it there. So these are smaller.
  Pieces<8> spans_;
  Pieces<24> tracts_;
  Pieces<256> buffers_;  // A few small ones fit the last cache, however many tracts they lie in.
};

}  // namespace simclock::machine
