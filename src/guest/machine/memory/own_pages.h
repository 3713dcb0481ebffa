#pragma once

#include <functional>

#include "guest/machine/layout.h"
#include "guest/machine/memory/region_table.h"

namespace simclock::machine {

// Asks the host which of a process's pages have been written to: those that exist and are not a file's.
class OwnPages {
 public:
  using Visit = std::function<void(Range)>;
  enum class Method : uint8_t { kBest, kReadEntries };
  // To tell a file's page from the process's own, the host must fetch its record of each page, which is slow.
  enum class Backing : uint8_t { kAny, kAnonymous };
  static Backing backing_of(const Region& region) {
    return region.is_anonymous() ? Backing::kAnonymous : Backing::kAny;
  }

  // Once for each worker, and for each of its processes that ends.
  static void prepare();
  static void forget(int pid);

  // 0 is the calling process. It is good until one is made for another process.
  explicit OwnPages(int pid = 0, Method method = Method::kBest);

  [[nodiscard]] int pagemap() const { return pagemap_; }
  // Visits runs of them, in order. Before Linux 6.7, pages that have only been read come too.
  void for_each(Range range, const Visit& visit, Backing backing = Backing::kAny);
  // The same, with no page that has only been read. It may leave out those that are shared with another process.
  void for_each_unshared(Range range, const Visit& visit, Backing backing = Backing::kAny);

 private:
  // PAGEMAP_SCAN skips empty page tables, but needs Linux 6.7. Returns false if the host lacks it.
  bool scan(Range range, const Visit& visit, Backing backing);
  void list(Range range, bool (*wanted)(uint64_t), const Visit& visit, Backing backing);
  void read_entries(Range range, bool (*wanted)(uint64_t entry), const Visit& visit);

  int pagemap_;
  bool can_scan_;
  int pid_;
};

}  // namespace simclock::machine
