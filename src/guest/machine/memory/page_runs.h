#pragma once

// Memory in a checkpoint is a list of runs of pages: each a Run and then its bytes, until an empty Run.

#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "guest/machine/layout.h"

namespace simclock::machine {

enum class PageKind : uint64_t {
  kLeftOut,
  kWritten,
  kInherited,  // The same as in the process that this one is restored from, so no bytes follow.
  kBlank,      // Zeros that have been written, which the host must go on knowing. No bytes follow.
};

struct Run {
  Range pages;
  PageKind kind = PageKind::kLeftOut;
};

// kLeftOut if the page holds only zeros, and otherwise kWritten.
PageKind kind_by_contents(uint64_t page);

void write_runs(Range pages, const std::function<PageKind(uint64_t page)>& kind_of, ByteSink& image);
void end_runs(ByteSink& image);
// Calls `prepare` with each run, before it is filled. Throws if one lies outside `allowed`.
void read_runs(Range allowed, ByteSource& image, const std::function<void(const Run&)>& prepare);

}  // namespace simclock::machine
