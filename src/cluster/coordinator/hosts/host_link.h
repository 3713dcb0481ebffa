#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "cluster/coordinator/hosts/contact.h"
#include "cluster/protocol/messages.h"
#include "cluster/transport/trunk.h"

namespace simclock::cluster {

// The coordinator's connection to one host, made again whenever it is lost. It belongs to the mailbox's thread, and so
// do the calls to its listener.
class HostLink {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Why the agent that has answered so cannot be that host, if so. Empty if the host is to be called elsewhere.
    virtual std::optional<std::string> refusal_of(HostId host, const Contact& contact, uint64_t disk) = 0;
    virtual void on_joined(HostId host, const Contact& contact) = 0;
    // It answers, but will not do.
    virtual void on_rejected(HostId host, const std::string& problem) = 0;
    virtual void on_notice(HostId host, const Notice& notice) = 0;
    // The listener must then call drop.
    virtual void on_broken(HostId host, const std::string& cause) = 0;
  };

  // `join` is for any host, and `contact` is how the first try to enlist the host went.
  HostLink(const AddressBook& address_book, const SetupFile& setup, const Join& join, HostId host, Contact contact,
           bool is_awaited, Mailbox& mailbox, Trunk& trunk, Listener& listener);
  HostLink(const HostLink&) = delete;
  ~HostLink() { hang_up(); }

  // Both do nothing while the host is not connected.
  void send(ByteView order);
  void leave_to_trunk(ByteView order);
  // Nothing more is heard from the present connection.
  void drop(Duration rest);

  // A host that is not awaited takes no thread: it is called only once for each `call`.
  void set_awaited(bool is_awaited) { is_awaited_ = is_awaited; }
  // Does nothing unless it is idle.
  void call();
  [[nodiscard]] bool is_calling() const { return is_calling_; }

 private:
  void take_up(Contact contact);
  void begin_redialling(Duration rest);
  void redial(Duration rest, const std::stop_token& stop);
  // From the thread that redials. Returns once the listener has answered, or that thread is to stop.
  std::optional<std::string> ask_listener(const Contact& contact, const std::stop_token& stop);
  void hang_up();

  const AddressBook& address_book_;
  const SetupFile& setup_;
  const Join& join_;
  HostId host_;
  Mailbox& mailbox_;
  Trunk& trunk_;
  Listener& listener_;
  std::shared_ptr<Duplex> connection_;
  uint64_t hang_ups_ = 0;
  std::atomic<bool> is_awaited_;
  std::atomic<bool> is_calling_ = false;
  std::jthread redialling_;
};

}  // namespace simclock::cluster
