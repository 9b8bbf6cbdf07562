// A file to which entries are only appended, each behind its length and its digest. A power cut may
// leave anything at its end. Ledger logs have this form, which outlives a release.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace polder {

std::string log_entry(std::string_view body);

// Takes the first entry off, and returns its body. None if that is not whole.
std::optional<std::string_view> take_log_entry(std::string_view& log);

// Throws std::system_error, which begins with `what`.
void write_all_at(int file, std::string_view bytes, std::size_t offset, std::string_view what);

}  // namespace polder
