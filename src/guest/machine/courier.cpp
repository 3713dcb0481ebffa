// HostProcesses' part that carries a checkpoint between the worker and the process that holds a space.

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.h"
#include "guest/machine/address_space.h"
#include "guest/machine/host_processes.h"

namespace simclock::machine {
namespace {

// Shared by the worker and all its children.
struct Parcel {
  size_t size;
  bool last;
  std::array<uint8_t, 256 * kKiB> bytes;
};
Parcel* parcel = nullptr;

}  // namespace

// A child's end: each full parcel, or each need of one, is a turn for the worker.
class HostProcesses::Courier : public ByteSink, public ByteSource {
 public:
  explicit Courier(HostProcesses& hosts) : hosts_(hosts) {}

  void write(ByteView bytes) override {
    while (!bytes.empty()) {
      if (parcel->size == parcel->bytes.size()) {
        hosts_.pass_turn(hosts_.worker_);
      }
      const size_t size = std::min(bytes.size(), parcel->bytes.size() - parcel->size);
      std::memcpy(&parcel->bytes[parcel->size], bytes.data(), size);
      parcel->size += size;
      bytes = bytes.subspan(size);
    }
  }

  void read(MutableByteView bytes) override {
    while (!bytes.empty()) {
      parcel->size = std::min(bytes.size(), parcel->bytes.size());
      hosts_.pass_turn(hosts_.worker_);
      std::memcpy(bytes.data(), parcel->bytes.data(), parcel->size);
      bytes = bytes.subspan(parcel->size);
    }
  }

 private:
  HostProcesses& hosts_;
};

void HostProcesses::prepare_courier() {
  void* memory = mmap(nullptr, sizeof(Parcel), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    throw_errno("making shared memory for checkpoints");
  }
  parcel = static_cast<Parcel*>(memory);
}

void HostProcesses::save_space(const AddressSpace& space, ByteSink& image, SaveSpace save) {
  if (space.has_turn()) {
    save(space, image);
    return;
  }
  save_ = save;
  errand_ = [](HostProcesses& hosts) {
    Courier courier(hosts);
    hosts.save_(*hosts.holder_->space, courier);
    parcel->last = true;
  };
  for (parcel->last = false; !parcel->last;) {
    parcel->size = 0;
    pass_turn(*space.host_);
    image.write({parcel->bytes.data(), parcel->size});
  }
  errand_ = nullptr;
}

void HostProcesses::restore_space(const AddressSpace& space, ByteSource& image, RestoreSpace restore) {
  if (space.has_turn()) {
    restore(space, image);
    return;
  }
  restore_ = restore;
  errand_ = [](HostProcesses& hosts) {
    Courier courier(hosts);
    hosts.restore_(*hosts.holder_->space, courier);
    parcel->last = true;
  };
  parcel->last = false;
  for (pass_turn(*space.host_); !parcel->last; pass_turn(*space.host_)) {
    image.read({parcel->bytes.data(), parcel->size});
  }
  errand_ = nullptr;
}

}  // namespace simclock::machine
