#include "protocol/observations/observed_values.hpp"

#include "model/operations.hpp"

namespace polder {
namespace {

struct Header {
  Rank rank{};
  std::uint32_t size = 0;
};

}  // namespace

std::string& ObservedValues::unshared() {
  if (packed_.use_count() > 1) packed_ = std::make_shared<std::string>(*packed_);
  return *packed_;
}

void ObservedValues::add(Rank rank, std::string_view value) {
  const Header header{rank, static_cast<std::uint32_t>(value.size())};
  unshared().append(chars_in(std::as_bytes(std::span(&header, 1)))).append(value);
  ++count_;
}

void ObservedValues::append(const ObservedValues& more) {
  unshared() += *more.packed_;
  count_ += more.count_;
}

void ObservedValues::for_each(const std::function<void(Rank, std::string_view)>& visit) const {
  for (std::string_view rest = *packed_; !rest.empty();) {
    const auto [rank, size] = load_unaligned<Header>(bytes_in(rest).data());
    visit(rank, rest.substr(sizeof(Header), size));
    rest.remove_prefix(sizeof(Header) + size);
  }
}

}  // namespace polder
