#include "image/files/standard_streams.hpp"

#include <cstdio>

#include "image/files/real_file.hpp"
#include "model/open_line.hpp"
#include "model/standard_input.hpp"
#include "os/files/standard_input.hpp"
#include "polder/pages.hpp"

namespace polder::image {
namespace {

constexpr std::size_t kMuchOutputBytes = std::size_t{1} << 20;

void write_to_error(std::string_view text) { std::fwrite(text.data(), 1, text.size(), stderr); }

std::size_t size_before_open_end(std::string_view output) {
  const std::string end = std::string(kOpenEnd) + '\n';
  return output.size() - (output.ends_with(end) ? end.size() : 0);
}

std::string whole_input() try {
  if (std::getenv(kInputFileVariable) == nullptr) {  // the program runs by itself
    std::string text;
    for (int letter = 0; (letter = std::getchar()) != EOF;) text += static_cast<char>(letter);
    return text;
  }
  std::optional<std::string> text = read_offered_input();
  if (!text) {
    throw UsageError(
        "rank 0 reads standard input, but its machine has none that a replay could read again. "
        "Give a file, as in `polder run ... < FILE`, which every host can read");
  }
  tell_of_standard_input(short_digest(*text));
  return std::move(*text);
} catch (const std::system_error& error) {
  throw UsageError(std::string("rank 0 cannot read its standard input: ") + error.what());
}

}  // namespace

std::string StandardStreams::read_input() {
  return rank_ == 0 ? log_.get(ObservedLog::Topic::kFileContent, whole_input) : "";
}

void StandardStreams::write_output(std::string_view text) {
  output_ += text;
  told_bytes_ += text.size();
  core::tell_of_unprinted(worker_, text, false);
}

void StandardStreams::begin_superstep() {
  const std::string_view rest = std::string_view(output_).substr(0, size_before_open_end(output_));
  if (std::exchange(told_bytes_, rest.size()) != rest.size())
    core::tell_of_unprinted(worker_, rest, true);
}

void StandardStreams::write_error(std::string_view text) {
  log_.get(ObservedLog::Topic::kErrorOutput, [&] { return write_to_error(text), true; });
}

bool StandardStreams::has_much_output() const {
  return output_.size() > kMuchOutputBytes && output_.find('\n') != std::string::npos;
}

std::optional<std::string> StandardStreams::take_lines() {
  const std::size_t end = output_.rfind('\n');
  if (end == std::string::npos) return std::nullopt;
  return std::exchange(output_, output_.substr(end + 1)).substr(0, end);
}

void StandardStreams::end_last_line() {
  if (!output_.empty() && output_.back() != '\n') output_ += '\n';
}

void StandardStreams::end_output() {
  if (!output_.empty() && output_.back() != '\n') output_.append(kOpenEnd) += '\n';
}

void StandardStreams::spill() {
  output_.resize(size_before_open_end(output_));
  end_last_line();
  write_to_error(std::exchange(output_, {}));
}

}  // namespace polder::image
