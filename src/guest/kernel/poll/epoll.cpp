#include "guest/kernel/poll/epoll.h"

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/poll/events.h"

namespace simclock::kernel {
namespace {

constexpr Events kModeFlags = EPOLLET | EPOLLONESHOT | EPOLLEXCLUSIVE | EPOLLWAKEUP;
constexpr Events kAllowedWithExclusive = EPOLLIN | EPOLLOUT | kAlwaysPolled | EPOLLWAKEUP | EPOLLET | EPOLLEXCLUSIVE;
constexpr int kMaxNesting = 4;

}  // namespace

void Epoll::Entry::on_events(Events events) {
  if (events == kFileGone) {
    std::ignore = set.remove(descriptor, file);
    return;
  }
  if ((events & wanted & ~kModeFlags) == 0) {
    return;
  }
  // An exclusive event goes no further than the first set that has a thread to wake. A change of state reaches all.
  if ((wanted & EPOLLEXCLUSIVE) != 0 && events != kAnyEvent) {
    if (file.waiters.claimed) {
      return;
    }
    file.waiters.claimed = set.has_sleeper_ && !set.sleepers_.empty();
  }
  set.mark_ready(*this);
}

void Epoll::Entry::set_interest(const epoll_event& interest) {
  wanted = interest.events | kAlwaysPolled;
  data = interest.data.u64;
  if (!ready_hook.is_linked() && poll() != 0) {
    set.mark_ready(*this);
  }
}

std::unique_ptr<Epoll::Entry>& Epoll::place_of(int descriptor, const File& file) {
  if (static_cast<size_t>(descriptor) >= by_descriptor_.size()) {
    by_descriptor_.resize(descriptor + 1);
  }
  std::unique_ptr<Entry>* place = &by_descriptor_[descriptor];
  while (*place && &(*place)->file != &file) {
    place = &(*place)->next;
  }
  return *place;
}

bool Epoll::cannot_nest_in(const Epoll& outer, int depth) const {
  if (this == &outer || depth > kMaxNesting) {
    return true;
  }
  for (const auto& first : by_descriptor_) {
    for (const Entry* entry = first.get(); entry != nullptr; entry = entry->next.get()) {
      const auto* inner = dynamic_cast<const Epoll*>(&entry->file);
      if (inner != nullptr && inner->cannot_nest_in(outer, depth + 1)) {
        return true;
      }
    }
  }
  return false;
}

int Epoll::depth() const {
  int deepest = 0;
  for (const Waiter& waiter : waiters.all()) {
    if (const auto* entry = dynamic_cast<const Entry*>(&waiter)) {
      deepest = std::max(deepest, entry->set.depth() + 1);
    }
  }
  return deepest;
}

Status Epoll::add(int descriptor, File& file, const epoll_event& interest) {
  const auto* inner = dynamic_cast<const Epoll*>(&file);
  if ((interest.events & EPOLLEXCLUSIVE) != 0 &&
      (inner != nullptr || (interest.events & ~kAllowedWithExclusive) != 0)) {
    return Errno{EINVAL};
  }
  if (inner != nullptr && inner->cannot_nest_in(*this, depth() + 1)) {
    return Errno{ELOOP};
  }
  std::unique_ptr<Entry>& entry = place_of(descriptor, file);
  if (entry) {
    return Errno{EEXIST};
  }
  entry = std::make_unique<Entry>(*this, file, descriptor);
  file.waiters.add(*entry);
  entry->set_interest(interest);
  return {};
}

Status Epoll::modify(int descriptor, File& file, const epoll_event& interest) {
  if ((interest.events & EPOLLEXCLUSIVE) != 0) {
    return Errno{EINVAL};
  }
  Entry* entry = place_of(descriptor, file).get();
  if (entry == nullptr) {
    return Errno{ENOENT};
  }
  if ((entry->wanted & EPOLLEXCLUSIVE) != 0) {
    return Errno{EINVAL};
  }
  entry->set_interest(interest);
  return {};
}

Status Epoll::remove(int descriptor, File& file) {
  std::unique_ptr<Entry>& entry = place_of(descriptor, file);
  if (!entry) {
    return Errno{ENOENT};
  }
  entry = std::move(entry->next);
  return {};
}

void Epoll::mark_ready(Entry& entry) {
  if (!entry.ready_hook.is_linked()) {
    ready_.push_back(entry);
  }
  has_sleeper_ = false;
  sleepers_.notify(EPOLLIN);
  waiters.notify(EPOLLIN);
}

Result<int> Epoll::collect(const DescriptorTable& descriptors, UserPtr<epoll_event> events, int limit) {
  ReadyList still_level;  // These go to the back, so that a short array starves nobody.
  int count = 0;
  Status written;
  while (count < limit && !ready_.empty()) {
    Entry& entry = ready_.front();
    const Events found = entry.poll();
    if (found != 0) {
      written = (events + count).write({.events = found, .data = {.u64 = entry.data}});
      if (!written) {
        break;
      }
      descriptors.prefetch(entry.descriptor);
      entry.file.user_footprint.prefetch();
      ++count;
    }
    ready_.pop_front();
    if (found != 0 && (entry.wanted & EPOLLONESHOT) != 0) {
      entry.wanted &= kModeFlags;
    } else if (found != 0 && (entry.wanted & EPOLLET) == 0) {
      still_level.push_back(entry);
    }
  }
  ready_.splice(ready_.end(), still_level);
  return count > 0 || written ? Result<int>(count) : written.error();
}

void Epoll::add_sleeper(Thread& thread) {
  thread.wait_on(sleepers_);
  has_sleeper_ = true;
}

Events Epoll::poll() {
  while (!ready_.empty() && ready_.front().poll() == 0) {
    ready_.pop_front();
  }
  return events_if(!ready_.empty(), kReadable);
}

}  // namespace simclock::kernel
