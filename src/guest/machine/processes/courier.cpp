// HostProcesses' part that carries a space's memory between the worker and another host process.

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "guest/machine/address_space.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/memory/snapshot.h"
#include "guest/machine/processes/host_processes.h"

namespace simclock::machine {
namespace {

// Shared by the worker and all its children.
struct Parcel {
  size_t size;
  size_t wanted;  // By a child that reads. A checkpoint must not be read past its end.
  bool last;
  std::array<uint8_t, 256 * kKiB> bytes;
};
Parcel* parcel = nullptr;

}  // namespace

// Either end of the parcel's way. When it is full, or used up, the other end gets the turn.
class HostProcesses::Courier : public ByteSink, public ByteSource {
 public:
  Courier(HostProcesses& hosts, HostProcess& other_end) : hosts_(hosts), other_end_(other_end) {}

  void write(ByteView bytes) override {
    while (!bytes.empty()) {
      if (parcel->size == parcel->bytes.size()) {
        send();
      }
      const size_t size = std::min(bytes.size(), parcel->bytes.size() - parcel->size);
      std::memcpy(&parcel->bytes[parcel->size], bytes.data(), size);
      parcel->size += size;
      bytes = bytes.subspan(size);
    }
  }

  void send() {
    hosts_.pass_turn(other_end_);
    parcel->size = 0;
  }

  void read(MutableByteView bytes) override {
    while (!bytes.empty()) {
      if (position_ == parcel->size) {
        parcel->wanted = std::min(bytes.size(), parcel->bytes.size());
        hosts_.pass_turn(other_end_);
        position_ = 0;
      }
      const size_t size = std::min(bytes.size(), parcel->size - position_);
      std::memcpy(bytes.data(), &parcel->bytes[position_], size);
      position_ += size;
      bytes = bytes.subspan(size);
    }
  }

 private:
  HostProcesses& hosts_;
  HostProcess& other_end_;
  size_t position_ = 0;
};

void HostProcesses::prepare_courier() {
  parcel = static_cast<Parcel*>(host_memory::allocate(sizeof(Parcel), MAP_SHARED));
}

void HostProcesses::save_space(const AddressSpace& space, ByteSink& image) {
  if (space.has_turn()) {
    save_private_pages(space, image);
    return;
  }
  begin_errand([](HostProcesses& hosts) {
    Courier courier(hosts, hosts.worker_);
    save_private_pages(*hosts.holder_->space, courier);
  });
  while (!parcel->last) {
    pass_turn(*space.host_);
    image.write({parcel->bytes.data(), parcel->size});
  }
}

void HostProcesses::restore_space(const AddressSpace& space, ByteSource& image) {
  if (space.has_turn()) {
    restore_mappings(space, image);
    return;
  }
  begin_errand(receive_space);
  for (pass_turn(*space.host_); !parcel->last; pass_turn(*space.host_)) {
    parcel->size = parcel->wanted;
    image.read({parcel->bytes.data(), parcel->size});
  }
}

void HostProcesses::copy_space(const AddressSpace& from, HostProcess& to) {
  begin_errand(receive_space);
  Courier courier(*this, to);
  save_private_pages(from, courier);
  courier.send();
}

void HostProcesses::receive_space(HostProcesses& hosts) {
  Courier courier(hosts, hosts.worker_);
  restore_mappings(*hosts.holder_->space, courier);
}

void HostProcesses::begin_errand(void (*errand)(HostProcesses&)) {
  errand_ = errand;
  parcel->size = 0;
  parcel->last = false;
}

void HostProcesses::run_errand() {
  errand_(*this);
  errand_ = nullptr;
  parcel->last = true;
}

}  // namespace simclock::machine
