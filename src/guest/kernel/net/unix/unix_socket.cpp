#include "guest/kernel/net/unix/unix_socket.h"

#include <sys/un.h>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/net/unix/passed_files.h"

namespace simclock::kernel {
namespace {

constexpr sa_family_t kFamily = AF_UNIX;

bool is_abstract(std::string_view name) { return name.starts_with('\0'); }

Result<std::string> name_in(const SocketAddress& address) {
  if (!address.has_family(kFamily) || address.size() > sizeof(sockaddr_un)) {
    return Errno{EINVAL};
  }
  const ByteView name = address.bytes().subspan(sizeof kFamily);
  return std::string(is_abstract(as_text(name)) ? as_text(name) : text_before_nul(name));
}

}  // namespace

UnixSocket::UnixSocket(Kernel& kernel, uint8_t type)
    : Socket(kernel, {AF_UNIX, type, 0}), own_charge_(kernel.buffers(), BufferMemory::kBytesForAChannel) {
  kernel.network().unix_names().all_sockets().push_back(*this);
}

UnixSocket::~UnixSocket() {
  UnixNames& names = kernel_.network().unix_names();
  if (key_ && names.find(*key_) == this) {
    names.remove(*key_);
  }
  FileList unreceived;
  give_up_files(unreceived);
  kernel_.network().passed_files().close(std::move(unreceived));
  kernel_.network().passed_files().note_socket_gone();
}

void UnixSocket::visit_held_sockets(const HeldSocketVisitor& visit) const {
  for (const Message& message : queue_) {
    for (const std::shared_ptr<File>& file : message.files) {
      if (const auto* socket = dynamic_cast<const UnixSocket*>(file.get())) {
        visit(*socket, file.use_count());
      }
    }
  }
}

void UnixSocket::give_up_files(FileList& files) {
  for (Message& message : queue_) {
    std::ranges::move(std::exchange(message.files, {}), std::back_inserter(files));
  }
}

void UnixSocket::drop_messages() {
  while (!queue_.empty()) {
    drop_first();
  }
}

SocketAddress UnixSocket::address_of(const std::string& name) {
  Bytes bytes = option_bytes(kFamily);
  append(bytes, as_view(name));
  if (!name.empty() && !is_abstract(name)) {
    bytes.push_back(0);
  }
  return SocketAddress(bytes);
}

ucred UnixSocket::credentials_of(const Process& process) {
  return {process.pid, process.credentials.effective_uid, process.credentials.effective_gid};
}

Status UnixSocket::bind(Thread& thread, const SocketAddress& address) {
  std::string name = TRY(name_in(address));
  if (!name_.empty()) {
    return name.empty() ? Status{} : Errno{EINVAL};
  }
  if (name.empty()) {
    name = free_abstract_name();
  }
  const UnixNames::Key key = TRY(key_for_new(thread, name));
  if (!kernel_.network().unix_names().add(key, *this)) {
    return Errno{EADDRINUSE};
  }
  key_ = key;
  name_ = std::move(name);
  return {};
}

Result<UnixNames::Key> UnixSocket::key_for_new(Thread& thread, const std::string& name) const {
  if (is_abstract(name)) {
    return std::pair<int, std::string>(kind().type, name);
  }
  struct stat own {};
  describe(own);
  const Result<uint64_t> node = kernel_.files().create_socket_node(thread.process(), name, own.st_mode);
  if (!node) {
    return node.is(EEXIST) ? Errno{EADDRINUSE} : node.error();
  }
  return *node;
}

// Five hexadecimal digits, as Linux gives.
std::string UnixSocket::free_abstract_name() const {
  while (true) {
    std::string name(6, '\0');
    for (char& digit : std::span(name).subspan(1)) {
      digit = "0123456789abcdef"[kernel_.random().below(16)];
    }
    if (kernel_.network().unix_names().find(std::pair<int, std::string>(kind().type, name)) == nullptr) {
      return name;
    }
  }
}

Result<UnixSocket*> UnixSocket::look_up(Thread& thread, const SocketAddress& address) const {
  const std::string name = TRY(name_in(address));
  if (name.empty()) {
    return Errno{EINVAL};
  }
  UnixNames::Key key = std::pair<int, std::string>(kind().type, name);
  if (!is_abstract(name)) {
    key = TRY(kernel_.files().find_socket_node(thread.process(), name));
  }
  UnixSocket* found = kernel_.network().unix_names().find(key);
  if (found == nullptr) {
    return Errno{ECONNREFUSED};
  }
  return found->kind().type == kind().type ? Result<UnixSocket*>(found) : Errno{EPROTOTYPE};
}

Result<Bytes> UnixSocket::get_option(int level, int name) {
  if (level == SOL_SOCKET && name == SO_PEERCRED && peer_credentials_) {
    return option_bytes(*peer_credentials_);
  }
  return Socket::get_option(level, name);
}

Result<UnixSocket::Message> UnixSocket::compose(Thread& thread, UserBuffer& buffer, size_t size,
                                                const SendControls* controls, const UnixSocket& receiver) const {
  constexpr uint32_t kNobody = 65534;
  const Process& process = thread.process();
  // The sender is noted only if someone has asked by now, or has had no chance to.
  const bool is_signed =
      options_.has(option::kPassCredentials) || receiver.options_.has(option::kPassCredentials) || receiver.unaccepted_;
  Bytes bytes(size);
  TRY(buffer.copy_in(bytes));
  Message message{.bytes = {kernel_.buffers(), std::move(bytes), buffer_cost(size)},
                  .sender = is_signed ? ucred{process.pid, process.credentials.uid, process.credentials.gid}
                                      : ucred{0, kNobody, kNobody},
                  .sender_name = name_,
                  .realtime = kernel_.realtime()};
  kernel_.charge(&scenario::Profile::local_message);
  if (controls != nullptr) {
    message.files = controls->files;
    message.sender = controls->credentials.value_or(message.sender);
  }
  return message;
}

void UnixSocket::bind_if_passing_credentials(Thread& thread) {
  if (options_.has(option::kPassCredentials)) {
    std::ignore = bind(thread, address_of({}));
  }
}

size_t UnixSocket::bytes_to_skip(const Incoming& incoming) const {
  return incoming.has(MSG_PEEK) ? std::max<int64_t>(options_[option::kPeekOffset], 0) : 0;
}

void UnixSocket::move_peek_offset(const Incoming& incoming, size_t count) {
  if (const int64_t offset = options_[option::kPeekOffset]; offset >= 0) {
    const auto change = static_cast<int64_t>(count);
    options_.put(option::kPeekOffset, std::max<int64_t>(incoming.has(MSG_PEEK) ? offset + change : offset - change, 0));
  }
}

void UnixSocket::enqueue(Message message) {
  kernel_.network().passed_files().note_sent(message.files);
  queued_cost_ += buffer_cost(message.bytes.size());
  queue_.push_back(std::move(message));
  waiters.notify(kReadable);
}

void UnixSocket::drop_first() {
  // Closing the files in it may come back to this socket, so that happens last.
  const Message dropped = std::move(queue_.front());
  queue_.pop_front();
  queued_cost_ -= buffer_cost(dropped.bytes.size());
  on_room();
}

void UnixSocket::describe_message(const Message& message, Incoming& incoming) const {
  incoming.carried_files = !message.files.empty();
  if (incoming.source != nullptr && !message.sender_name.empty()) {
    *incoming.source = address_of(message.sender_name);
  }
  if (incoming.controls == nullptr) {
    return;
  }
  if (!is_stream()) {
    add_timestamp(message.realtime, *incoming.controls);
  }
  if (options_.has(option::kPassCredentials)) {
    incoming.controls->add(SOL_SOCKET, SCM_CREDENTIALS, bytes_of(message.sender));
  }
  incoming.controls->add_files(message.files);
}

Result<size_t> UnixSocket::receive_record(UserBuffer& buffer, Incoming& incoming) {
  if (error_ != 0) {
    return Errno{take_error()};
  }
  size_t skipped = bytes_to_skip(incoming);
  auto message = queue_.begin();
  for (; message != queue_.end() && skipped > 0 && skipped >= message->unread_size(); ++message) {
    skipped -= message->unread_size();
  }
  if (message == queue_.end()) {
    return receive_shut_ ? Result<size_t>(0) : Errno{EAGAIN};
  }
  const ByteView bytes = message->unread().subspan(skipped);
  move_peek_offset(incoming, incoming.has(MSG_PEEK) ? std::min(bytes.size(), buffer.remaining()) : bytes.size());
  const Result<size_t> result = copy_message(bytes, buffer, incoming);
  describe_message(*message, incoming);
  if (!incoming.has(MSG_PEEK)) {
    drop_first();
  }
  return result;
}

Result<size_t> UnixSocket::unread_bytes() const {
  if (is_listening()) {
    return Errno{EINVAL};
  }
  size_t total = 0;
  for (const Message& message : queue_) {
    total += message.unread_size();
    if (kind().type == SOCK_DGRAM) {
      break;
    }
  }
  return total;
}

Events UnixSocket::common_events() const {
  return events_if(!queue_.empty(), kReadable) | events_if(error_ != 0, EPOLLERR) |
         events_if(receive_shut_, kReadable | EPOLLRDHUP) | events_if(receive_shut_ && send_shut_, EPOLLHUP);
}

}  // namespace simclock::kernel
