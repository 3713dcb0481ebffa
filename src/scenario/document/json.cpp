#include "scenario/document/json.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>

namespace simclock::scenario {
namespace {

using Json = nlohmann::json;
using Kind = DocumentNode::Kind;

class JsonReader final : public Json::json_sax_t {
 public:
  JsonReader(const std::string& text, const Origin& start) : stream_(text), origin_(start) {}

  DocumentNode read() && {
    Json::sax_parse(stream_, this);
    return std::move(open_.front().children.front());
  }

  bool null() override { return add(Kind::kNull, "null"); }
  bool boolean(bool value) override { return add(Kind::kScalar, value ? "true" : "false"); }
  bool number_integer(int64_t value) override { return add(Kind::kScalar, std::to_string(value)); }
  bool number_unsigned(uint64_t value) override { return add(Kind::kScalar, std::to_string(value)); }
  bool number_float(double /*value*/, const std::string& written) override { return add(Kind::kScalar, written); }
  bool string(std::string& value) override { return add(Kind::kScalar, value); }
  bool start_object(size_t /*size*/) override { return open(Kind::kMap); }
  bool start_array(size_t /*size*/) override { return open(Kind::kList); }
  bool end_array() override { return close(); }
  bool end_object() override {
    resolve_keys(open_.back());
    return close();
  }
  bool key(std::string& name) override {
    next_ = {.key = name, .origin = here()};
    return true;
  }
  bool binary(Json::binary_t& /*value*/) override { return false; }
  bool parse_error(size_t /*at*/, const std::string& /*token*/, const Json::exception& /*error*/) override {
    return false;
  }

 private:
  // The parser has read one character past a number, which may end the line.
  const Origin& here() {
    const auto read = static_cast<size_t>(stream_.rdbuf()->pubseekoff(0, std::ios::cur, std::ios::in)) - 1;
    origin_.line += origin_.line == 0 ? 0 : std::ranges::count(stream_.view().substr(counted_, read - counted_), '\n');
    counted_ = read;
    return origin_;
  }

  DocumentNode make(Kind kind, const std::string& text) {
    DocumentNode node = std::exchange(next_, {});
    node.kind = kind;
    node.text = text;
    node.origin = open_.back().kind == Kind::kMap ? node.origin : here();
    bytes_ += sizeof node + node.key.size() + text.size();
    check_size(node.origin, open_.size() - 1, bytes_);
    check_text(node.origin, node.key + text);
    return node;
  }

  bool add(Kind kind, const std::string& text) {
    open_.back().children.push_back(make(kind, text));
    return true;
  }

  bool open(Kind kind) {
    open_.push_back(make(kind, ""));
    return true;
  }

  bool close() {
    open_[open_.size() - 2].children.push_back(std::move(open_.back()));
    open_.pop_back();
    return true;
  }

  std::istringstream stream_;
  Origin origin_;
  size_t counted_ = 0;
  uint64_t bytes_ = 0;
  DocumentNode next_;
  std::vector<DocumentNode> open_{1};  // The first only holds the root.
};

}  // namespace

std::optional<DocumentNode> parse_json(const std::string& text, const Origin& start) {
  return Json::accept(text) ? std::optional(JsonReader(text, start).read()) : std::nullopt;
}

}  // namespace simclock::scenario
