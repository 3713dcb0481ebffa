#pragma once

// A file on a channel: pieces in order, each with its offset, and then an empty message. Zeros need not be sent.

#include <functional>

#include "base/content_id.h"
#include "cluster/transport/channel.h"

namespace simclock::cluster {

void send_file(Channel& channel, const std::function<void(const OnData&)>& source, const Patience& patience);
void receive_file(Channel& channel, const OnData& on_data, const Patience& patience);

}  // namespace simclock::cluster
