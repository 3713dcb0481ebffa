// HostProcesses' part that carries a space's memory between the worker and another host process.

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <optional>
#include <utility>

#include "guest/machine/address_space.h"
#include "guest/machine/memory/family.h"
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
  // Each is passed on by itself. A checkpoint finds unchanged pages only if they begin where they did.
  struct Write {
    size_t end;
    std::optional<ByteSink::Origin> origin;
  };
  size_t writes;
  std::array<Write, 256> write_list;
  // A call of repeat_pages, which follows them. The worker's answer is how many of its bytes it still needs.
  ByteSink::Origin repeated;
  size_t repeated_bytes;
  std::array<uint8_t, 256 * kKiB> bytes;

  void pass_on(ByteSink& image) {
    size_t start = 0;
    for (const auto& [end, origin] : std::span(write_list).first(writes)) {
      const ByteView written(&bytes[start], end - start);
      origin ? image.write_pages(*origin, written) : image.write(written);
      start = end;
    }
    if (repeated_bytes > 0 && image.repeat_pages(repeated, repeated_bytes)) {
      repeated_bytes = 0;
    }
  }
};
Parcel* parcel = nullptr;

// One parcel's worth of a fork's pages, on their way into a remnant.
struct Delivery {
  const AddressSpace& space;
  std::unique_ptr<Remnant> remnant;  // In the first one only.
  std::vector<std::pair<const Region*, Range>> runs;
  size_t size = 0;
  bool last = false;

  void take() {
    if (remnant) {
      std::exchange(remnant, nullptr)->reshape(space);
    }
    const uint8_t* contents = parcel->bytes.data();
    for (const auto& [region, pages] : runs) {
      Remnant::fill(*region, pages, std::exchange(contents, contents + pages.size()));
    }
    runs.clear();
    size = 0;
    if (last) {
      std::ranges::for_each(space.regions().all(), [this](const Region& region) { space.guard(region); });
    }
  }
};

}  // namespace

// Either end of the parcel's way. When it is full, or used up, the other end gets the turn.
class HostProcesses::Courier : public ByteSink, public ByteSource {
 public:
  Courier(HostProcesses& hosts, HostProcess& other_end) : hosts_(hosts), other_end_(other_end) {}

  void write(ByteView bytes) override { pack(std::nullopt, bytes); }
  void write_pages(Origin origin, ByteView pages) override { pack(origin, pages); }

  bool repeat_pages(Origin origin, size_t bytes) override {
    // Fewer are sent sooner than the turn goes there and back.
    constexpr size_t kLeastBytes = 16 * kPageSize;
    if (bytes < kLeastBytes) {
      return false;
    }
    parcel->repeated = origin;
    parcel->repeated_bytes = bytes;
    send();
    return std::exchange(parcel->repeated_bytes, 0) == 0;
  }

