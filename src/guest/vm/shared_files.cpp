#include "guest/vm/shared_files.h"

#include "base/hash.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/machine/machine.h"
#include "guest/vm/shared_memory.h"

namespace simclock::vm {

SharedFiles::SharedFiles()
    : file_(memfd_create("vm-programs", MFD_CLOEXEC)),
      memory_(vm::share<simclock_shared_files>(file_, "make room for VMs' programs")) {}

SharedFiles& SharedFiles::of_worker() {
  static SharedFiles files;
  return files;
}

uint32_t SharedFiles::share(const Place& place, uint64_t offset) {
  ensure(offset < place.facts.size && place.facts.size <= SIMCLOCK_LARGEST_SHARED_FILE,
         "a VM has asked to share what it may not");
  const uint32_t first =
      first_chunk_of(place.source ? place.source->checksum() : hash64(as_view(place.text)), place.facts.size);
  const uint64_t chunk = first + offset / SIMCLOCK_CHUNK_BYTES;
  if (memory_.is_filled[chunk] == 0) {
    offset -= offset % SIMCLOCK_CHUNK_BYTES;
    place.read(offset, MutableByteView(memory_.chunks[chunk])
                           .first(std::min<uint64_t>(place.facts.size - offset, SIMCLOCK_CHUNK_BYTES)));
    memory_.is_filled[chunk] = 1;
  }
  return first;
}

uint32_t SharedFiles::first_chunk_of(uint64_t checksum, uint64_t size) {
  const machine::Machine::WorkerScope scope;
  const auto [known, is_new] = first_chunks_.try_emplace({checksum, size}, next_chunk_);
  if (is_new) {
    next_chunk_ += (size + SIMCLOCK_CHUNK_BYTES - 1) / SIMCLOCK_CHUNK_BYTES;
  }
  if (next_chunk_ > SIMCLOCK_MAX_CHUNKS) {
    kernel::end_worker("this worker's VMs have run more than 256 GiB of different programs");
  }
  return known->second;
}

}  // namespace simclock::vm
