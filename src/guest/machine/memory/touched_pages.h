#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "guest/machine/layout.h"

namespace simclock::machine {

// The private pages that one address space has written to, as of the last time that the host was asked. The host's own
// tables forget pages of zeros when a space is moved or restored, so this record is what a guest may be told of.
class TouchedPages {
 public:
  // It keeps its bytes added to `total`, if there is one.
  explicit TouchedPages(uint64_t* total = nullptr);
  ~TouchedPages();

  void add(Range pages);
  // For memory that is given back.
  void remove(Range range);
  // `to` must hold none.
  void move(Range from, uint64_t to);
  // For a fork: `child` gets them all, and from now on the two share them. Pages that are first shared under
  // different numbers never count as one.
  void share_with(TouchedPages& child, uint64_t fork = 0);
  // It has copies of its own there.
  void unshare(Range range);

  [[nodiscard]] bool contains(uint64_t page) const;
  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] uint64_t bytes_in(Range range) const;
  [[nodiscard]] uint64_t shared_bytes() const;
  [[nodiscard]] uint64_t peak_bytes() const { return peak_bytes_; }
  [[nodiscard]] size_t run_count() const;
  void append_runs_in(Range range, std::vector<Range>& runs) const;
  void for_each_gap_in(Range range, const std::function<void(Range)>& visit) const;
  void append_shared_runs_in(Range range, std::vector<Range>& runs) const;
  // The first part of the range in which new pages could turn up. Short runs of known ones do not end it, since it is
  // quicker to look through those than to ask the host again.
  [[nodiscard]] Range first_open_part(Range range) const;
  // For spaces that came from one another by fork. What they share counts once.
  static uint64_t bytes_together(std::span<const TouchedPages* const> family);

  // Since the kernel last cleared them.
  uint64_t pages_added = 0;
  uint64_t pages_removed = 0;

 private:
  struct Runs;

  void set_bytes(uint64_t bytes);

  std::unique_ptr<Runs> runs_;
  uint64_t* total_;
  uint64_t bytes_ = 0;
  uint64_t peak_bytes_ = 0;
};

}  // namespace simclock::machine
