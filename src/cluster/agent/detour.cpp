#include "cluster/agent/detour.h"

#include <algorithm>

namespace simclock::cluster {
namespace {

// Orders share the connection, and must not wait long behind it.
constexpr uint64_t kBytesAtOnce = 1 << 20;

}  // namespace

bool Detour::read(HostId host, const ReadRequest& request, const std::function<void(ByteView)>& on_chunk,
                  const std::stop_token& stop) {
  for (uint64_t done = 0; done < request.length; done += kBytesAtOnce) {
    const uint64_t length = std::min(request.length - done, kBytesAtOnce);
    const FilePart part =
        ask({.source = host, .name = request.name, .offset = request.offset + done, .length = length}, stop);
    if (part.failure) {
      throw NetworkError(*part.failure);
    }
    if (part.bytes.size() != length) {
      return false;
    }
    on_chunk(as_view(part.bytes));
  }
  return true;
}

// The coordinator always answers, or else its connection closes, which ends the epoch's work.
FilePart Detour::ask(PartWanted wanted, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  wanted.id = ++last_id_;
  assignment_.tell(wanted);
  if (!answered_.wait(lock, stop, [&] { return answers_.contains(wanted.id); })) {
    throw NetworkError("the transfer was abandoned");
  }
  return std::move(answers_.extract(wanted.id).mapped());
}

void Detour::on_answer(FilePart answer) {
  const std::scoped_lock lock(mutex_);
  const uint64_t id = answer.id;
  answers_[id] = std::move(answer);
  answered_.notify_all();
}

}  // namespace simclock::cluster
