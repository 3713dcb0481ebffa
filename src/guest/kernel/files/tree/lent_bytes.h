#pragma once

// sendfile and splice hand a file's cached pages on by reference, so later writes show in them until they leave the
// file. Our queues hold copies, and beside those what they were copied from.

#include <boost/intrusive/list.hpp>
#include <map>
#include <memory>

#include "base/bytes.h"
#include "guest/kernel/files/disk/pages.h"

namespace simclock::kernel {

class Contents;
class File;

// Part of a file.
class Loan : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  Loan(const Contents& file, Pages pages) : file_(file), pages_(pages) {}

  // Whether copies of it may be out of date.
  [[nodiscard]] bool is_stale() const { return is_stale_; }
  void read(uint64_t offset, MutableByteView into) const;

 private:
  friend class Loans;
  void keep(Pages pages);

  const Contents& file_;  // Only for the pages that it has not kept.
  Pages pages_;
  std::map<uint64_t, Bytes> kept_;
  bool is_stale_ = false;
};

// One file's.
class Loans {
 public:
  Loans() = default;
  Loans(const Loans&) = delete;
  ~Loans() { end_all(); }

  std::shared_ptr<Loan> add(const Contents& file, Pages pages);
  // Also whenever a store to a mapping might change it unseen.
  void note_change();
  // Comes before those pages leave the file.
  void end(Pages pages);
  void end_all();

 private:
  boost::intrusive::list<Loan, boost::intrusive::constant_time_size<false>> fresh_, stale_;
};

// Which bytes of a stream or a buffer are lent, by their places in it.
class LentBytes {
 public:
  // For bytes that have just been read from that offset. Only a file's cache lends them.
  void borrow(uint64_t place, File& source, uint64_t offset, size_t size);
  // For bytes that have been copied from that place of the other's.
  void pass_on(uint64_t place, const LentBytes& other, uint64_t from, size_t size);
  void forget_before(uint64_t place);

  // Gives the copy of what is at that place, or else what it has become, in `room`.
  ByteView current(uint64_t place, ByteView copy, Bytes& room) const {
    return parts_.empty() ? copy : refresh(place, copy, room);
  }

 private:
  struct Part {
    std::shared_ptr<Loan> loan;
    uint64_t offset;
    size_t size;
  };

  template <class Visit>
  void for_each_in(uint64_t place, size_t size, Visit visit) const;
  ByteView refresh(uint64_t place, ByteView copy, Bytes& room) const;

  std::map<uint64_t, Part> parts_;  // By where each ends.
};

// In a buffer of our own, a byte's place is its address.
inline uint64_t place_of(ByteView bytes) { return reinterpret_cast<uint64_t>(bytes.data()); }

}  // namespace simclock::kernel
