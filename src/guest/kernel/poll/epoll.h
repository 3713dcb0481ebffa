#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>
#include <vector>

#include "guest/kernel/files/file.h"

namespace simclock::kernel {

class DescriptorTable;

// An epoll set. As in Linux, a file's wake-up only puts its entry on the ready list; what is reported is what the file
// says when the list is collected.
class Epoll final : public File {
 public:
  Epoll() : File(O_RDWR) {}

  // An entry is known by its file and its descriptor together.
  Status add(int descriptor, File& file, const epoll_event& interest);
  Status modify(int descriptor, File& file, const epoll_event& interest);
  Status remove(int descriptor, File& file);

  Result<int> collect(const DescriptorTable& descriptors, UserPtr<epoll_event> events, int limit);
  void add_sleeper(Thread& thread);

  Events poll() override;
  [[nodiscard]] std::string link_text() const override { return "anon_inode:[eventpoll]"; }

 private:
  struct Entry final : Waiter {
    Entry(Epoll& set, File& file, int descriptor) : set(set), file(file), descriptor(descriptor) {}
    void on_events(Events events) override;
    void set_interest(const epoll_event& interest);
    Events poll() { return file.poll() & wanted; }

    Epoll& set;
    File& file;
    Events wanted = 0;  // With the mode flags.
    int descriptor;
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> ready_hook;
    uint64_t data = 0;
    std::unique_ptr<Entry> next;  // For another file that once had this descriptor.
  };
  using ReadyList =
      boost::intrusive::list<Entry,
                             boost::intrusive::member_hook<Entry, decltype(Entry::ready_hook), &Entry::ready_hook>,
                             boost::intrusive::constant_time_size<false>>;

  // Where the entry is, or would go.
  std::unique_ptr<Entry>& place_of(int descriptor, const File& file);
  void mark_ready(Entry& entry);
  // Whether watching this set from `outer` would make a loop, or nest too deeply.
  // How many sets lie above this one.
  [[nodiscard]] int depth() const;
  [[nodiscard]] bool cannot_nest_in(const Epoll& outer, int depth) const;

  WaitQueue sleepers_;        // Threads in epoll_wait. Those that only poll the set are among `waiters`.
  bool has_sleeper_ = false;  // One that no event has woken yet.
  ReadyList ready_;
  std::vector<std::unique_ptr<Entry>> by_descriptor_;
};

}  // namespace simclock::kernel
