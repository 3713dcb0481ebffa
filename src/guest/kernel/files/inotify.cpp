#include "guest/kernel/files/inotify.h"

#include <sys/inotify.h>
#include <sys/ioctl.h>

#include <tuple>

#include "guest/kernel/files/tree/node.h"
#include "guest/kernel/files/tree/node_extras.h"

namespace simclock::kernel {
namespace {

constexpr size_t kMostQueuedEvents = 16384;

// inotify_event without its name, which follows padded to a multiple of this one's size.
struct EventHeader {
  int32_t watch;
  uint32_t event, cookie, name_bytes;
};

Bytes encode(int watch, uint32_t event, std::string_view name, uint32_t cookie) {
  const uint32_t name_bytes = name.empty() ? 0 : (name.size() / sizeof(EventHeader) + 1) * sizeof(EventHeader);
  Bytes record;
  append(record, bytes_of(EventHeader{watch, event, cookie, name_bytes}));
  append(record, as_view(name));
  record.resize(sizeof(EventHeader) + name_bytes);
  return record;
}

}  // namespace

class Inotify::Watch final : public NodeWatcher {
 public:
  Watch(Inotify& watch_owner, std::shared_ptr<Node> node, int watch_number)
      : owner(watch_owner), number(watch_number), node_(std::move(node)) {
    node_->extras().watchers.push_back(*this);
  }

  void on_event(uint32_t event, std::string_view name, uint32_t cookie) override {
    const bool wanted = (event & mask & IN_ALL_EVENTS) != 0 && (event & mask & IN_EXCL_UNLINK) == 0;
    if (wanted) {
      owner.push(number, event & ~IN_EXCL_UNLINK, name, cookie);
    }
    if (event == IN_DELETE_SELF || (wanted && (mask & IN_ONESHOT) != 0)) {
      std::ignore = owner.unwatch(number);
    }
  }

  Inotify& owner;
  int number;
  uint32_t mask = 0;

 private:
  std::shared_ptr<Node> node_;
};

Inotify::Inotify(int flags) : File(O_RDONLY | flags) {}

Inotify::~Inotify() = default;

Result<int> Inotify::watch(const std::shared_ptr<Node>& node, uint32_t mask) {
  for (NodeWatcher& watcher : node->extras().watchers) {
    if (auto& old = static_cast<Watch&>(watcher); &old.owner == this) {
      if ((mask & IN_MASK_CREATE) != 0) {
        return Errno{EEXIST};
      }
      old.mask = mask | ((mask & IN_MASK_ADD) != 0 ? old.mask : 0);
      return old.number;
    }
  }
  const int number = next_number_++;
  watches_.emplace(number, std::make_unique<Watch>(*this, node, number)).first->second->mask = mask;
  return number;
}

Status Inotify::unwatch(int number) {
  if (watches_.erase(number) == 0) {
    return Errno{EINVAL};
  }
  push(number, IN_IGNORED);
  return {};
}

void Inotify::push(int number, uint32_t event, std::string_view name, uint32_t cookie) {
  Bytes record =
      queue_.size() < kMostQueuedEvents ? encode(number, event, name, cookie) : encode(-1, IN_Q_OVERFLOW, {}, 0);
  if (queue_.empty() || queue_.back() != record) {
    queue_.push_back(std::move(record));
    waiters.notify(EPOLLIN | EPOLLRDNORM);
  }
}

Result<size_t> Inotify::read(Thread& /*thread*/, UserBuffer& buffer) {
  if (queue_.empty()) {
    return Errno{EAGAIN};
  }
  size_t done = 0;
  for (; !queue_.empty() && queue_.front().size() <= buffer.remaining(); queue_.pop_front()) {
    TRY(buffer.copy_out(queue_.front()));
    done += queue_.front().size();
  }
  return done > 0 ? Result<size_t>(done) : Errno{EINVAL};
}

SyscallResult Inotify::ioctl(Thread& /*thread*/, uint32_t request, uint64_t argument) {
  if (request != FIONREAD) {
    return Errno{ENOTTY};
  }
  size_t bytes = 0;
  for (const Bytes& record : queue_) {
    bytes += record.size();
  }
  return UserPtr<int>{argument}.write(static_cast<int>(bytes));
}

}  // namespace simclock::kernel
