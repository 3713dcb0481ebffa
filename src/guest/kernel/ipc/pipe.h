#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "guest/kernel/files/file.h"
#include "guest/kernel/files/tree/lent_bytes.h"
#include "guest/kernel/memory/held_bytes.h"

namespace simclock::kernel {

class Fifo;
class PipeEnd;
class Process;

// What the ends of a pipe or FIFO share. Like Linux's it holds a number of pages, so it fills up at the same points.
class Pipe {
 public:
  static constexpr size_t kPageBytes = 4096;

  enum class PageKind : uint8_t {
    kWritten,  // A later write may fill it up.
    kPacket,   // Written under O_DIRECT: one read takes it, and no more.
    kSpliced,
  };
  enum class Packets : uint8_t { kHeeded, kIgnored };

  Result<size_t> read(UserBuffer& to, Packets packets);
  Result<size_t> write(UserBuffer& from, PageKind kind);
  // Page for page, so that packets stay packets.
  Result<size_t> copy_from(const Pipe& source, size_t limit);
  [[nodiscard]] Bytes peek(size_t limit, LentBytes& lent) const;
  void discard(size_t count);
  // Undoes that, even if the pipe has filled up since.
  void put_back(ByteView bytes);

  [[nodiscard]] bool empty() const { return pages_.empty(); }
  [[nodiscard]] bool full() const { return pages_.size() >= page_limit_; }
  [[nodiscard]] size_t unread_bytes() const;
  // What one write is sure to be able to add.
  [[nodiscard]] size_t room() const { return full() ? 0 : (page_limit_ - pages_.size()) * kPageBytes; }
  [[nodiscard]] bool has_readers() const { return readers_ > 0; }
  [[nodiscard]] bool has_writers() const { return writers_ > 0; }

  // F_GETPIPE_SZ and F_SETPIPE_SZ.
  [[nodiscard]] size_t capacity() const { return page_limit_ * kPageBytes; }
  Result<size_t> set_capacity(size_t bytes, bool is_privileged);

 private:
  friend class PipeEnd;

  struct Page {
    HeldBytes bytes;
    size_t consumed = 0;
    PageKind kind = PageKind::kWritten;
    LentBytes lent;

    [[nodiscard]] ByteView unread(Bytes& room) const {
      return lent.current(consumed, bytes.view().subspan(consumed), room);
    }
    [[nodiscard]] size_t unread_size() const { return bytes.size() - consumed; }
  };

  // When the first end opens, and when the last one closes.
  void open(Process& creator);
  void close();
  void set_page_limit(size_t pages);
  Result<size_t> top_up_last_page(UserBuffer& from);
  void notify(Events events);
  // For O_ASYNC: POLL_IN goes to the ends that read, and POLL_OUT to those that write.
  void signal(int reason);

  std::list<Page> pages_;
  size_t page_limit_ = 0;
  BufferMemory* memory_ = nullptr;
  BufferMemory::Charge own_charge_;
  uint32_t user_ = 0;
  std::vector<PipeEnd*> ends_;
  uint32_t readers_ = 0;
  uint32_t writers_ = 0;
  // Counting opens lets a waiting end notice a partner that came and went.
  uint32_t reader_opens_ = 0;
  uint32_t writer_opens_ = 0;
};

class PipeEnd final : public File {
 public:
  // A pipe that has no name has a node too, outside the tree.
  PipeEnd(Process& opener, const std::shared_ptr<Fifo>& node, int flags);
  ~PipeEnd() override;

  Result<size_t> read(Thread& thread, UserBuffer& buffer) override;
  Result<size_t> write(Thread& thread, UserBuffer& buffer) override;
  Result<size_t> take_spliced(Thread& thread, UserBuffer& buffer, bool more) override;
  // As the pipe's own, but they tell those who watch its node.
  Result<size_t> read(UserBuffer& buffer, Pipe::Packets packets);
  Result<size_t> copy_from(const Pipe& source, size_t limit);
  Events poll() override;
  SyscallResult ioctl(Thread& thread, uint32_t request, uint64_t argument) override;
  SyscallResult fcntl(Thread& thread, int command, uint64_t argument) override;
  [[nodiscard]] std::string link_text() const override;
  [[nodiscard]] bool can_signal() const override { return true; }
  int signal_reason(Events) override { return 0; }  // The pipe signals more often than it wakes.

  [[nodiscard]] const std::shared_ptr<Pipe>& pipe() const { return pipe_; }
  // Whether the other side has been open at any time since this end was.
  [[nodiscard]] bool has_met_partner() const;

 private:
  size_t note_added(size_t count);

  std::shared_ptr<Pipe> pipe_;
  uint32_t partner_opens_before_ = 0;  // Zero if a partner was there at the start.
};

// All of open(2) for a FIFO. Yields the new descriptor, or blocks until the other side opens; call it again when the
// call is retried. `flags` are open's own.
SyscallResult open_fifo(Thread& thread, const std::shared_ptr<Fifo>& node, int flags);

}  // namespace simclock::kernel
