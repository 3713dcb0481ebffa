#include "cluster/transport/key.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/sha.h>
#include <sys/random.h>
#include <unistd.h>

#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/secrets.h"

namespace simclock::cluster {

Key::Key(std::string_view text) {
  // An editor or a copy may change the line ending.
  const ByteView secret = as_view(text.substr(0, text.find_last_not_of(" \t\r\n") + 1));
  SHA256(secret.data(), secret.size(), bytes_.data());
}

Key Key::load(const std::filesystem::path& file) {
  std::string text;
  try {
    text = read_file(file);
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("cannot read the key file {}: {}", file.string(), error.code().message()));
  }
  // Some editors begin a file with a byte order mark.
  boost::erase_first(text, "\xef\xbb\xbf");
  boost::trim(text);
  if (!is_key(text)) {
    throw InputError(fmt::format(
        "{} is not a key from `simclock keygen`; make a new one with `simclock keygen FILE`, and copy it to every host",
        file.string()));
  }
  return Key(text);
}

std::string generate_key_text() {
  const std::string digits =
      fmt::format("{:016x}{:016x}{:016x}{:016x}", random_id(), random_id(), random_id(), random_id());
  return fmt::format("{}{}\n", kKeyPrefix, digits.substr(0, kKeyDigits));
}

void create_key_file(const std::filesystem::path& file) {
  FileDescriptor made;
  try {
    made = FileDescriptor::open(file, O_WRONLY | O_CREAT | O_EXCL, 0600);
    made.write_all(as_view(generate_key_text()));
    sync_path(file);
    sync_path(std::filesystem::absolute(file).parent_path());
  } catch (const std::system_error& error) {
    if (made) {
      unlink(file.c_str());
    }
    throw InputError(fmt::format("cannot make the key file {}: {}", file.string(), error.code().message()));
  }
}

uint64_t random_id() {
  uint64_t id = 0;
  if (getentropy(&id, sizeof id) != 0) {
    throw_errno("cannot get random bytes");
  }
  return id;
}

}  // namespace simclock::cluster
