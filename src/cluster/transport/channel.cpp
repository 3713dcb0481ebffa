#include "cluster/transport/channel.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <csignal>

#include "base/compression.h"
#include "base/error.h"
#include "base/progress.h"

namespace simclock::cluster {
namespace {

using Length = uint32_t;
constexpr Length kLongestMessage = 1U << 30;
constexpr Length kCompressedFlag = 1U << 31;
constexpr Length kReassurance = kCompressedFlag;  // No compressed message is empty.
constexpr size_t kLongestRecord = SSL3_RT_MAX_PLAIN_LENGTH;
// Lets one system call fetch several records.
constexpr size_t kReadAhead = 4 * kLongestRecord;
constexpr std::string_view kIdentity = "simclock";

unsigned copy_key(SSL* tls, unsigned char* to) {
  const ByteView key = static_cast<const Key*>(SSL_get_app_data(tls))->bytes();
  std::memcpy(to, key.data(), key.size());
  return key.size();
}

SSL_CTX* make_context() {
  // OpenSSL writes to sockets without MSG_NOSIGNAL.
  std::signal(SIGPIPE, SIG_IGN);
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  ensure(context != nullptr, "OpenSSL cannot start");
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  // Left to choose, OpenSSL settles on a curve that takes milliseconds, and every pair of hosts shakes hands.
  SSL_CTX_set1_groups_list(context, "X25519");
  SSL_CTX_set_num_tickets(context, 0);

  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_CTX_set_default_read_buffer_len(context, kReadAhead);
  SSL_CTX_set_psk_client_callback(context,
                                  [](SSL* tls, const char*, char* identity, unsigned, unsigned char* key, unsigned) {
                                    std::memcpy(identity, kIdentity.data(), kIdentity.size() + 1);
                                    return copy_key(tls, key);
                                  });
  SSL_CTX_set_psk_server_callback(
      context, [](SSL* tls, const char*, unsigned char* key, unsigned) { return copy_key(tls, key); });
  return context;
}

SSL_CTX* shared_context() {
  static SSL_CTX* const context = make_context();
  return context;
}

// OpenSSL explains a call by the thread's queue of errors and by errno, whichever connection left something there.
template <class Call, class... Arguments>
int call_afresh(Call call, Arguments... arguments) {
  if (ERR_peek_error() != 0) {  // Clearing goes through all of its slots.
    ERR_clear_error();
  }
  errno = 0;
  return call(arguments...);
}

std::string describe_failure(int kind) {
  const int error = errno;
  const int reason = ERR_GET_REASON(ERR_peek_error());
  if (kind == SSL_ERROR_SYSCALL && error != 0) {
    return std::generic_category().message(error);
  }
  if (kind != SSL_ERROR_SSL || reason == SSL_R_UNEXPECTED_EOF_WHILE_READING) {
    return "the connection was closed";
  }
  if (reason == SSL_R_BINDER_DOES_NOT_VERIFY || reason == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER ||
      reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR) {
    return "it has a different key";
  }
  return "it does not speak simclock's protocol";
}

}  // namespace

void shut_out_openssl_configuration() {
  // Its exit handlers would race with our threads.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_ATEXIT, nullptr);
}

std::unique_ptr<Channel> Channel::dial(const HostAddress& address, const Key& key, const Patience& patience) {
  auto channel = std::make_unique<Channel>(connect_to(address, patience), key);
  SSL_set_connect_state(channel->tls_.get());
  // No certificate is trusted, and an agent has none, so the key is the only way through a handshake.
  SSL_set_verify(channel->tls_.get(), SSL_VERIFY_PEER, nullptr);
  channel->shake_hands(patience);
  return channel;
}

std::unique_ptr<Channel> Channel::begin_answering(FileDescriptor socket, const Key& key) {
  auto channel = std::make_unique<Channel>(std::move(socket), key);
  SSL_set_accept_state(channel->tls_.get());
  return channel;
}

void Channel::warm_up() { shared_context(); }

Channel::Channel(FileDescriptor socket, const Key& key)
    : socket_(std::move(socket)), key_(key), tls_(SSL_new(shared_context()), SSL_free) {
  ensure(tls_ != nullptr, "OpenSSL is out of memory");
  SSL_set_app_data(tls_.get(), &key_);
  SSL_set_fd(tls_.get(), socket_.get());
}

Channel::~Channel() = default;

short Channel::go_on_shaking_hands() {
  const int result = call_afresh(SSL_do_handshake, tls_.get());
  const short event = result == 1 ? short{0} : blocked_on(result);
  throw_if_broken();
  return event;
}

void Channel::shake_hands(const Patience& patience) {
  while (const short event = go_on_shaking_hands()) {
    await_socket(socket_.get(), event, patience);
  }
}

void Channel::throw_if_broken() const {
  if (!broken_.empty()) {
    throw NetworkError(broken_);
  }
}

short Channel::blocked_on(int result) {
  const int kind = SSL_get_error(tls_.get(), result);
  if (kind == SSL_ERROR_WANT_READ || kind == SSL_ERROR_WANT_WRITE) {
    return kind == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
  }
  broken_ = describe_failure(kind);
  return 0;
}

void Channel::queue(ByteView message) {
  ensure(message.size() <= kLongestMessage, "a message is too long for a channel");
  const auto shrunk = compressor_ ? compressor_->shrink(message) : std::nullopt;
  const ByteView body = shrunk ? as_view(*shrunk) : message;
  append(unsent_, bytes_of(static_cast<Length>(body.size() | (shrunk ? kCompressedFlag : 0))));
  append(unsent_, body);
}

void Channel::send(ByteView message) {
  const bool socket_is_full = !unsent_.empty();
  queue(message);
  if (!socket_is_full) {
    flush();
  }
}

void Channel::reassure() {
  append(unsent_, bytes_of(kReassurance));
  flush();
}

bool Channel::flush() {
  // OpenSSL writes record by record, and each would cost both hosts a packet and the reader a waking.
  const bool is_long = unsent_.size() - unsent_from_ > kLongestRecord;
  if (is_long) {
    gather_writes(socket_.get(), true);
  }
  const bool is_done = write_records();
  if (is_long) {
    gather_writes(socket_.get(), false);
  }
  return is_done;
}

bool Channel::write_records() {
  while (unsent_from_ < unsent_.size() && broken_.empty()) {
    size_t written = 0;
    const int result =
        call_afresh(SSL_write_ex, tls_.get(), &unsent_[unsent_from_], unsent_.size() - unsent_from_, &written);
    if (result != 1 && blocked_on(result) != 0) {
      if (unsent_from_ > unsent_.size() / 2) {
        unsent_.erase(unsent_.begin(), unsent_.begin() + std::exchange(unsent_from_, 0));
      }
      return false;
    }
    unsent_from_ += written;
    renew_key_if_due();
  }
  unsent_.clear();
  unsent_from_ = 0;
  return true;
}

// OpenSSL reads nothing until the update has gone out, so two ends that began one on full sockets would wait for ever.
void Channel::renew_key_if_due() {
  pollfd room{socket_.get(), POLLOUT};
  if (++records_with_key_ >= kRecordsForAKey && poll(&room, 1, 0) == 1 &&
      SSL_key_update(tls_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    records_with_key_ = 0;
    ++keys_renewed_;
    if (const int result = call_afresh(SSL_do_handshake, tls_.get()); result != 1) {
      blocked_on(result);
    }
  }
}

bool Channel::read_more() {
  if (received_from_ > 0) {
    std::memmove(received_.data(), received_.data() + received_from_, received_until_ - received_from_);
    received_until_ -= std::exchange(received_from_, 0);
  }
  if (received_.size() < received_until_ + kLongestRecord) {
    received_.resize(2 * received_until_ + kLongestRecord);
  }
  size_t got = 0;
  const int result = call_afresh(SSL_read_ex, tls_.get(), &received_[received_until_], kLongestRecord, &got);
  if (result != 1 && (!broken_.empty() || blocked_on(result) == 0)) {
    throw NetworkError(broken_);
  }
  received_until_ += got;
  return result == 1;
}

std::optional<ByteView> Channel::next_message() {
  while (received_until_ - received_from_ >= sizeof(Length) &&
         load<Length>(&received_[received_from_]) == kReassurance) {
    received_from_ += sizeof(Length);
  }
  const ByteView unread = ByteView(received_).subspan(received_from_, received_until_ - received_from_);
  if (unread.size() < sizeof(Length)) {
    return std::nullopt;
  }
  const auto header = load<Length>(unread.data());
  const Length length = header & ~kCompressedFlag;
  if (length > kLongestMessage) {
    throw NetworkError("it sent a message that is too long");
  }
  if (unread.size() < sizeof(Length) + length) {
    return std::nullopt;
  }
  received_from_ += sizeof(Length) + length;
  const ByteView body = unread.subspan(sizeof(Length), length);
  return (header & kCompressedFlag) != 0 ? expand(body) : body;
}

ByteView Channel::expand(ByteView compressed) {
  try {
    decompressed_ = decompress(as_text(compressed), Compressor::kLongest);
  } catch (const std::runtime_error& error) {
    throw NetworkError(error.what());
  }
  return as_view(decompressed_);
}

void Channel::receive(const std::function<void(ByteView)>& on_message) {
  SSL_set_read_ahead(tls_.get(), 1);
  do {
    while (const auto message = next_message()) {
      on_message(*message);
    }
  } while (read_more());
}

void Channel::send_and_wait(ByteView message, const Patience& patience) {
  send(message);
  while (!flush()) {
    await_socket(socket_.get(), POLLOUT | POLLIN, patience);
    while (read_more()) {
    }
  }
  throw_if_broken();
}

std::optional<ByteView> Channel::take_message() {
  std::optional<ByteView> message = next_message();
  while (!message && read_more()) {
    message = next_message();
  }
  return message;
}

void Channel::note_reading() {
  note_progress();
  if (reassures_every_ && WallClock::now() >= reassured_at_ + *reassures_every_) {
    reassured_at_ = WallClock::now();
    reassure();
  }
}

ByteView Channel::await_message(const Patience& patience) {
  while (true) {
    if (const auto message = take_message()) {
      note_reading();
      return *message;
    }
    await_socket(socket_.get(), POLLIN, patience);
    note_reading();
  }
}

}  // namespace simclock::cluster
