// It has the form of a pack, for the compression and the checksums. Each of the two parts follows its length.

#include "engine/worker/network_piece.h"

#include "base/serialize.h"

namespace simclock::engine {
namespace {

void add_part(PackWriter& file, std::string_view part) {
  file.add(bytes_of(uint64_t{part.size()}));
  for (size_t at = 0; at < part.size(); at += kLongestChunk) {
    file.add(as_view(part.substr(at, kLongestChunk)));
  }
}

}  // namespace

WrittenPack write_network_piece(const std::filesystem::path& path, std::vector<GuestStatus> statuses,
                                const PieceBody& body) {
  PackWriter file(path);
  add_part(file, encode(PieceOutline{std::move(statuses), outline_of(body.forwarder)}));
  add_part(file, encode(body));
  return file.finish();
}

PieceOutline NetworkPieceReader::read_outline() { return decode<PieceOutline>(read_part()); }

PieceBody NetworkPieceReader::read_body() { return decode<PieceBody>(read_part()); }

std::string NetworkPieceReader::read_part() { return read(load<uint64_t>(as_view(read(sizeof(uint64_t))).data())); }

std::string NetworkPieceReader::read(size_t bytes) {
  while (unread_.size() < bytes) {
    if (next_frame_ == file_.table().frames.size()) {
      throw std::runtime_error("a checkpoint's network piece is cut short");
    }
    unread_ += file_.read_frame(next_frame_++);
  }
  std::string taken = std::exchange(unread_, unread_.substr(bytes));
  taken.resize(bytes);
  return taken;
}

}  // namespace simclock::engine
