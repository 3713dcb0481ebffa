#include "cluster/coordinator/hosts/risky_reading.h"

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <stdexcept>
#include <thread>

#include "base/on_exit.h"

namespace simclock::cluster {
namespace {

struct Hatch {
  std::mutex mutex;
  std::condition_variable_any changed;
  std::optional<std::pair<uint64_t, ByteView>> offered;  // The reader waits until it is taken.
  bool is_done = false;
  bool is_abandoned = false;

  void offer(uint64_t offset, ByteView bytes) {
    std::unique_lock lock(mutex);
    offered.emplace(offset, bytes);
    changed.notify_all();
    changed.wait(lock, [this] { return !offered || is_abandoned; });
    if (is_abandoned) {
      throw std::runtime_error("nobody waits for the file");
    }
  }

  void set(bool Hatch::*flag) {
    const std::scoped_lock lock(mutex);
    this->*flag = true;
    changed.notify_all();
  }
};

}  // namespace

bool read_at_risk(std::function<void(const OnData&)> read, const OnData& on_data, Duration patience,
                  const std::stop_token& stop) {
  const auto hatch = std::make_shared<Hatch>();
  std::thread([hatch, read = std::move(read)] {
    try {
      read(std::bind_front(&Hatch::offer, hatch));
    } catch (const std::runtime_error&) {
      // The taker checks what it got.
    }
    hatch->set(&Hatch::is_done);
  }).detach();
  const OnExit abandon([&] { hatch->set(&Hatch::is_abandoned); });
  std::unique_lock lock(hatch->mutex);
  while (hatch->changed.wait_for(lock, stop, patience, [&] { return hatch->offered || hatch->is_done; })) {
    const auto part = hatch->offered;
    if (!part) {
      return true;
    }
    on_data(part->first, part->second);
    hatch->offered.reset();
    hatch->changed.notify_all();
  }
  return false;
}

}  // namespace simclock::cluster
