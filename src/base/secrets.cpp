#include "base/secrets.h"

#include <unistd.h>

#include "base/error.h"
#include "base/hash.h"

namespace simclock {

SecretMark SecretMark::of(std::string_view secret) { return {secret.size(), hash64(as_view(secret))}; }

bool SecretMark::begins_file(int descriptor) const {
  std::string start(length, '\0');
  start.resize(check_call(pread(descriptor, start.data(), length, 0), "cannot read"));
  return start.size() == length && of(start).hash == hash;
}

}  // namespace simclock
