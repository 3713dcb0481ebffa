#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>

#include "guest/kernel/files/disk/pages.h"
#include "guest/kernel/files/storage/contents.h"

namespace simclock::kernel {

// Part of a file that sendfile or splice has queued. Linux lends its cached page, so later writes show in it until
// that page leaves the file.
class LentBytes : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  LentBytes(const Contents& file, uint64_t offset, size_t size) : file_(file), offset_(offset), bytes_(size) {}

  ByteView view();
  [[nodiscard]] Pages pages() const { return Pages::touched_by(offset_, bytes_.size()); }

 private:
  const Contents& file_;  // Only while it is on that file's list.
  uint64_t offset_;
  Bytes bytes_;
};

// One file's.
class Loans {
 public:
  Loans() = default;
  Loans(const Loans&) = delete;
  ~Loans() { end({0, UINT64_MAX}); }

  std::shared_ptr<LentBytes> add(const Contents& file, uint64_t offset, size_t size);
  // Comes before those pages leave the file.
  void end(Pages pages);

 private:
  boost::intrusive::list<LentBytes, boost::intrusive::constant_time_size<false>> lent_;
};

}  // namespace simclock::kernel
