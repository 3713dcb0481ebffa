#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <set>
#include <thread>

#include "engine/host/message_parts.h"
#include "engine/host_engine.h"
#include "engine/sync/relay.h"

namespace simclock::engine {

// Runs a Relay over real connections.
class RelayThread {
 public:
  using Links = std::map<uint32_t, std::unique_ptr<PeerLink>>;

  RelayThread(const HostJob& job, Exchange& exchange, const FileDescriptor& bell, Links links,
              const std::function<void(EngineEvent)>& on_event);
  ~RelayThread();

  void expect_beats() { expects_beats_ = true; }
  [[nodiscard]] uint64_t messages_sent() const { return messages_sent_.load(std::memory_order_relaxed); }
  // 0 until it has started.
  [[nodiscard]] pid_t thread_id() const { return thread_id_; }

 private:
  struct Stopping {};
  struct Letter {
    uint32_t host = 0;
    Bytes message;
  };

  void run();
  void watch(int operation, uint32_t host, uint32_t events);
  void send(uint32_t host, ByteView message);
  void beat_if_due();
  void give_up(uint32_t host, const std::exception& error);
  // These two only send what is left to send, and put what has come in the inbox.
  void serve(uint32_t host, uint32_t events);
  bool poll_links(int timeout_ms);
  void post(uint32_t host, Bytes message);
  void ask_peers_to_hold(bool hold);
  [[nodiscard]] bool may_tell_peers() const;
  void hear_inbox();
  // Returns whether anything came.
  bool serve_links(int timeout_ms);

  Exchange& exchange_;
  const FileDescriptor& bell_;
  Links links_;
  const std::function<void(EngineEvent)>& on_event_;
  PlanLayout layout_;
  Relay relay_;
  FileDescriptor epoll_;
  bool may_spin_;
  Duration beat_;
  WallTime next_beat_;
  std::map<uint32_t, int> silent_beats_;  // Of each host whose relay is known to run. Another may be slow to start.
  std::set<uint32_t> broken_;
  std::map<uint32_t, MessageParts> parts_;
  // A backlog waits in the guests that send it, where it counts against the host's memory and is held only once.
  std::deque<Letter> inbox_;
  size_t inbox_bytes_ = 0;  // Since it was last empty.
  bool peers_hold_ = false;
  std::set<uint32_t> held_by_;
  std::map<uint32_t, size_t> unflushed_bytes_;  // At most, on each link that has any.
  std::atomic<bool> expects_beats_{false};
  std::atomic<bool> stopping_{false};
  std::atomic<uint64_t> messages_sent_{0};
  std::atomic<pid_t> thread_id_{0};
  std::thread thread_;
};

}  // namespace simclock::engine
