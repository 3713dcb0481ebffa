#pragma once

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <string_view>

#include "scenario/limits.h"

namespace simclock::guest {

// What a guest has used of its cores, disk and memory. docs/analysis.md defines the figures.
struct Usage {
  // The order is part of the records' format.
  enum Figure : uint8_t {
    kCpu,
    kRunQueue,
    kDiskBusy,
    kDiskWait,
    kMemory,
    kCache,
    kDirty,
    kUserCpu,
    kDiskQueue,
    kBytesRead,
    kBytesWritten,
    kFlushes,
    kRetransmits,
    kFigureCount,
  };
  using Figures = std::array<int64_t, kFigureCount>;
  static constexpr std::array<std::string_view, kFigureCount> kNames = {
      "cpu_ns",         "run_queue_ns", "disk_busy_ns",  "disk_wait_ns",    "memory_bytes",       "cache_bytes",
      "dirty_bytes",    "user_ns",      "disk_queue_ns", "disk_read_bytes", "disk_written_bytes", "disk_flushes",
      "tcp_retransmits"};
  static constexpr int64_t kUnknown = -1;

  // A level is how much there is at an instant. The other figures add up as time passes.
  static constexpr bool is_level(size_t figure) { return figure >= kMemory && figure <= kDirty; }

  // What was added since `earlier`, with the levels as they are now.
  [[nodiscard]] Figures since(const Figures& earlier) const { return between(earlier, figures); }
  static Figures between(const Figures& earlier, const Figures& later) {
    Figures span = later;
    for (size_t figure = 0; figure < kFigureCount; ++figure) {
      span[figure] -= is_level(figure) ? 0 : earlier[figure];
    }
    return span;
  }

  // With a `sign` of -1 it subtracts. The levels stay as they are.
  void add(const Usage& other, int64_t sign) {
    const auto add_figures = [sign](Figures& sum, const Figures& more) {
      for (size_t figure = 0; figure < kFigureCount; ++figure) {
        sum[figure] += is_level(figure) ? 0 : sign * more[figure];
      }
    };
    add_figures(figures, other.figures);
    disks.resize(std::max(disks.size(), other.disks.size()), Figures{});
    for (size_t disk = 0; disk < other.disks.size(); ++disk) {
      add_figures(disks[disk], other.disks[disk]);
    }
  }

  // Those that tell of a disk.
  static constexpr std::array kOfDisk = {kDiskBusy, kDiskQueue, kBytesRead, kBytesWritten, kFlushes};

  // Adds a disk's figures to the guest's. Call it for each disk in turn.
  void add_disk(const Figures& of_disk) {
    for (const Figure figure : kOfDisk) {
      figures[figure] += of_disk[figure];
    }
    disks.push_back(of_disk);
  }

  Figures figures{};
  boost::container::static_vector<Figures, 1 + scenario::kMaxDisks> disks;  // By number. It outlives any guest's arena.
  bool goes_on = false;  // They may grow with no grant, as in a long wait for the disk.
};

}  // namespace simclock::guest
