#include "guest/kernel/uring/resources.h"

#include <array>
#include <bit>
#include <cstddef>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/uring/ring.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kMostFiles = 1 << 20;
constexpr uint32_t kMostRegisteredBuffers = 1 << 14;
constexpr uint64_t kLargestRegisteredBuffer = 1 << 30;
constexpr uint32_t kBufferIds = 1 << 16;

// Linux does not pin such pages for long, since it could not see stores to them.
bool writes_to_disk(const machine::Region& region) {
  return region.shared && region.file && !region.file->is_in_memory();
}

Result<std::shared_ptr<File>> file_to_register(Thread& thread, int descriptor) {
  std::shared_ptr<File> file = TRY(thread.descriptors().share_current(descriptor));
  // A ring that held a ring might never be closed.
  if (dynamic_cast<Ring*>(file.get()) != nullptr) {
    return Errno{EBADF};
  }
  return file;
}

}  // namespace

Status RegisteredFiles::set_up(Thread& thread, UserPtr<int> descriptors, uint32_t count) {
  if (!empty() || count == 0) {
    return Errno{empty() ? EINVAL : EBUSY};
  }
  if (count > std::min<uint64_t>(kMostFiles, thread.process().limits[RLIMIT_NOFILE].rlim_cur)) {
    return Errno{EMFILE};
  }
  slots_.resize(count);
  for (uint32_t slot = 0; descriptors && slot < count; ++slot) {
    const Result<int> number = (descriptors + slot).read();
    if (const Status done =
            number && *number == IORING_REGISTER_FILES_SKIP ? Errno{EBADF} : put(thread, slot, descriptors + slot);
        !done) {
      clear();
      return done;
    }
  }
  return {};
}

Status RegisteredFiles::put(Thread& thread, uint32_t slot, UserPtr<int> descriptor) {
  const int number = TRY(descriptor.read());
  if (number == IORING_REGISTER_FILES_SKIP) {
    return {};
  }
  slots_[slot] = number == -1 ? nullptr : TRY(file_to_register(thread, number));
  return {};
}

Result<uint32_t> RegisteredFiles::update(Thread& thread, uint32_t first, UserPtr<int> descriptors, uint32_t count) {
  if (empty() || count == 0 || uint64_t{first} + count > slots_.size()) {
    return Errno{empty() ? ENXIO : EINVAL};
  }
  for (uint32_t done = 0; done < count; ++done) {
    if (const Status changed = put(thread, first + done, descriptors + done); !changed) {
      return done > 0 ? Result<uint32_t>(done) : changed.error();
    }
  }
  return count;
}

Result<uint32_t> RegisteredFiles::add(Thread& thread, UserPtr<int> descriptors, uint32_t count) {
  if (empty() || count == 0) {
    return Errno{count == 0 ? EINVAL : ENXIO};
  }
  const auto add_one = [&](UserPtr<int> descriptor) -> Status {
    const int number = TRY(descriptor.read());
    TRY(descriptor.write(number));  // No place is taken that the program cannot be told of.
    return descriptor.write(TRY(install(IORING_FILE_INDEX_ALLOC, TRY(file_to_register(thread, number)))));
  };
  for (uint32_t done = 0; done < count; ++done) {
    if (const Status added = add_one(descriptors + done); !added) {
      return done > 0 ? Result<uint32_t>(done) : added.error();
    }
  }
  return count;
}

Result<std::shared_ptr<File>> RegisteredFiles::share(uint32_t slot) const {
  return slot < slots_.size() && slots_[slot] ? Result<std::shared_ptr<File>>(slots_[slot]) : Errno{EBADF};
}

Result<int> RegisteredFiles::install(uint32_t file_index, std::shared_ptr<File> file) {
  const bool chooses = file_index == IORING_FILE_INDEX_ALLOC;
  const size_t slot = chooses ? std::ranges::find(slots_, nullptr) - slots_.begin() : file_index - 1;
  if (slot >= slots_.size()) {
    return Errno{chooses ? ENFILE : empty() ? ENXIO : EINVAL};
  }
  slots_[slot] = std::move(file);
  return chooses ? static_cast<int>(slot) : 0;
}

Status RegisteredFiles::close(uint32_t file_index) {
  if (file_index > slots_.size()) {
    return Errno{empty() ? ENXIO : EINVAL};
  }
  return std::exchange(slots_[file_index - 1], nullptr) ? Status{} : Errno{EBADF};
}

