#include "guest/machine/memory/page_runs.h"

#include <sys/mman.h>

#include <array>
#include <cstring>
#include <stdexcept>

#include "guest/machine/machine.h"

namespace simclock::machine {
namespace {

void write_run(const Run& run, ByteSink& image) {
  if (run.kind != PageKind::kLeftOut) {
    image.write(bytes_of(run));
  }
  if (run.kind == PageKind::kWritten) {
    image.write_pages({run.pages.start}, {run.pages.data(), run.pages.size()});
  }
}

}  // namespace

PageKind kind_by_contents(uint64_t page) {
  static constexpr std::array<uint8_t, kPageSize> kZeros{};
  // Most pages are told by their first line, so this would do little but wait for memory.
  constexpr uint64_t kPagesAhead = 8;
  __builtin_prefetch(host_pointer(page) + kPagesAhead * kPageSize);
  const bool blank = std::memcmp(host_pointer(page), kZeros.data(), kPageSize) == 0;
  return blank ? PageKind::kLeftOut : PageKind::kWritten;
}

void write_runs(Range pages, const std::function<PageKind(uint64_t)>& kind_of, ByteSink& image) {
  Run run;
  for (uint64_t page = pages.start; page < pages.end; page += kPageSize) {
    if (const PageKind kind = kind_of(page); kind != run.kind) {
      write_run(run, image);
      run = {{page, page}, kind};
    }
    run.pages.end = page + kPageSize;
  }
  write_run(run, image);
}

void end_runs(ByteSink& image) { image.write(bytes_of(Run{})); }

void read_runs(Range allowed, ByteSource& image, const std::function<void(const Run&)>& prepare) {
  for (Run run; image.read(mutable_bytes_of(run)), !run.pages.empty();) {
    if (!allowed.contains(run.pages.start, run.pages.size())) {
      const Machine::WorkerScope scope;
      throw std::runtime_error("a guest's checkpoint is damaged, or belongs to another slot");
    }
    prepare(run);
    if (run.kind == PageKind::kWritten) {
      // One call is quicker than a fault for each page. Old hosts lack it, and then the faults do the work.
      madvise(run.pages.data(), run.pages.size(), MADV_POPULATE_WRITE);
      image.read({run.pages.data(), run.pages.size()});
    } else if (run.kind == PageKind::kBlank) {
      std::memset(run.pages.data(), 0, run.pages.size());
    }
  }
}

}  // namespace simclock::machine
