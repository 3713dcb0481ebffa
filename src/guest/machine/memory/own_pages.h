#pragma once

#include <functional>

#include "base/file_descriptor.h"
#include "guest/machine/layout.h"

namespace simclock::machine {

// Asks the host which of the calling process's pages have been written to: those that exist and are not a file's.
class OwnPages {
 public:
  using Visit = std::function<void(Range)>;
  enum class Method : uint8_t { kBest, kReadEntries };

  explicit OwnPages(Method method = Method::kBest);

  // Visits runs of them, in order.
  void for_each(Range range, const Visit& visit);

 private:
  // PAGEMAP_SCAN skips empty page tables, but needs Linux 6.7. Returns false if the host lacks it.
  bool scan(Range range, const Visit& visit);
  void read_entries(Range range, const Visit& visit);

  FileDescriptor pagemap_;
  bool can_scan_;
};

}  // namespace simclock::machine
