#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <mutex>

#include "cluster/transport/channel.h"
#include "cluster/transport/greeting.h"

namespace simclock::cluster {

// No connection came about, so the fault does not lie with what was to be asked for.
class CallFailed : public NetworkError {
 public:
  using NetworkError::NetworkError;
};

// Another host of the run answered.
class WrongHost : public CallFailed {
 public:
  using CallFailed::CallFailed;
};

// Addresses that have changed in mid-run. All copies of an address book share them, on any thread.
struct LatestAddresses {
  std::mutex mutex;
  std::vector<HostAddress> all;
};

// How to reach the hosts of one run.
struct AddressBook {
  Key key;
  std::string run;
  std::vector<HostAddress> addresses;
  Duration host_timeout{};
  bool is_local = false;  // The command started the agents itself.
  // An agent's. It has the addresses from the coordinator, to which one such as `localhost` may mean another host.
  bool asks_who = false;
  std::optional<uint64_t> coordinators_disk;  // If a host coordinates the run.
  std::shared_ptr<LatestAddresses> latest = std::make_shared<LatestAddresses>();

  void update(std::vector<HostAddress> all) const;
  // Empty if it is not to be called.
  [[nodiscard]] HostAddress address_of(HostId host) const;
  // Connects and greets. Throws CallFailed.
  [[nodiscard]] std::unique_ptr<Channel> call(HostId host, decltype(Greeting::purpose) purpose,
                                              const std::stop_token& stop) const;
};

// Reads from the hosts' folders for the run. For one thread at a time.
class RemoteFiles {
 public:
  // It keeps its connections to the last `most_kept` hosts open.
  explicit RemoteFiles(AddressBook address_book, size_t most_kept = std::numeric_limits<size_t>::max())
      : address_book_(std::move(address_book)), most_kept_(most_kept) {}

  // Returns false if the host lacks some of the bytes. Throws NetworkError if it cannot be reached.
  bool read(HostId host, const ReadRequest& request, const std::function<void(ByteView)>& on_chunk,
            const std::stop_token& stop);

 private:
  AddressBook address_book_;
  size_t most_kept_;
  std::vector<std::pair<HostId, std::unique_ptr<Channel>>> idle_;  // Oldest first.
};

}  // namespace simclock::cluster
