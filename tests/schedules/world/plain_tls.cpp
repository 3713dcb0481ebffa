// TLS without its cryptography, which would take most of a schedule's time and has chance of its own. A handshake still
// takes a round trip between two live programs.

#include <openssl/ssl.h>
#include <unistd.h>

#include "schedules/world/interpose.h"

namespace simclock::schedules {
namespace {

using Length = uint16_t;

struct Session {
  int socket = -1;
  bool is_caller = false;
  int steps = 0;  // Of the handshake.
  int error = SSL_ERROR_NONE;
  std::string unsent;   // Of a record: its length, and then its bytes.
  size_t promised = 0;  // That length.
  std::string received;

  // Both move one whole record and return 1, or else 0. A send that fails is repeated with the same first bytes.
  long send(const char* bytes, size_t count, size_t* moved) {
    if (unsent.empty()) {
      promised = std::min<size_t>(count, SSL3_RT_MAX_PLAIN_LENGTH);
      unsent.append(as_text(bytes_of(static_cast<Length>(promised)))).append(bytes, promised);
    }
    while (!unsent.empty()) {
      const ssize_t sent = write(socket, unsent.data(), unsent.size());
      if (sent < 0) {
        return fail(sent, SSL_ERROR_WANT_WRITE);
      }
      unsent.erase(0, sent);
    }
    *moved = promised;
    return 1;
  }

  long receive(char* into, size_t count, size_t* moved) {
    while (const size_t lacking = bytes_lacking()) {
      const size_t had = received.size();
      received.resize(had + lacking);
      const ssize_t got = read(socket, &received[had], lacking);
      received.resize(had + std::max<ssize_t>(got, 0));
      if (got <= 0) {
        return fail(got, SSL_ERROR_WANT_READ);
      }
    }
    *moved = received.copy(into, count, sizeof(Length));
    received.clear();
    return 1;
  }

  [[nodiscard]] size_t bytes_lacking() const {
    const size_t length = received.size() < sizeof(Length) ? 0 : load<Length>(as_view(received).data());
    return sizeof(Length) + length - received.size();
  }

  long fail(ssize_t result, int if_blocked) {
    error = result < 0 && errno == EAGAIN ? if_blocked : SSL_ERROR_SYSCALL;
    return 0;
  }
};

}  // namespace

SIMCLOCK_FAKE(SSL_CTX_new) { return 1; }
SIMCLOCK_FAKE(SSL_CTX_ctrl) { return 1; }
SIMCLOCK_FAKE(SSL_CTX_set_ciphersuites) { return 1; }
SIMCLOCK_FAKE(SSL_CTX_set_default_read_buffer_len) { return 1; }
SIMCLOCK_FAKE(SSL_CTX_set_num_tickets) { return 1; }
SIMCLOCK_FAKE(SSL_CTX_set_psk_client_callback) { return 1; }
SIMCLOCK_FAKE(SSL_CTX_set_psk_server_callback) { return 1; }
SIMCLOCK_FAKE(SSL_set_ex_data) { return 1; }
SIMCLOCK_FAKE(SSL_set_verify) { return 1; }
SIMCLOCK_FAKE(SSL_set_read_ahead) { return 1; }
SIMCLOCK_FAKE(SSL_set_accept_state) { return 1; }
SIMCLOCK_FAKE(SSL_key_update) { return 1; }
SIMCLOCK_FAKE(ERR_peek_error) { return 0; }
SIMCLOCK_FAKE(SHA256) { return 0; }

SIMCLOCK_FAKE(SSL_new) { return reinterpret_cast<long>(new Session); }
SIMCLOCK_FAKE(SSL_free, Session* session) { return delete session, 0; }
SIMCLOCK_FAKE(SSL_set_fd, Session* session, int socket) { return session->socket = socket, 1; }
SIMCLOCK_FAKE(SSL_set_connect_state, Session* session) { return session->is_caller = true, 1; }
SIMCLOCK_FAKE(SSL_get_error, const Session* session) { return session->error; }

SIMCLOCK_FAKE(SSL_do_handshake, Session* session) {
  char hello = 0;
  for (size_t moved = 0; session->steps < 2; ++session->steps) {
    const bool speaks = (session->steps == 0) == session->is_caller;
    if ((speaks ? session->send(&hello, 1, &moved) : session->receive(&hello, 1, &moved)) == 0) {
      return 0;
    }
  }
  return 1;
}

SIMCLOCK_FAKE(SSL_write_ex, Session* session, const char* bytes, size_t count, size_t* moved) {
  return session->send(bytes, count, moved);
}

SIMCLOCK_FAKE(SSL_read_ex, Session* session, char* into, size_t count, size_t* moved) {
  return session->receive(into, count, moved);
}

}  // namespace simclock::schedules
