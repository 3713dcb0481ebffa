#pragma once

// A file on a channel: pieces in order, each with its offset, and then an empty message. Zeros need not be sent.

#include <functional>

#include "base/content_id.h"
#include "cluster/transport/channel.h"

namespace simclock::cluster {

void send_file(Channel& channel, const std::function<void(const OnData&)>& source, const Patience& patience);
void receive_file(Channel& channel, const OnData& on_data, const Patience& patience);

// Bytes of a file that carry their offset. The second hands over any that a chunk has.
Bytes placed_chunk(uint64_t offset, ByteView bytes);
void take_placed_chunk(ByteView chunk, const OnData& on_data);

}  // namespace simclock::cluster
