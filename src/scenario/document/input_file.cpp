#include "scenario/document/input_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <lzma.h>

#include <cstdlib>
#include <memory>
#include <system_error>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "scenario/document/input_log.h"
#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::scenario {

std::string read_input_file(const std::filesystem::path& file) try {
  InputLog::note(file);
  const auto descriptor = FileDescriptor::open(file, O_RDONLY);
  std::string contents;
  Bytes block(1 << 16);
  // Read in blocks, since a pipe or device does not say how long it is.
  while (const size_t got = descriptor.read_fully(block)) {
    contents += as_text({block.data(), got});
    if (contents.size() > kMaxInputFileBytes) {
      throw InputError(
          fmt::format("{} is larger than the limit of {}", file.string(), format_bytes(kMaxInputFileBytes)));
    }
  }
  return contents;
} catch (const std::system_error& error) {
  throw InputError(fmt::format("cannot read {}: {}", file.string(), error.code().message()));
}

std::string decompress_xz(const std::string& packed) {
  // Left untouched, so only the pages that the text needs are ever used.
  const auto buffer = std::make_unique_for_overwrite<uint8_t[]>(kMaxInputFileBytes);
  uint64_t memory_limit = kMaxDocumentBytes;
  size_t read = 0;
  size_t written = 0;
  if (lzma_stream_buffer_decode(&memory_limit, LZMA_CONCATENATED, nullptr, as_view(packed).data(), &read, packed.size(),
                                buffer.get(), &written, kMaxInputFileBytes) != LZMA_OK) {
    throw InputError("this is not a whole xz file, or it holds more than the limit of " +
                     format_bytes(kMaxInputFileBytes));
  }
  return std::string(as_text({buffer.get(), written}));
}

std::filesystem::path path_beside(const std::filesystem::path& file, const std::string& written) {
  const char* home = std::getenv("HOME");
  if (written.starts_with("~/") && home != nullptr) {
    InputLog::note_meaning(written, home + written.substr(1));
    return std::filesystem::absolute(home + written.substr(1));
  }
  return std::filesystem::absolute(file).parent_path() / written;
}

}  // namespace simclock::scenario
