#include "horizons/system.h"

#include <dlfcn.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <cstdarg>
#include <map>

namespace simclock::horizons {

struct Wire::Way {
  struct Message {
    uint64_t arrival;
    Bytes bytes;
  };

  [[nodiscard]] bool has_message() const { return !messages.empty() && messages.front().arrival <= fibers->steps(); }
  [[nodiscard]] bool has_ended() const { return messages.empty() && is_cut && is_noticed; }

  int descriptor = 0;
  std::deque<Message> messages;
  bool is_cut = false;
  bool is_noticed = false;
  bool has_carried_a_word = false;
};

namespace {

constexpr int kFirstWay = 1'000'000;

struct Watch {
  epoll_event event;
  const Wire::Way* way;
  bool* has_rung;

  [[nodiscard]] uint32_t events() const {
    const bool has_input = way != nullptr ? way->has_message() || way->has_ended() : *has_rung;
    return event.events & ((has_input ? uint32_t{EPOLLIN} : 0) | EPOLLOUT);
  }
};

std::deque<Wire::Way> all_ways;
std::map<int, bool> bells;
std::map<int, std::map<int, Watch>> watches;  // By the descriptors of the watcher and the watched.
const Machine* machine_of_new_threads = nullptr;

class WireEnd final : public engine::PeerLink {
 public:
  WireEnd(Wire::Way& in, Wire::Way& out) : in_(in), out_(out) {}
  WireEnd(const WireEnd&) = delete;
  ~WireEnd() override { out_.is_cut = out_.is_noticed = true; }

  [[nodiscard]] int descriptor() const override { return in_.descriptor; }
  void send(ByteView message) override {
    if (!out_.is_cut) {
      out_.messages.push_back({fibers->draw_arrival(), {message.begin(), message.end()}});
    }
    fibers->step(__builtin_return_address(0));
  }
  bool flush() override { return true; }
  void receive(const std::function<void(ByteView)>& on_message) override {
    if (in_.has_ended()) {
      throw std::runtime_error("closed");
    }
    while (in_.has_message()) {
      const Bytes bytes = std::move(in_.messages.front().bytes);
      in_.messages.pop_front();
      on_message(bytes);
      in_.has_carried_a_word |= !bytes.empty();
    }
  }

 private:
  Wire::Way& in_;
  Wire::Way& out_;
};

bool is_in_a_fiber() { return fibers != nullptr && fibers->is_running(); }

int tell_time(timespec* now) {
  const Duration age = 1h + fibers->age();
  *now = {age / 1s, (age % 1s).count()};
  return 0;
}

template <class Word>
bool exchange_if(void* place, void* expected, Word wanted) {
  Word& word = *static_cast<Word*>(place);
  const bool is_equal = std::exchange(*static_cast<Word*>(expected), word) == word;
  word = is_equal ? wanted : word;
  return is_equal;
}

template <class Word>
Word fetch_and(void* place, Word operand, auto combine) {
  Word& word = *static_cast<Word*>(place);
  return std::exchange(word, combine(word, operand));
}

}  // namespace

void with_threads_on(const Machine& machine, const std::function<void()>& start) {
  machine_of_new_threads = &machine;
  start();
  machine_of_new_threads = nullptr;
}

Wire::Wire() {
  for (Way*& way : ways_) {
    way = &all_ways.emplace_back(Way{kFirstWay + static_cast<int>(all_ways.size())});
  }
}

std::unique_ptr<engine::PeerLink> Wire::end(size_t side) const {
  return std::make_unique<WireEnd>(*ways_[side], *ways_[1 - side]);
}

void Wire::cut(size_t side, bool is_noticed) const {
  Way& way = *ways_[1 - side];
  way.messages.erase(
      std::ranges::find_if(way.messages, [](const auto& each) { return each.arrival > fibers->steps(); }),
      way.messages.end());
  way.is_cut = true;
  way.is_noticed |= is_noticed;
  ways_[side]->is_cut = true;
}

bool Wire::has_been_heard(size_t side) const { return ways_[1 - side]->has_carried_a_word; }

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types.
// The compiler keeps these names for itself, so only the assembler may see them.
#define SIMCLOCK_ATOMIC(result, name, parameters, body)                     \
  result stepped_##name parameters asm("__atomic_" #name);                  \
  result stepped_##name parameters {                                        \
    fibers != nullptr ? fibers->step(__builtin_return_address(0)) : void(); \
    return body;                                                            \
  }
