// The control store as the protocol sees it: compare-and-swap on versioned keys.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "model/ids.hpp"

namespace polder {

enum class StoreId : std::uint64_t {};  // random, and new for each store

struct StoreEntry {
  std::string key;
  std::string value;          // any bytes
  std::uint64_t version = 0;  // how many times the key has been put since it was created
  POLDER_FIELDS(key, value, version)
};

// Applied whole if every key in `expect` has that version (0 for absent), and otherwise not at all.
struct Transaction {
  std::map<std::string, std::uint64_t> expect;
  std::map<std::string, std::string> put;
  std::vector<std::string> erase;

  bool operator==(const Transaction&) const = default;
  POLDER_FIELDS(expect, put, erase)
};

// Every agent hears of each key under this prefix. Such keys are never erased.
inline constexpr const char* kWatchedPrefix = "job/";
inline bool is_watched(const std::string& key) { return key.starts_with(kWatchedPrefix); }

}  // namespace polder
