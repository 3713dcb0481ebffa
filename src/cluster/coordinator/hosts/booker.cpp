#include "cluster/coordinator/hosts/booker.h"

#include <algorithm>
#include <optional>

#include "base/parallel.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {

// A missed booking costs only speed, so it must not hold up a recovery for long.
Booker::Booker(AddressBook address_book) : address_book_(std::move(address_book)) {
  address_book_.host_timeout = std::min<Duration>(address_book_.host_timeout, 2s);
}

std::map<HostId, uint32_t> Booker::book(const std::map<HostId, uint32_t>& cores) {
  channels_.resize(std::max<size_t>(channels_.size(), cores.empty() ? 0 : cores.rbegin()->first + 1));
  std::vector<std::optional<uint32_t>> taken(channels_.size());
  in_parallel(channels_.size(), channels_.size(), [&](size_t host, size_t) {
    std::unique_ptr<Channel> channel = std::move(channels_[host]);
    const auto wanted = cores.find(host);
    if (wanted == cores.end()) {
      return;
    }
    try {
      channel = channel ? std::move(channel) : address_book_.call(host, BookingCall{}, {});
      say(*channel, BookingRequest{wanted->second}, {address_book_.host_timeout});
      const auto others = hear<BookedByOthers>(*channel, {address_book_.host_timeout});
      taken[host] = wanted->second > 0 ? others.earlier : others.all;
      channels_[host] = std::move(channel);
    } catch (const NetworkError&) {
      // The run finds out for itself whether the host is lost.
    }
  });
  std::map<HostId, uint32_t> answers;
  for (HostId host = 0; host < taken.size(); ++host) {
    if (taken[host]) {
      answers[host] = *taken[host];
    }
  }
  return answers;
}

}  // namespace simclock::cluster