#define SIMCLOCK_FETCH(Word, name, combine) \
  SIMCLOCK_ATOMIC(Word, name, (void* place, Word operand), fetch_and(place, operand, combine<Word>{}))
#define SIMCLOCK_ATOMICS(Word, size)                                                                                 \
  SIMCLOCK_ATOMIC(Word, load_##size, (void* place), *static_cast<Word*>(place))                                      \
  SIMCLOCK_ATOMIC(void, store_##size, (void* place, Word word), void(*static_cast<Word*>(place) = word))             \
  SIMCLOCK_ATOMIC(Word, exchange_##size, (void* place, Word word), std::exchange(*static_cast<Word*>(place), word))  \
  SIMCLOCK_ATOMIC(bool, compare_exchange_##size, (void* place, void* old, Word word), exchange_if(place, old, word)) \
  SIMCLOCK_FETCH(Word, fetch_add_##size, std::plus)                                                                  \
  SIMCLOCK_FETCH(Word, fetch_sub_##size, std::minus)                                                                 \
  SIMCLOCK_FETCH(Word, fetch_and_##size, std::bit_and)                                                               \
  SIMCLOCK_FETCH(Word, fetch_or_##size, std::bit_or)
// NOLINTEND(bugprone-macro-parentheses)

SIMCLOCK_ATOMICS(uint8_t, 1)
SIMCLOCK_ATOMICS(uint32_t, 4)
SIMCLOCK_ATOMICS(uint64_t, 8)

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker chooses these names.
extern "C" {

long __real_syscall(long number, ...);
long __wrap_syscall(long number, long first, long second, long third, long fourth, long fifth, long sixth) {
  if (is_in_a_fiber() && number == SYS_clock_gettime) {
    return tell_time(reinterpret_cast<timespec*>(second));
  }
  if (!is_in_a_fiber() || number != SYS_futex) {
    return __real_syscall(number, first, second, third, fourth, fifth, sixth);
  }
  if (second == FUTEX_WAIT) {
    fibers->wait_until([&] { return *reinterpret_cast<const uint32_t*>(first) != static_cast<uint32_t>(third); });
  }
  return 0;
}

int __wrap_sched_yield() {
  fibers->wait_for_steps(1);
  return 0;
}

int __wrap_usleep(useconds_t /*time*/) {
  fibers->wait_for_steps(1000);
  return 0;
}

int __wrap_sched_setaffinity(pid_t /*thread*/, size_t /*size*/, const cpu_set_t* /*cores*/) { return 0; }

int __wrap_eventfd_write(int bell, eventfd_t /*count*/) {
  bells[bell] = true;
  return 0;
}

int __wrap_epoll_ctl(int watcher, int operation, int descriptor, epoll_event* event) {
  if (operation == EPOLL_CTL_DEL) {
    watches[watcher].erase(descriptor);
  } else if (descriptor >= kFirstWay) {
    watches[watcher][descriptor] = {*event, &all_ways[descriptor - kFirstWay], nullptr};
  } else {
    watches[watcher][descriptor] = {*event, nullptr, &bells[descriptor]};
  }
  return 0;
}

int __wrap_epoll_wait(int watcher, epoll_event* events, int /*most*/, int timeout) {
  const std::map<int, Watch>& watched = watches[watcher];
  if (timeout != 0) {
    fibers->wait_until([&] { return std::ranges::any_of(watched, [](auto& each) { return each.second.events(); }); });
  }
  int count = 0;
  for (const auto& [descriptor, watch] : watched) {
    if (watch.events() != 0) {
      events[count++] = {watch.events(), watch.event.data};
    }
    if (watch.has_rung != nullptr) {
      *watch.has_rung = false;
    }
  }
  return count;
}

// The C++ library calls these two, so they take the place of the C library's.
int clock_gettime(clockid_t clock, timespec* now) noexcept {
  return is_in_a_fiber() ? tell_time(now) : static_cast<int>(__real_syscall(SYS_clock_gettime, clock, now));
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*work)(void*), void* argument) noexcept {
  if (machine_of_new_threads == nullptr) {
    return reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, __func__))(thread, attributes, work, argument);
  }
  *thread = pthread_self();
  fibers->start(machine_of_new_threads, [=] { work(argument); });
  return 0;
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

}  // namespace simclock::horizons
