#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "cluster/agent/assignment.h"

namespace simclock::cluster {

// Brings together one epoch's links to the hosts that this one's workers must hear from. The higher-numbered of two
// hosts calls.
class PeerLinks {
 public:
  using Links = std::map<HostId, std::unique_ptr<Channel>>;

  explicit PeerLinks(Assignment assignment) : assignment_(std::move(assignment)) {}

  // For a relay. The links of one relay may share a compressor.
  void fit_out(Channel& channel, std::shared_ptr<Compressor> compressor) const;
  // From any thread, and possibly before this host has been told to start.
  void add(HostId peer, std::unique_ptr<Channel> channel);

  // Returns nothing if stopped, or if a peer cannot be reached, which it tells the coordinator.
  std::optional<Links> connect(const Hosts& peers, const std::stop_token& stop);
  // For the share that is replayed. It calls all its peers, which are shares too. Throws NetworkError.
  Links call_feeders(const Replay& replay, Share share, const Shares& peers, const std::stop_token& stop);

 private:
  void call(HostId peer, const std::stop_token& stop);

  Assignment assignment_;
  std::shared_ptr<Compressor> compressor_ = std::make_shared<Compressor>();
  std::mutex mutex_;
  std::condition_variable_any added_;
  Links links_;
};

}  // namespace simclock::cluster
