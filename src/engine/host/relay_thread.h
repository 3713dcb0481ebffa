#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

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
  // As those of HostEngine. A feed without a line turns back to the peer, unless its stand-in has spoken.
  void forget_before(network::CheckpointNumber committed);
  void feed(uint32_t host, std::shared_ptr<PeerLink> line, network::CheckpointNumber since);
  // Returns whether any was being kept.
  bool give_up_kept_traffic();
  // A replay will not be called off.
  void let_speak();
  [[nodiscard]] uint64_t messages_sent() const { return messages_sent_.load(std::memory_order_relaxed); }
  // 0 until it has started.
  [[nodiscard]] pid_t thread_id() const { return thread_id_; }

 private:
  struct Stopping {};
  struct Letter {
    uint32_t host = 0;
    Bytes message;
  };

  struct Link {
    std::shared_ptr<PeerLink> line;
    std::optional<int> silent_beats;  // Once its relay is known to run. Another may be slow to start.
    size_t unflushed_bytes = 0;       // At most.
    bool asks_to_hold = false;
    bool is_broken = false;
    std::vector<Bytes> withheld;  // While it is set aside.
  };

  void run();
  void ask(std::function<void()> errand);
  void run_errands();
  void tell_peers();
  // Returns the link that the host had.
  Link swap_link(uint32_t host, Link link);
  void watch(int operation, uint32_t host, uint32_t events);
  void weigh(ByteView message);
  void send(uint32_t host, ByteView message);
  void beat_if_due();
  void give_up(uint32_t host, const std::exception& error);
  // These two only send what is left to send, and put what has come in the inbox.
  void serve(uint32_t host, uint32_t events);
  bool poll_links(int timeout_ms);
  void post(uint32_t host, ByteView message);
  void ask_peers_to_hold(bool hold);
  [[nodiscard]] bool may_tell_peers() const;
  void hear_inbox();
  // Returns whether anything came.
  bool serve_links(int timeout_ms);

  Exchange& exchange_;
  const FileDescriptor& bell_;
  std::map<uint32_t, Link> links_;
  // To hosts whose stand-ins have yet to speak. They are not listened to, and get what those are sent only if they are
  // turned back to. On later clocks, they could do far more than the feed lets a stand-in expect.
  std::map<uint32_t, Link> set_aside_;
  const std::function<void(EngineEvent)>& on_event_;
  PlanLayout layout_;
  Relay relay_;
  FileDescriptor epoll_;
  bool may_spin_;
  double usual_message_bytes_ = 0;  // Of late, either way.
  Duration beat_;
  WallTime next_beat_;
  // A backlog waits in the guests that send it, where it counts against the host's memory and is held only once.
  std::deque<Letter> inbox_;
  size_t inbox_bytes_ = 0;  // Since it was last empty.
  bool peers_hold_ = false;
  bool has_replayed_ = false;
  std::mutex errands_mutex_;
  std::vector<std::function<void()>> errands_;
  std::atomic<bool> keeps_traffic_;
  std::atomic<bool> expects_beats_{false};
  std::atomic<bool> stopping_{false};
  std::atomic<uint64_t> messages_sent_{0};
  std::atomic<pid_t> thread_id_{0};
  StepLog steps_;
  std::thread thread_;
};

}  // namespace simclock::engine