Status RegisteredBuffers::set_up(Thread& thread, UserPtr<iovec> buffers, uint32_t count) {
  if (!empty() || count == 0 || count > kMostRegisteredBuffers) {
    return Errno{empty() ? EINVAL : EBUSY};
  }
  std::vector<std::shared_ptr<const Pin>> pins(count);
  for (uint32_t index = 0; index < count; ++index) {
    const iovec buffer = TRY((buffers + index).read());
    if (buffer.iov_len > kLargestRegisteredBuffer) {
      return Errno{EFAULT};
    }
    if (const auto start = reinterpret_cast<uint64_t>(buffer.iov_base); start != 0 || buffer.iov_len != 0) {
      pins[index] = TRY(pin_pages(thread.process(), {start, start + buffer.iov_len}));
      if (std::ranges::any_of(thread.process().memory->regions().overlapping(pins[index]->range()), writes_to_disk)) {
        return Errno{EFAULT};
      }
    }
  }
  buffers_ = std::move(pins);
  return {};
}

Result<std::shared_ptr<const Pin>> RegisteredBuffers::find(uint16_t index, uint64_t address, uint64_t length) const {
  if (index >= buffers_.size() || !buffers_[index] || !buffers_[index]->range().contains(address, length)) {
    return Errno{EFAULT};
  }
  return buffers_[index];
}

Status ProvidedBuffers::provide(uint16_t group, io_uring_buf first, uint32_t count) {
  if (count == 0 || count > kBufferIds) {
    return Errno{E2BIG};
  }
  Group& buffers = groups_[group];
  if (buffers.ring || first.bid + count > kBufferIds) {
    return Errno{EINVAL};
  }
  for (; count > 0; --count, first.addr += first.len, ++first.bid) {
    buffers.listed.push_back(first);
  }
  return {};
}

Result<uint32_t> ProvidedBuffers::remove(uint16_t group, uint32_t most) {
  const auto found = groups_.find(group);
  if (most == 0 || found == groups_.end() || found->second.ring) {
    return Errno{most > 0 && found == groups_.end() ? ENOENT : EINVAL};
  }
  std::deque<io_uring_buf>& listed = found->second.listed;
  const uint32_t count = std::min<size_t>(most, listed.size());
  listed.erase(listed.begin(), listed.begin() + count);
  return count;
}

Status ProvidedBuffers::add_ring(Thread& thread, const io_uring_buf_reg& ring) {
  // Later kernels have flags in the padding after the group, and their headers give it another name.
  const uint16_t padding =
      std::bit_cast<std::array<uint16_t, sizeof ring / 2>>(ring)[offsetof(io_uring_buf_reg, bgid) / 2 + 1];
  if (padding != 0 || ring.ring_addr % machine::kPageSize != 0 || !std::has_single_bit(ring.ring_entries) ||
      ring.ring_entries >= kBufferIds) {
    return Errno{EINVAL};
  }
  auto pin =
      TRY(pin_pages(thread.process(), {ring.ring_addr, ring.ring_addr + ring.ring_entries * sizeof(io_uring_buf)}));
  Group& group = groups_[ring.bgid];
  if (group.ring || !group.listed.empty()) {
    return Errno{EEXIST};
  }
  group = {.ring = std::move(pin), .ring_entries = ring.ring_entries};
  return {};
}

Status ProvidedBuffers::remove_ring(uint16_t group) {
  const auto found = groups_.find(group);
  if (found == groups_.end() || !found->second.ring) {
    return Errno{found == groups_.end() ? ENOENT : EINVAL};
  }
  groups_.erase(found);
  return {};
}

Result<io_uring_buf> ProvidedBuffers::next(const Thread& thread, uint16_t group) const {
  const auto found = groups_.find(group);
  if (found == groups_.end()) {
    return Errno{ENOBUFS};
  }
  const Group& buffers = found->second;
  if (!buffers.ring) {
    return buffers.listed.empty() ? Errno{ENOBUFS} : Result<io_uring_buf>(buffers.listed.front());
  }
  const auto entry = [&, &ring = *buffers.ring](size_t index) -> Result<io_uring_buf> {
    const uint64_t address = ring.range().start + index * sizeof(io_uring_buf);
    if (!ring.is_in_reach_of(*thread.process().memory)) {
      return load<io_uring_buf>(TRY(ring.read({address, address + sizeof(io_uring_buf)})).data());
    }
    return UserPtr<io_uring_buf>{ring.places_of({address, address + 1}).front().start}.read();
  };
  // A ring's tail lies in the spare field of its first entry.
  if (TRY(entry(0)).resv == buffers.ring_head) {
    return Errno{ENOBUFS};
  }
  return entry(buffers.ring_head % buffers.ring_entries);
}

void ProvidedBuffers::take_next(uint16_t group) {
  if (Group& buffers = groups_.at(group); buffers.ring) {
    ++buffers.ring_head;
  } else {
    buffers.listed.pop_front();
  }
}

}  // namespace simclock::kernel
