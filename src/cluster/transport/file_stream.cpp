#include "cluster/transport/file_stream.h"

namespace simclock::cluster {

Bytes placed_chunk(uint64_t offset, ByteView bytes) {
  Bytes chunk;
  append(chunk, bytes_of(offset));
  append(chunk, bytes);
  return chunk;
}

void send_file(Channel& channel, const std::function<void(const OnData&)>& source, const Patience& patience) {
  source([&](uint64_t offset, ByteView bytes) {
    if (!is_all_zeros(bytes)) {
      channel.send_and_wait(placed_chunk(offset, bytes), patience);
    }
  });
  channel.send_and_wait({}, patience);
}

void take_placed_chunk(ByteView chunk, const OnData& on_data) {
  if (chunk.size() > sizeof(uint64_t)) {
    on_data(load<uint64_t>(chunk.data()), chunk.subspan(sizeof(uint64_t)));
  }
}

void receive_file(Channel& channel, const OnData& on_data, const Patience& patience) {
  for (ByteView message; (message = channel.await_message(patience)).size() >= sizeof(uint64_t);) {
    take_placed_chunk(message, on_data);
  }
}

}  // namespace simclock::cluster
