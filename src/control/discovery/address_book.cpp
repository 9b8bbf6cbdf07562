#include "control/discovery/address_book.hpp"

#include <algorithm>
#include <fstream>

#include "control/ports.hpp"
#include "model/errors.hpp"

namespace polder::control {
namespace {

constexpr std::size_t kMaxAddresses = 8;

}  // namespace

AddressBook::AddressBook(std::filesystem::path file) : file_(std::move(file)) {
  std::ifstream in(file_);
  try {
    for (std::string line; addresses_.size() < kMaxAddresses && std::getline(in, line);) {
      if (complete_address(line) == line) addresses_.push_back(line);
    }
  } catch (const UsageError&) {
    addresses_.clear();
  }
}

void AddressBook::remember(const std::vector<std::string>& addresses) {
  std::vector<std::string> newest = addresses;
  for (const auto& address : addresses_) {
    if (newest.size() < kMaxAddresses && std::ranges::count(newest, address) == 0) {
      newest.push_back(address);
    }
  }
  if (newest == addresses_) return;
  addresses_ = std::move(newest);
  std::ofstream out(file_);
  for (const auto& address : addresses_) out << address << '\n';
}

}  // namespace polder::control
