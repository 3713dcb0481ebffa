#pragma once

// What a program hands to an io_uring ahead of its requests.

#include <linux/io_uring.h>
#include <sys/uio.h>

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "guest/kernel/files/file.h"
#include "guest/kernel/memory/pinned_pages.h"

namespace simclock::kernel {

// Open files that requests name by their place here, and not by a descriptor.
class RegisteredFiles {
 public:
  [[nodiscard]] bool empty() const { return slots_.empty(); }
  // With no list of descriptors, all the places are free.
  Status set_up(Thread& thread, UserPtr<int> descriptors, uint32_t count);
  void clear() { slots_.clear(); }
  // Gives how many places it has changed.
  Result<uint32_t> update(Thread& thread, uint32_t first, UserPtr<int> descriptors, uint32_t count);
  // Takes free places, and writes each over its descriptor. Gives how many.
  Result<uint32_t> add(Thread& thread, UserPtr<int> descriptors, uint32_t count);

  [[nodiscard]] Result<std::shared_ptr<File>> share(uint32_t slot) const;
  // `file_index` is a place plus one, or IORING_FILE_INDEX_ALLOC. Gives the place if it chose it, and otherwise 0.
  Result<int> install(uint32_t file_index, std::shared_ptr<File> file);
  Status close(uint32_t file_index);

 private:
  Status put(Thread& thread, uint32_t slot, UserPtr<int> descriptor);

  std::vector<std::shared_ptr<File>> slots_;
};

// Stretches of memory for IORING_OP_READ_FIXED and WRITE_FIXED.
class RegisteredBuffers {
 public:
  [[nodiscard]] bool empty() const { return buffers_.empty(); }
  Status set_up(Thread& thread, UserPtr<iovec> buffers, uint32_t count);
  void clear() { buffers_.clear(); }
  [[nodiscard]] Result<std::shared_ptr<const Pin>> find(uint16_t index, uint64_t address, uint64_t length) const;

 private:
  std::vector<std::shared_ptr<const Pin>> buffers_;
};

// Groups of buffers, from which a read takes one only once it has something to put there.
class ProvidedBuffers {
 public:
  Status provide(uint16_t group, io_uring_buf first, uint32_t count);
  // Gives how many there were to remove.
  Result<uint32_t> remove(uint16_t group, uint32_t most);
  // A group that the program fills through its own memory.
  Status add_ring(Thread& thread, const io_uring_buf_reg& ring);
  Status remove_ring(uint16_t group);

  [[nodiscard]] Result<io_uring_buf> next(const Thread& thread, uint16_t group) const;
  void take_next(uint16_t group);

 private:
  struct Group {
    std::deque<io_uring_buf> listed;
    std::shared_ptr<const Pin> ring;
    uint32_t ring_entries = 0;
    uint16_t ring_head = 0;
  };

  std::map<uint16_t, Group> groups_;
};

}  // namespace simclock::kernel