  void send() {
    hosts_.pass_turn(other_end_);
    parcel->size = parcel->writes = 0;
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
  void pack(std::optional<Origin> origin, ByteView bytes) {
    while (!bytes.empty()) {
      if (parcel->bytes.size() - parcel->size < kPageSize || parcel->writes == parcel->write_list.size()) {
        send();
      }
      const size_t size = std::min(bytes.size(), (parcel->bytes.size() - parcel->size) / kPageSize * kPageSize);
      std::memcpy(&parcel->bytes[parcel->size], bytes.data(), size);
      parcel->size += size;
      parcel->write_list[parcel->writes++] = {parcel->size, origin};
      bytes = bytes.subspan(size);
      if (origin) {
        origin->address += size;
      }
    }
  }

  HostProcesses& hosts_;
  HostProcess& other_end_;
  size_t position_ = 0;
};

void HostProcesses::prepare_courier() {
  parcel = static_cast<Parcel*>(host_memory::allocate(sizeof(Parcel), MAP_SHARED));
}

void HostProcesses::settle() {
  for (const AddressSpace* space : spaces()) {
    if (space->host_->newly_forked) {
      begin_errand({[](HostProcesses&) {}});
      pass_turn(*space->host_);
    }
  }
}

void HostProcesses::save_spaces(ByteSink& image) {
  for (Family& family : Family::sort(spaces())) {
    for (const AddressSpace* space : family.members()) {
      save_space(*space, family, image);
    }
  }
}

void HostProcesses::restore_spaces(ByteSource& image) {
  const std::vector<Family> families = Family::sort(spaces());
  children_ = {};
  join_worker();
  worker_.space = nullptr;
  holder_ = &worker_;
  const uint32_t starts = starts_;
  for (const Family& family : families) {
    house(family.head());
    restore_space(family.head(), nullptr, image);
    for (AddressSpace* member : std::span(family.members()).subspan(1)) {
      fork_from(family.head(), *member);
      restore_space(*member, &family.head(), image);
    }
  }
  starts_ = starts;
  count_mappings();
}

void HostProcesses::fork_from(const AddressSpace& head, AddressSpace& member) {
  if (head.has_turn()) {
    house_copy(member, most_bytes_copied_for_a_fork());
    return;
  }
  begin_errand({.run = [](HostProcesses& hosts) { hosts.house_copy(*hosts.errand_.member, 0); }, .member = &member});
  pass_turn(*head.host_);
}

void HostProcesses::save_space(const AddressSpace& space, Family& family, ByteSink& image) {
  if (space.has_turn()) {
    save_private_pages(space, &family, image);
    return;
  }
  const auto send_space = [](HostProcesses& hosts) {
    Courier courier(hosts, hosts.worker_);
    save_private_pages(*hosts.holder_->space, hosts.errand_.family, courier);
  };
  begin_errand({.run = send_space, .family = &family});
  while (!parcel->last) {
    pass_turn(*space.host_);
    parcel->pass_on(image);
  }
}

void HostProcesses::restore_space(const AddressSpace& space, const AddressSpace* head, ByteSource& image) {
  if (space.has_turn()) {
    restore_mappings(space, head, image);
    return;
  }
  const auto receive_space = [](HostProcesses& hosts) {
    Courier courier(hosts, hosts.worker_);
    restore_mappings(*hosts.holder_->space, hosts.errand_.head, courier);
  };
  begin_errand({.run = receive_space, .head = head});
  for (pass_turn(*space.host_); !parcel->last; pass_turn(*space.host_)) {
    parcel->size = parcel->wanted;
    image.read({parcel->bytes.data(), parcel->size});
  }
}

void HostProcesses::copy_workers_space(HostProcess& to) {
  const auto receive_copy = [](HostProcesses& hosts) {
    Courier courier(hosts, hosts.worker_);
    restore_mappings(*hosts.worker_.space, nullptr, courier);
  };
  // Otherwise the first parcel's pass of the turn would move the pages that are being read.
  clear_low_addresses();
  begin_errand({receive_copy});
  Courier courier(*this, to);
  save_private_pages(*worker_.space, nullptr, courier);
  courier.send();
  // The copy was guarded in the original's name, so that one's record says that nothing is open.
  for (const Region& region : worker_.space->regions().all()) {
    worker_.space->store_watch_.on_mapped(region);
  }
}

void HostProcesses::copy_childs_space(HostProcess& from) {
  const auto send_copy = [](HostProcesses& hosts) {
    Courier courier(hosts, hosts.worker_);
    save_private_pages(*hosts.holder_->space, nullptr, courier);
  };
  begin_errand({send_copy});
  pass_turn(from);
  Courier courier(*this, from);
  restore_mappings(*from.space, nullptr, courier);
}

// The fork has just counted its pages, so all its own are among the touched ones.
void HostProcesses::copy_over_remnant(const AddressSpace& child, HostProcess& idle) {
  const auto delivery = std::make_unique<Delivery>(Delivery{child, std::move(idle.remnant)});
  const auto take = [](void* context) { static_cast<Delivery*>(context)->take(); };
  std::vector<Range> runs;
  for (const Region& region : child.regions().all()) {
    runs.clear();
    if (region.may_have_own_pages()) {
      child.touched.append_runs_in(region.range, runs);
    }
    for (Range rest : runs) {
      while (!rest.empty()) {
        if (delivery->size == parcel->bytes.size()) {
          visit(idle, take, delivery.get());
        }
        const Range part = rest.within({0, rest.start + parcel->bytes.size() - delivery->size});
        std::memcpy(&parcel->bytes[delivery->size], part.data(), part.size());
        delivery->runs.emplace_back(&region, part);
        delivery->size += part.size();
        rest.start = part.end;
      }
    }
  }
  delivery->last = true;
  visit(idle, take, delivery.get());
}

void HostProcesses::begin_errand(Errand errand) {
  errand_ = errand;
  parcel->size = parcel->writes = 0;
  parcel->last = false;
}

void HostProcesses::run_errand() {
  errand_.run(*this);
  errand_ = {};
  parcel->last = true;
}

}  // namespace simclock::machine
