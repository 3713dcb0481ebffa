#include "engine/sync/exchange.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "base/error.h"

namespace simclock::engine {

namespace {

bool is_local(const Plan& plan, const ShardSummary& shard, uint32_t host) {
  return plan.shares_memory || shard.host == host;
}

}  // namespace

size_t Exchange::memory_size(size_t shards, size_t parties) {
  return sizeof(Header) + shards * sizeof(Board) + sizeof(Rota::Cores) +
         parties * (sizeof(Desk) + sizeof(Rota::Place) + sizeof(CallRing)) +
         parties * parties * (sizeof(Ring::Positions) + Ring::kBytes);
}

Exchange::Descriptors Exchange::create(const Plan& plan, uint32_t host, std::span<const int> cpus,
                                       Rota::Sharing sharing) {
  Descriptors descriptors{FileDescriptor(memfd_create("simclock-exchange", MFD_CLOEXEC)),
                          FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))};
  const size_t parties =
      std::ranges::count_if(plan.shards, [&](const auto& shard) { return is_local(plan, shard, host); }) + 1;
  if (!descriptors.memory || !descriptors.relay_bell ||
      ftruncate(descriptors.memory.get(), memory_size(plan.shards.size(), parties)) != 0) {
    throw_errno("cannot make the workers' shared memory");
  }
  const Exchange view(plan, host, descriptors);
  std::construct_at(view.header_);
  std::uninitialized_default_construct_n(view.boards_, plan.shards.size());
  std::uninitialized_default_construct_n(view.desks_, parties);
  std::construct_at(view.cores_, cpus, sharing);
  std::uninitialized_default_construct_n(view.places_, parties);
  return descriptors;
}

Exchange::Descriptors Exchange::open(const MemoryAddress& address) {
  const std::string path = fmt::format("/proc/{}/fd/{}", address.process, address.descriptor);
  Descriptors descriptors{FileDescriptor::open(path, O_RDWR), FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))};
  if (struct stat status{}; fstat(descriptors.memory.get(), &status) != 0 || status.st_ino != address.inode) {
    throw std::runtime_error("the workers' shared memory is gone");
  }
  return descriptors;
}

Exchange::Exchange(const Plan& plan, uint32_t host, const Descriptors& descriptors)
    : relay_bell_(descriptors.relay_bell.get()) {
  for (ShardId shard = 0; shard < plan.shards.size(); ++shard) {
    if (is_local(plan, plan.shards[shard], host)) {
      local_shards_.push_back(shard);
      relay_has_core_ = local_shards_.size() < plan.shards[shard].host_cores;
    }
  }
  party_by_shard_.assign(plan.shards.size(), relay());
  for (Party party = 0; party < relay(); ++party) {
    party_by_shard_[local_shards_[party]] = party;
  }
  const size_t size = memory_size(shard_count(), relay() + 1);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptors.memory.get(), 0);
  if (memory == MAP_FAILED || madvise(memory, size, MADV_DONTFORK) != 0) {
    throw_errno("cannot map the workers' shared memory");
  }
  header_ = static_cast<Header*>(memory);
  boards_ = reinterpret_cast<Board*>(header_ + 1);
  desks_ = reinterpret_cast<Desk*>(boards_ + shard_count());
  const size_t parties = relay() + 1;
  cores_ = reinterpret_cast<Rota::Cores*>(desks_ + parties);
  places_ = reinterpret_cast<Rota::Place*>(cores_ + 1);
  call_rings_ = reinterpret_cast<CallRing*>(places_ + parties);
  ring_positions_ = reinterpret_cast<Ring::Positions*>(call_rings_ + parties);
  ring_bytes_ = reinterpret_cast<uint8_t*>(ring_positions_ + parties * parties);
}

Exchange::~Exchange() { munmap(header_, memory_size(shard_count(), relay() + 1)); }

void Exchange::publish_clock(ShardId shard, Instant clock) {
  boards_[shard].clock.store(clock);
  if (boards_[shard].sleepers.load() == 0) {
    return;
  }
  for (Party worker = 0; worker < relay(); ++worker) {
    if (desks_[worker].asleep_on.load() == shard && desks_[worker].wake_at.load() <= clock) {
      rota().wake(worker);
    }
  }
}

void Exchange::publish_news(ShardId shard, const News& news) {
  Board& board = boards_[shard];
  const News before = board.news();
  if (news.settled < before.settled || news.failed < before.failed) {
    board.settled.store(std::min(news.settled, before.settled));
    board.failed.store(std::min(news.failed, before.failed));
    ++header_->news_version;
  }
}

void Exchange::raise_idle_until(Instant until) {
  Instant before = idle_until();
  while (before < until && !header_->idle_until.compare_exchange_weak(before, until)) {
  }
  if (before < until) {
    for (Party party = 0; party <= relay(); ++party) {
      call(party);
    }
  }
}

// The outlooks need not be of one moment, and no packets are counted. If every packet that they admit to was due before
// the least of their clocks, each had been handled by the time of its receiver's outlook. So whatever has happened
// since, or ever will, stems from the events that they list.
void Exchange::skip_idle_time(Instant worthwhile) {
  Outlook all{kNever, kNotStarted, kNever};
  for (ShardId shard = 0; shard < shard_count(); ++shard) {
    all.include(boards_[shard].outlook());
    if (all.next_event <= worthwhile || all.sent_until > all.clock) {
      return;
    }
  }
  raise_idle_until(all.next_event);
}

void Exchange::call(Party party) {
  Desk& desk = desks_[party];
  ++desk.calls;
  if (party != relay()) {
    rota().wake(party);
  } else if (desk.asleep.load() && desk.asleep.exchange(false)) {
    eventfd_write(relay_bell_, 1);
  }
}

void Exchange::call_urgently(Party party) {
  call(party);
  if (party != relay()) {
    rota().rouse(party);
  }
}

void Exchange::sleep(Party worker, uint32_t seen, ShardId shard, Instant wake_at) {
  Desk& desk = desks_[worker];
  desk.wake_at.store(wake_at);
  desk.asleep_on.store(shard);
  ++boards_[shard].sleepers;
  rota().sleep(
      worker, boards_[local_shards_[worker]].clock.load(),
      [&] { return boards_[shard].clock.load() >= wake_at || desk.calls.load() != seen; }, [&] { desk.beat(); });
  --boards_[shard].sleepers;
  desk.asleep_on.store(kNoShard, std::memory_order_relaxed);
}

void Exchange::back_off(uint32_t attempt) {
  if (attempt < 100) {
    sched_yield();
  } else {
    usleep(100);
  }
}

}  // namespace simclock::engine
