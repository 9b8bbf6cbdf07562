#include "image/files/standard_streams.hpp"

#include <fcntl.h>

#include <cstdio>

#include "image/files/real_file.hpp"
#include "model/standard_input.hpp"

namespace polder::image {
namespace {

constexpr std::size_t kMuchOutputBytes = std::size_t{1} << 20;

void write_to_error(std::string_view text) { std::fwrite(text.data(), 1, text.size(), stderr); }

// A splice moves bytes at one stroke, so a worker that is killed here loses none.
void drain(const char* pipe_path, const char* file_path) {
  const Descriptor pipe = open_to_read(pipe_path);
  const Descriptor file(checked(::open(file_path, O_WRONLY | O_CLOEXEC), file_path));
  checked(::fcntl(pipe.get(), F_SETFL, 0), pipe_path);
  ::lseek(file.get(), 0, SEEK_END);
  while (checked(::splice(pipe.get(), nullptr, file.get(), nullptr, 1 << 20, 0), pipe_path) > 0) {
  }
}

std::string whole_input() {
  const char* const path = std::getenv(kInputFileVariable);
  if (path == nullptr) {  // the program runs by itself
    std::string text;
    for (int letter = 0; (letter = std::getchar()) != EOF;) text += static_cast<char>(letter);
    return text;
  }
  if (*path == '\0') {
    throw UsageError(
        "rank 0 reads standard input, but its machine has none that a replay could read again. "
        "Give a file, as in `polder run ... < FILE`, which every host can read");
  }
  if (const char* const pipe = std::getenv(kInputPipeVariable)) drain(pipe, path);
  const Descriptor file = open_to_read(path);
  checked(file.get(), std::string("rank 0 cannot read its standard input, ") + path);
  return read_at(file, 0, status_of(path).size);
}

}  // namespace

std::string StandardStreams::read_input() {
  return rank_ == 0 ? log_.get(ObservedLog::Topic::kFileContent, whole_input) : "";
}

void StandardStreams::write_output(std::string_view text) {
  output_ += text;
  has_news_ = true;
}

void StandardStreams::write_error(std::string_view text) {
  log_.get(ObservedLog::Topic::kErrorOutput, [&] { return write_to_error(text), true; });
}

bool StandardStreams::has_much_output() const {
  return !withholds_lines_ && output_.size() > kMuchOutputBytes &&
         output_.find('\n') != std::string::npos;
}

std::optional<std::string> StandardStreams::take_lines() {
  const std::size_t end = output_.rfind('\n');
  if (withholds_lines_ || end == std::string::npos) return std::nullopt;
  return std::exchange(output_, output_.substr(end + 1)).substr(0, end);
}

void StandardStreams::end_last_line() {
  if (!output_.empty() && output_.back() != '\n') output_ += '\n';
}

void StandardStreams::spill() {
  end_last_line();
  write_to_error(std::exchange(output_, {}));
}

}  // namespace polder::image
