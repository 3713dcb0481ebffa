#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "cluster/agent/assignment.h"

namespace simclock::cluster {

// Brings together one epoch's links to the shares that this host's must hear from. Of two that start anew, the
// higher-numbered calls.
class PeerLinks {
 public:
  using Links = std::map<HostId, std::unique_ptr<Channel>>;

  explicit PeerLinks(Assignment assignment) : assignment_(std::move(assignment)) {}

  // For a relay. The links of one relay may share a compressor.
  void fit_out(Channel& channel, std::shared_ptr<Compressor> compressor) const;
  // From any thread, and possibly before this host has been told to start.
  void add(Share own, Share peer, std::unique_ptr<Channel> channel);

  // Returns nothing if stopped, or if a peer cannot be reached, which it tells the coordinator.
  std::optional<Links> connect(const Hosts& peers, const std::stop_token& stop);
  // For a share that is replayed. It calls all its peers that survive. Throws NetworkError.
  std::optional<Links> call_feeders(const Replay& replay, Share share, const Shares& peers,
                                    const std::stop_token& stop);

 private:
  struct OfARelay {
    std::shared_ptr<Compressor> compressor = std::make_shared<Compressor>();
    Links links;
  };

  void call(HostId peer, const std::stop_token& stop);
  std::optional<Links> await(Share share, const Shares& peers, const std::stop_token& stop);

  Assignment assignment_;
  std::mutex mutex_;
  std::condition_variable_any added_;
  std::map<Share, OfARelay> relays_;
};

}  // namespace simclock::cluster
