#include "rootfs/import/pack_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/error.h"
#include "base/secrets.h"
#include "base/stream_hash.h"

namespace simclock::rootfs {
namespace {

constexpr size_t kBytesAtOnce = 1 << 20;
constexpr uint64_t kLargestImage = uint64_t{256} << 30;

}  // namespace

PackWriter::PackWriter(const std::filesystem::path& file)
    : output_(FileDescriptor::open(file, O_RDWR | O_CREAT | O_TRUNC)) {}

void PackWriter::add_contents(const Stream& contents, Entry& file) {
  if (file.size > kLargestImage || size() + file.size > kLargestImage) {
    throw InputError("this makes the image larger than the limit of 256 GiB");
  }
  // Blocks are checked whole, so a guest's page should be one of them.
  if (file.size >= kSummedBytes) {
    pad_to_block();
  }
  file.at = size();
  StreamHash checksum;
  KeyFinder finder;
  for (ByteView piece; checksum.length() <= file.size && !(piece = contents()).empty();) {
    checksum.add(piece);
    finder.add(as_text(piece));
    add(piece);
  }
  if (finder.is_of_archive()) {
    write_all_so_far();
  }
  if (finder.has_found_in_whole(output_.get(), file.at)) {
    throw InputError(
        "it holds a cluster's key, which would reach the guests and the results; leave it out of the image");
  }
  if (checksum.length() != file.size) {
    throw InputError("it does not have the size that was given for it");
  }
  file.checksum = checksum.value();
}

void PackWriter::write_all_so_far() {
  // The last, partial block is written again once it is whole. Blocks of zeros are never written.
  write_whole_blocks();
  output_.seek(written_);
  output_.write_all(pending_);
  check_call(ftruncate(output_.get(), static_cast<off_t>(size())), "cannot write");
}

void PackWriter::add(ByteView bytes) {
  append(pending_, bytes);
  if (pending_.size() >= kBytesAtOnce) {
    write_whole_blocks();
  }
}

void PackWriter::pad_to_block() { pending_.resize((pending_.size() + kSummedBytes - 1) / kSummedBytes * kSummedBytes); }

void PackWriter::write_whole_blocks() {
  const ByteView blocks = ByteView(pending_).first(pending_.size() / kSummedBytes * kSummedBytes);
  for (size_t at = 0; at < blocks.size(); at += kSummedBytes) {
    sums_.push_back(block_sum(blocks.subspan(at)));
  }
  if (!is_all_zeros(blocks)) {
    output_.seek(written_);
    output_.write_all(blocks);
  }
  written_ += blocks.size();
  pending_.erase(pending_.begin(), pending_.begin() + std::ssize(blocks));
}

ContentId PackWriter::finish(ByteView index, const std::string& config) {
  const Footer footer{size(), index.size(), config.size()};
  add(index);
  add(as_view(config));
  add(bytes_of(footer));
  const uint64_t bytes = size();
  pad_to_block();
  write_whole_blocks();
  output_.seek(written_);
  output_.write_all({reinterpret_cast<const uint8_t*>(sums_.data()), sums_.size() * sizeof(uint64_t)});
  check_call(fdatasync(output_.get()), "cannot write");
  ContentSummer summer;
  for (size_t block = 0; block < sums_.size(); ++block) {
    summer.add_sum(block, sums_[block]);
  }
  return summer.finish(bytes);
}

}  // namespace simclock::rootfs
