#include "guest/vm/memory_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/content_id.h"
#include "base/error.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/machine/layout.h"
#include "guest/vm/vm_failure.h"

namespace simclock::vm {
namespace {

using machine::kPageSize;

// In an image, its bytes follow. One without any is the last.
struct SavedPages {
  uint64_t address = 0;
  uint64_t bytes = 0;
};

uint64_t size_in(ByteSource& image) {
  uint64_t bytes = 0;
  image.read(mutable_bytes_of(bytes));
  return bytes;
}

// Of the pages at the start that all are zeros, or that all are not.
size_t bytes_of_pages(ByteView pages, bool are_zeros) {
  size_t bytes = 0;
  while (bytes < pages.size() && is_all_zeros(pages.subspan(bytes, kPageSize)) == are_zeros) {
    bytes += kPageSize;
  }
  return bytes;
}

}  // namespace

MemoryFile::MemoryFile(uint64_t bytes) : file_(memfd_create("vm-memory", MFD_CLOEXEC)) {
  bytes = machine::page_ceil(bytes);
  void* memory = file_ && ftruncate(file_.get(), static_cast<off_t>(bytes)) == 0
                     ? mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0)
                     : MAP_FAILED;
  if (memory == MAP_FAILED || madvise(memory, bytes, MADV_DONTFORK) != 0) {
    throw_errno("make room for a VM's memory");
  }
  bytes_ = {static_cast<uint8_t*>(memory), bytes};
}

// A write needs neither a fault nor a cleared page, as a store would.
MemoryFile::MemoryFile(ByteSource& image) : MemoryFile(size_in(image)) {
  Bytes buffer(machine::kMiB / 4);
  for (SavedPages pages; image.read(mutable_bytes_of(pages)), pages.bytes > 0;) {
    ensure(machine::Range{0, bytes_.size()}.contains(pages.address, pages.bytes), "a VM's image is out of order");
    for (uint64_t done = 0; done < pages.bytes; done += buffer.size()) {
      const MutableByteView part = MutableByteView(buffer).first(std::min(buffer.size(), pages.bytes - done));
      image.read(part);
      if (!kernel::write_exactly(file_.get(), pages.address + done, part)) {
        throw_errno("restore a VM's memory");
      }
    }
  }
}

MemoryFile::~MemoryFile() { munmap(bytes_.data(), bytes_.size()); }

MutableByteView MemoryFile::at(uint64_t address, uint64_t bytes) const {
  if (!machine::Range{0, bytes_.size()}.contains(address, bytes)) {
    throw VmFailure("its kernel named memory that it does not have");
  }
  return bytes_.subspan(address, bytes);
}

ByteView MemoryFile::first_used(uint64_t address) const {
  const off_t start = lseek(file_.get(), static_cast<off_t>(address), SEEK_DATA);
  if (start < 0 && errno == ENXIO) {
    return {};
  }
  const off_t end = start < 0 ? start : lseek(file_.get(), start, SEEK_HOLE);
  if (end < 0) {
    throw_errno("look through a VM's memory");
  }
  return bytes_.subspan(start, end - start);
}

void MemoryFile::save(ByteSink& image, std::span<const simclock_buffer> unchanged) const {
  // Each run is looked through for zeros, and then hashed while it is still in the cache.
  constexpr size_t kLongestRun = machine::kMiB / 4;
  image.write(bytes_of(uint64_t{bytes_.size()}));
  for (ByteView rest = first_used(0); !rest.empty();) {
    const uint64_t address = rest.data() - bytes_.data();
    while (!unchanged.empty() && unchanged.front().address + unchanged.front().bytes <= address) {
      unchanged = unchanged.subspan(1);
    }
    const simclock_buffer next = unchanged.empty() ? simclock_buffer{bytes_.size(), 0} : unchanged.front();
    const bool is_unchanged = next.address <= address;
    const uint64_t alike = next.address + (is_unchanged ? next.bytes : 0) - address;
    const ByteView part = rest.first(std::min({rest.size(), alike, kLongestRun - address % kLongestRun}));
    const size_t zeros = is_unchanged ? 0 : bytes_of_pages(part, true);
    const size_t done = is_unchanged ? part.size() : zeros > 0 ? zeros : bytes_of_pages(part, false);
    if (zeros == 0) {
      image.write(bytes_of(SavedPages{address, done}));
      if (!is_unchanged || !image.repeat_pages({.address = address}, done)) {
        image.write_pages({.address = address}, part.first(done));
      }
    }
    rest = done < rest.size() ? rest.subspan(done) : first_used(address + done);
  }
  image.write(bytes_of(SavedPages{}));
}

}  // namespace simclock::vm
