// Which bytes of one file workers have written over, and when. Each execution appends to a list of
// its own beside the notes. Only a replay reads them. Failures throw std::system_error.
#pragma once

#include <filesystem>

#include "files/changes/note.hpp"
#include "os/ipc/file_messages.hpp"
#include "protocol/timer.hpp"

namespace polder::changes {

using input_socket::ByteRange;

class Overwrites {
 public:
  Overwrites(std::filesystem::path folder, const Shape& shape, Rank rank, ViewNumber view);

  void add(ByteRange range, const Moment& now);

  // The first part of that range which another pod has written after this moment. Moments must not
  // go back.
  std::optional<ByteRange> first_later(ByteRange range, const Moment& now);

 private:
  struct Write {
    ByteRange range;
    Rank rank{};
    Moment moment;
  };

  void cover(ByteRange range);
  void read_news(const std::filesystem::path& list, const Moment& now);

  std::filesystem::path folder_;
  const Shape& shape_;
  Rank rank_;
  std::filesystem::path own_list_;
  std::size_t own_bytes_ = 0;
  std::vector<std::uint64_t> last_record_;
  std::map<std::filesystem::path, std::size_t> records_read_;
  Time next_reading_;
  std::vector<Write> later_;
  std::vector<std::uint64_t> later_than_;           // the boundaries that pods share
  std::map<std::uint64_t, std::uint64_t> covered_;  // by those writes: ends by beginnings
};

}  // namespace polder::changes
