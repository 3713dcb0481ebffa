#include "guest/kernel/ipc/pipe.h"

#include <sys/ioctl.h>

#include <algorithm>
#include <bit>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/signal_owner.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/poll/events.h"

namespace simclock::kernel {
namespace {

constexpr size_t kMaxCapacity = size_t{1} << 20;  // fs.pipe-max-size
constexpr size_t kMostPagesOfAUser = 16384;       // fs.pipe-user-pages-soft
constexpr size_t kUsualPages = 16;
constexpr size_t kPagesPastTheLimit = 2;

void tell_parting_words(const Process& writer, UserBuffer rest) {
  Bytes last(std::min(rest.remaining(), Pipe::kPageBytes));
  rest.skip(rest.remaining() - last.size());
  if (rest.copy_in(last)) {
    writer.kernel().processes().init->on_parting_words(writer, as_text(last));
  }
}
constexpr int kKeptFlags = O_ACCMODE | O_NONBLOCK | O_APPEND;

}  // namespace

void Pipe::open(Process& creator) {
  memory_ = &creator.kernel().buffers();
  own_charge_ = {*memory_, BufferMemory::kBytesForAChannel};
  user_ = creator.credentials.uid;
  const bool fits = memory_->pipe_pages_of(user_) + kUsualPages <= kMostPagesOfAUser;
  set_page_limit(fits || creator.credentials.has(CAP_SYS_RESOURCE) ? kUsualPages : kPagesPastTheLimit);
}

void Pipe::close() {
  set_page_limit(0);
  *this = Pipe();
}

void Pipe::set_page_limit(size_t pages) { memory_->pipe_pages_of(user_) += pages - std::exchange(page_limit_, pages); }

Result<size_t> Pipe::read(UserBuffer& to, Packets packets) {
  if (empty() && has_writers() && to.remaining() > 0) {
    return Errno{EAGAIN};
  }
  size_t total = 0;
  while (!empty() && to.remaining() > 0) {
    Bytes room;
    const ByteView unread = pages_.front().unread(room);
    const bool is_packet = pages_.front().kind == PageKind::kPacket && packets == Packets::kHeeded;
    const size_t count = std::min(unread.size(), to.remaining());
    if (const Status copied = to.copy_out(unread.first(count)); !copied) {
      return total > 0 ? Result<size_t>(total) : copied.error();
    }
    total += count;
    discard(is_packet ? unread.size() : count);
    if (is_packet) {
      break;
    }
  }
  return total;
}

Bytes Pipe::peek(size_t limit, LentBytes& lent) const {
  Bytes bytes(std::min(limit, unread_bytes())), room;
  MutableByteView rest = bytes;
  for (auto page = pages_.begin(); !rest.empty(); ++page) {
    const size_t count = std::min(page->unread_size(), rest.size());
    copy_bytes(page->unread(room).first(count), rest.data());
    lent.pass_on(place_of(rest), page->lent, page->consumed, count);
    rest = rest.subspan(count);
  }
  return bytes;
}

void Pipe::discard(size_t count) {
  const bool was_full = full();
  while (count > 0 && count >= pages_.front().unread_size()) {
    count -= pages_.front().unread_size();
    pages_.pop_front();
  }
  if (count > 0) {
    pages_.front().consumed += count;
  }
  if (was_full && !full()) {
    notify(kWritable);
  }
  signal(POLL_OUT);
}

void Pipe::put_back(ByteView bytes) {
  for (const auto rest = pages_.begin(); !bytes.empty();) {
    const ByteView page = bytes.first(std::min(bytes.size(), kPageBytes));
    pages_.insert(rest, {.bytes = {*memory_, Bytes(page.begin(), page.end()), kPageBytes}});
    bytes = bytes.subspan(page.size());
  }
  notify(kReadable);
}

Result<size_t> Pipe::write(UserBuffer& from, PageKind kind) {
  if (from.remaining() == 0) {
    return size_t{0};
  }
  if (!has_readers()) {
    return Errno{EPIPE};
  }
  size_t total = kind == PageKind::kSpliced ? 0 : TRY(top_up_last_page(from));
  Errno failure{EAGAIN};
  while (from.remaining() > 0 && !full()) {
    Bytes bytes(std::min(from.remaining(), kPageBytes));
    if (const Status copied = from.copy_in(bytes); !copied) {
      failure = copied.error();
      break;
    }
    total += bytes.size();
    pages_.push_back({.bytes = {*memory_, std::move(bytes), kPageBytes}, .kind = kind});
    from.pass_on_loans(pages_.back().bytes.size(), pages_.back().lent, 0);
  }
  if (total == 0) {
    return failure;
  }
  notify(kReadable);
  signal(POLL_IN);
  return total;
}

Result<size_t> Pipe::copy_from(const Pipe& source, size_t limit) {
  if (!has_readers() || full()) {
    return Errno{has_readers() ? EAGAIN : EPIPE};
  }
  size_t total = 0;
  for (auto page = source.pages_.begin(); page != source.pages_.end() && total < limit && !full(); ++page) {
    Bytes room;
    const ByteView part = page->unread(room).first(std::min(page->unread_size(), limit - total));
    total += part.size();
    pages_.push_back({.bytes = {*memory_, Bytes(part.begin(), part.end()), kPageBytes},
                      .kind = page->kind == PageKind::kPacket ? PageKind::kPacket : PageKind::kSpliced});
    pages_.back().lent.pass_on(0, page->lent, page->consumed, part.size());
  }
  notify(kReadable);
  signal(POLL_IN);
  return total;
}

// The part of a write beyond whole pages joins the last page if all of it fits, so small writes stay atomic.
Result<size_t> Pipe::top_up_last_page(UserBuffer& from) {
  const size_t count = from.remaining() % kPageBytes;
  if (count == 0 || empty() || pages_.back().kind != PageKind::kWritten ||
      pages_.back().bytes.size() + count > kPageBytes) {
    return size_t{0};
  }
  Bytes bytes = pages_.back().bytes.take();
  bytes.reserve(std::bit_ceil(bytes.size() + count));  // Left alone, it could outgrow the page that it is charged.
  bytes.resize(bytes.size() + count);
  const Status copied = from.copy_in(MutableByteView(bytes).last(count));
  bytes.resize(bytes.size() - (copied ? 0 : count));
  pages_.back().bytes = {*memory_, std::move(bytes), kPageBytes};
  return copied ? Result<size_t>(count) : copied.error();
}

size_t Pipe::unread_bytes() const {
  size_t total = 0;
  for (const Page& page : pages_) {
    total += page.unread_size();
  }
  return total;
}

Result<size_t> Pipe::set_capacity(size_t bytes, bool is_privileged) {
  if (bytes > size_t{1} << 31) {
    return Errno{EINVAL};
  }
  if (bytes > std::max(kMaxCapacity, capacity()) && !is_privileged) {
    return Errno{EPERM};
  }
  const size_t pages = std::bit_ceil(std::max(bytes, kPageBytes)) / kPageBytes;
  if (pages > page_limit_ && !is_privileged &&
      memory_->pipe_pages_of(user_) + pages - page_limit_ > kMostPagesOfAUser) {
    return Errno{EPERM};
  }
  if (pages < pages_.size()) {
    return Errno{EBUSY};
  }
  set_page_limit(pages);
  notify(kWritable);
  return capacity();
}

void Pipe::notify(Events events) {
  for (PipeEnd* end : ends_) {
    end->waiters.notify(events);
  }
}

void Pipe::signal(int reason) {
  for (PipeEnd* end : ends_) {
    if (end->signal_owner && (reason == POLL_IN ? end->open_for_reading() : end->open_for_writing())) [[unlikely]] {
      end->signal_owner->send(reason);
    }
  }
}

PipeEnd::PipeEnd(Process& opener, const std::shared_ptr<Fifo>& node, int flags)
    : File(flags, node), pipe_(node->pipe()) {
  if (pipe_->ends_.empty()) {
    pipe_->open(opener);
  }
  if (open_for_reading()) {
    ++pipe_->readers_;
    ++pipe_->reader_opens_;
  }
  if (open_for_writing()) {
    ++pipe_->writers_;
    ++pipe_->writer_opens_;
  }
  if (!pipe_->has_writers()) {
    partner_opens_before_ = pipe_->writer_opens_;
  } else if (!pipe_->has_readers()) {
    partner_opens_before_ = pipe_->reader_opens_;
  }
  pipe_->notify(kAnyEvent);
  pipe_->ends_.push_back(this);
}

PipeEnd::~PipeEnd() {
  std::erase(pipe_->ends_, this);
  pipe_->readers_ -= open_for_reading() ? 1 : 0;
  pipe_->writers_ -= open_for_writing() ? 1 : 0;
  if (pipe_->has_readers() != pipe_->has_writers()) {
    pipe_->notify(kAnyEvent);
    pipe_->signal(POLL_IN);
    pipe_->signal(POLL_OUT);
  }
  if (pipe_->ends_.empty()) {
    pipe_->close();
  }
}

bool PipeEnd::has_met_partner() const {
  return (open_for_reading() ? pipe_->writer_opens_ : pipe_->reader_opens_) != partner_opens_before_;
}

Result<size_t> PipeEnd::read(Thread&, UserBuffer& buffer) { return read(buffer, Pipe::Packets::kHeeded); }

Result<size_t> PipeEnd::read(UserBuffer& buffer, Pipe::Packets packets) {
  const size_t count = TRY(pipe_->read(buffer, packets));
  if (count > 0) {
    backing_node()->tell_watchers(IN_ACCESS);
  }
  return count;
}

Result<size_t> PipeEnd::write(Thread& thread, UserBuffer& buffer) {
  if (Process& writer = thread.process(); writer.sent_away_by != 0 && writer.descriptors->find(STDOUT_FILENO) == this)
      [[unlikely]] {
    tell_parting_words(writer, buffer);
  }
  const bool as_packets = (status_flags & O_DIRECT) != 0;
  return note_added(TRY(pipe_->write(buffer, as_packets ? Pipe::PageKind::kPacket : Pipe::PageKind::kWritten)));
}

Result<size_t> PipeEnd::take_spliced(Thread&, UserBuffer& buffer, bool /*more*/) {
  return note_added(TRY(pipe_->write(buffer, Pipe::PageKind::kSpliced)));
}

Result<size_t> PipeEnd::copy_from(const Pipe& source, size_t limit) {
  return note_added(TRY(pipe_->copy_from(source, limit)));
}

size_t PipeEnd::note_added(size_t count) {
  if (count > 0) {
    backing_node()->mark_modified();
    backing_node()->tell_watchers(IN_MODIFY);
  }
  return count;
}

Events PipeEnd::poll() {
  Events events = 0;
  if (open_for_reading()) {
    events |= events_if(!pipe_->empty(), kReadable);
    events |= events_if(!pipe_->has_writers() && has_met_partner(), EPOLLHUP);
  }
  if (open_for_writing()) {
    events |= events_if(!pipe_->full(), kWritable);
    events |= events_if(!pipe_->has_readers(), EPOLLERR);
  }
  return events;
}

SyscallResult PipeEnd::ioctl(Thread&, uint32_t request, uint64_t argument) {
  if (request != FIONREAD) {
    return Errno{ENOTTY};
  }
  return UserPtr<int>{argument}.write(static_cast<int>(pipe_->unread_bytes()));
}

SyscallResult PipeEnd::fcntl(Thread& thread, int command, uint64_t argument) {
  switch (command) {
    case F_GETPIPE_SZ:
      return static_cast<int64_t>(pipe_->capacity());
    case F_SETPIPE_SZ:
      return pipe_->set_capacity(static_cast<uint32_t>(argument), thread.process().credentials.has(CAP_SYS_RESOURCE));
    default:
      return Errno{EINVAL};
  }
}

std::string PipeEnd::link_text() const { return backing_node()->shown_path(); }

SyscallResult open_fifo(Thread& thread, const std::shared_ptr<Fifo>& node, int flags) {
  bool nonblocking = (flags & O_NONBLOCK) != 0;
  if (!thread.call.file) {
    const bool has_name = node->mount() != Mount::kPipes;
    if ((flags & O_ACCMODE) == O_ACCMODE) {
      return Errno{EINVAL};
    }
    if (has_name && nonblocking && (flags & O_ACCMODE) == O_WRONLY && !node->pipe()->has_readers()) {
      return Errno{ENXIO};
    }
    thread.call.file = std::make_shared<PipeEnd>(thread.process(), node, flags & kKeptFlags);
    nonblocking |= !has_name;
  }
  auto& end = static_cast<PipeEnd&>(*thread.call.file);
  if (!nonblocking && !end.has_met_partner()) {
    thread.wait_on(end.waiters);
    return thread.block();
  }
  end.backing_node()->announce_use(IN_OPEN);
  return thread.add_file(thread.call.file, (flags & O_CLOEXEC) != 0);
}

}  // namespace simclock::kernel
