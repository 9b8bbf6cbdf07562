// Writing lines of text to a stream that others may share, and that may be slow, full or gone. All
// calls block.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>
#include <system_error>

namespace polder {

// Writes all of `text`, waiting if need be, or says why not.
std::error_code write_fully(int descriptor, std::string_view text);

// A file gets all of `lines` or none.
std::error_code write_all_or_none(int file, std::string_view lines);
std::error_code append_lines(const std::filesystem::path& file, std::string_view lines,
                             mode_t mode = 0600);
// The same to a file that exists, and they outlast a power cut.
std::error_code append_durably(const std::filesystem::path& file, std::string_view lines);

class LineSink {
 public:
  // Hears of each piece that a pipe or a terminal has taken, as the next may wait for ever.
  using OnPiece = std::function<void(std::size_t bytes)>;
  enum class Divert : std::uint8_t { kIfUnread, kOnAnyFailure };

  // Lines go to the end of the file `refuge` once nobody will ever read the stream, as when its
  // pipe or terminal has closed. `gives_up` is asked between lines, and while the reader is slow.
  LineSink(
      int descriptor, std::filesystem::path refuge, Divert divert,
      std::function<bool()> gives_up = [] { return false; });

  // A file gets all of them or none. A pipe gets a line only once it has room for all of it, so
  // that neither another writer nor a crash can split one.
  std::error_code write(std::string_view lines, const OnPiece& on_piece = {});
  // Makes what has gone to a file outlast a power cut.
  std::error_code sync() const;

  bool is_diverted() const { return is_diverted_; }
  const std::filesystem::path& refuge() const { return refuge_; }

 private:
  std::error_code write_to_stream(std::string_view& lines, const OnPiece& on_piece) const;

  int descriptor_;
  std::filesystem::path refuge_;
  Divert divert_;
  std::function<bool()> gives_up_;
  bool is_file_ = false;
  bool is_terminal_;
  bool is_diverted_ = false;
};

// False if the lines could not be written.
using WriteLines = std::function<bool(std::string_view, const LineSink::OnPiece&)>;

// Keeps a standard stream that the user has closed from becoming the next file that is opened.
// Writing to it still fails.
void reserve_standard_streams();

}  // namespace polder
