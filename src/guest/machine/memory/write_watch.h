#pragma once

#include <vector>

#include "base/bytes.h"
#include "guest/machine/memory/pagemap_scan.h"

namespace simclock::machine {

// Spares a checkpoint the reading of a large heap's cold pages. The host protects each page once it is saved, and lifts
// that by itself at the next write. Where it cannot, as before Linux 6.7, every page counts as written.
//
// It stands in front of the image while one region is saved, in the region's own process.
class WriteWatch final : public ByteSink {
 public:
  // Once for each worker, before it has children.
  static void prepare();
  // When a child ends, since the host gives its number to another in time.
  static void forget(int pid);
  static bool suits(const Region& region);
  // Before the calling process moves these pages, which the host would do only in part.
  static void stop(Range range);

  // For a child, so that its first checkpoint knows what it has written since its fork.
  static void watch_all(Range region, int pagemap);

  // Pages that have not changed since a fork have never been saved.
  WriteWatch(Range region, int pagemap, ByteSink& image, bool is_since_fork = false);

  // For rising pages.
  bool is_unchanged(uint64_t page) { return is_unchanged(run_holding(page, next_asked_)); }
  // Once all the pages are saved. Returns whether it does.
  bool watch_from_now();

  void write(ByteView bytes) override { image_.write(bytes); }
  void write_pages(Origin origin, ByteView pages) override;

 private:
  static bool is_unchanged(const PagemapScan::Run& run) { return run.categories == PagemapScan::kIsWatched; }
  PagemapScan::Run run_holding(uint64_t page, size_t& next) const;
  [[nodiscard]] Range part_worth_watching(Range block) const;

  Range region_;
  int pagemap_;
  int process_;
  ByteSink& image_;
  bool is_since_fork_;
  std::vector<PagemapScan::Run> runs_;
  size_t next_asked_ = 0;
  size_t next_written_ = 0;
};

}  // namespace simclock::machine
