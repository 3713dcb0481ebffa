#include "cluster/transport/address_book.h"

#include <fmt/format.h>

#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

// With the zeros before it. Nothing if it is out of place.
std::optional<uint64_t> bytes_covered_by(ByteView chunk, const ReadRequest& request, uint64_t left) {
  if (!request.omits_zeros) {
    return chunk.size();
  }
  const uint64_t end = request.offset + request.length;
  const uint64_t offset = chunk.size() >= sizeof(uint64_t) ? load<uint64_t>(chunk.data()) : end + 1;
  if (offset < end - left || offset > end) {
    return std::nullopt;
  }
  return offset - (end - left) + chunk.size() - sizeof offset;
}

}  // namespace

void AddressBook::update(std::vector<HostAddress> all) const {
  const std::scoped_lock lock(latest->mutex);
  latest->all = std::move(all);
}

HostAddress AddressBook::address_of(HostId host) const {
  const std::scoped_lock lock(latest->mutex);
  const std::vector<HostAddress>& all = latest->all.empty() ? addresses : latest->all;
  return host < all.size() ? all[host] : HostAddress{};
}

std::unique_ptr<Channel> AddressBook::call(HostId host, decltype(Greeting::purpose) purpose,
                                           const std::stop_token& stop) const {
  const HostAddress address = address_of(host);
  if (address.host.empty()) {
    throw CallFailed("it is not in the cluster file");
  }
  const Patience patience{host_timeout, stop};
  std::unique_ptr<Channel> channel;
  Hosts reached;
  try {
    channel = Channel::dial(address, key, patience);
    say(*channel, Greeting{.run = run, .purpose = std::move(purpose), .patience = host_timeout, .asks_who = asks_who},
        patience);
    reached = asks_who ? hear<JoinedAs>(*channel, patience).hosts : Hosts{};
  } catch (const NetworkError& error) {
    throw CallFailed(error.what());
  }
  if (!reached.empty() && !reached.contains(host)) {
    throw WrongHost(fmt::format("{} leads to {}; each address must lead to the same agent from every host",
                                address.text(), host_name(*reached.begin())));
  }
  return channel;
}

bool RemoteFiles::read(HostId host, const ReadRequest& request, const std::function<void(ByteView)>& on_chunk,
                       const std::stop_token& stop) {
  // A connection that is left in the middle of an answer is of no more use, so it is put back only at the end.
  std::unique_ptr<Channel> channel;
  if (const auto kept = std::ranges::find(idle_, host, &decltype(idle_)::value_type::first); kept != idle_.end()) {
    channel = std::move(kept->second);
    idle_.erase(kept);
  } else {
    if (idle_.size() == most_kept_) {
      idle_.erase(idle_.begin());
    }
    channel = address_book_.call(host, FileCall{}, stop);
  }
  break_when_cut_off(channel->descriptor(), address_book_.host_timeout);
  const Patience patience{address_book_.host_timeout, stop};
  say(*channel, request, patience);
  uint64_t left = request.bytes_in_answer();
  while (left > 0) {
    const ByteView chunk = channel->await_message(patience);
    if (chunk.empty() && !stop.stop_requested()) {
      break;
    }
    const std::optional<uint64_t> covered = bytes_covered_by(chunk, request, left);
    if (!covered || *covered > left || stop.stop_requested()) {
      throw NetworkError("the transfer was abandoned");
    }
    on_chunk(chunk);
    left -= *covered;
  }
  idle_.emplace_back(host, std::move(channel));
  return left == 0;
}

}  // namespace simclock::cluster
