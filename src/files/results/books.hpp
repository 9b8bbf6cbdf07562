// The files in which `--collect` keeps its books. They lie inside the collected folder, and so
// share the fate of the results. docs/formats.md lists them.
#pragma once

#include <filesystem>
#include <optional>

#include "model/codec.hpp"
#include "os/files/files.hpp"
#include "protocol/identity.hpp"

namespace polder::results {

// Of this user alone.
std::filesystem::path books_in(const std::filesystem::path& collected);

std::string hex_name(std::uint64_t id);

// A file name, which is the same however the path is spelt.
std::string key_of_folder(const std::filesystem::path& folder);

// None if it is missing or damaged.
template <class Value>
std::optional<Value> load(const std::filesystem::path& path) try {
  return decode<Value>(read_file(path));
} catch (const std::runtime_error&) {
  return std::nullopt;
}

void store(const std::filesystem::path& path, const auto& value) {
  write_durably(path, encode(value).header);
}

// As `store`, but with no sync, and for any number of writers. Makes the folder if need be.
void post_bytes(const std::filesystem::path& path, std::string_view bytes);
void post(const std::filesystem::path& path, const auto& value) {
  post_bytes(path, encode(value).header);
}

// Those that have been posted. Empty if the folder cannot be read.
std::vector<std::filesystem::path> posted_in(const std::filesystem::path& folder);

// Removes entries that are both old and behind many others, so that daily jobs do not fill it.
void forget_old_entries(const std::filesystem::path& folder);

}  // namespace polder::results
