#include "agent/output/history_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <fstream>
#include <nlohmann/json.hpp>

#include "os/descriptor.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

// An empty line, which ends a file that has been replaced. Whoever cut it moves the lines before
// that to the new file, and the writer of any later line moves it.
constexpr std::string_view kSeal = "\n";

// Where the part of a file begins that has lost no line.
struct WholePart {
  std::uint64_t place = 0;   // in the file
  std::uint64_t offset = 0;  // in all that was ever appended
};

WholePart find_whole_part(std::istream& file) {
  std::array<char, 512> line{};
  file.getline(line.data(), line.size());
  const std::uint64_t length = file.gcount();
  file.clear();
  auto event = nlohmann::json::parse(line.data(), nullptr, false);
  if (!event.is_object() || event["kind"] != "cut" || !event["older_bytes"].is_number_unsigned() ||
      !event["offset"].is_number_unsigned()) {
    return {};
  }
  return {length + event["older_bytes"].get<std::uint64_t>(), event["offset"].get<std::uint64_t>()};
}

std::string cut_event(std::size_t older_bytes, std::uint64_t offset) {
  const std::chrono::duration<double> time = std::chrono::system_clock::now().time_since_epoch();
  const nlohmann::ordered_json event{{"time", time.count()},
                                     {"kind", "cut"},
                                     {"pod", nullptr},
                                     {"by", ""},
                                     {"text", "this file was cut back, and lacks older saves"},
                                     {"older_bytes", older_bytes},
                                     {"offset", offset}};
  return event.dump() + '\n';
}

// Reads whole lines until it has passed `end`, and returns those that are worth keeping.
std::string thin_out(std::istream& file, std::uint64_t end, std::size_t room) {
  std::deque<std::string> kept;
  std::size_t bytes = 0;
  std::string job_save;  // the last line that names it, from which a launcher learns it
  std::size_t after_job_save = 0;
  std::uint64_t place = 0;
  for (std::string line; place < end && std::getline(file, line);) {
    place += line.size() + 1;
    line.erase(0, line.rfind('\0') + 1);  // which a power cut can leave
    if (line.size() > room || line.find(R"("kind":"cut")") != line.npos) continue;
    if (names_the_job_save(line)) {
      job_save = line;
      after_job_save = 0;
    }
    if (tells_of_a_save(line)) continue;
    ++after_job_save;
    bytes += kept.emplace_back(std::move(line)).size() + 1;
    for (; bytes > room; kept.pop_front()) bytes -= kept.front().size() + 1;
  }
  if (tells_of_a_save(job_save) || (!job_save.empty() && after_job_save > kept.size())) {
    kept.insert(kept.end() - std::min<std::ptrdiff_t>(after_job_save, std::ssize(kept)), job_save);
  }
  std::string text;
  for (const std::string& line : kept) text.append(line).push_back('\n');
  return text;
}

// Up to a line that is still being written.
std::string read_lines(std::istream& file) {
  std::string text;
  const std::streamoff start = file.tellg();
  for (std::string line; std::getline(file, line) && !file.eof();)
    text.append(line).push_back('\n');
  file.clear();
  file.seekg(start + std::ssize(text));
  return text;
}

std::size_t find_seal(std::string_view lines) {
  if (lines.starts_with(kSeal)) return 0;
  const std::size_t found = lines.rfind("\n\n");
  return found == lines.npos ? found : found + 1;
}

bool is_at(int descriptor, const fs::path& path) {
  struct stat open {};
  struct stat named {};
  return ::fstat(descriptor, &open) == 0 && ::stat(path.c_str(), &named) == 0 &&
         open.st_ino == named.st_ino;
}

void cut_back(int descriptor, const fs::path& path, std::uint64_t size,
              const HistoryBounds& bounds) {
  if (::flock(descriptor, LOCK_EX | LOCK_NB) != 0 || !is_at(descriptor, path)) return;
  std::ifstream file(path);
  const WholePart whole = find_whole_part(file);
  const std::string older = thin_out(
      file.seekg(0), std::max(size - bounds.newest_bytes, whole.place), bounds.older_bytes);
  if (!file.good()) return;
  const std::string cut = cut_event(older.size(), whole.offset + file.tellg() - whole.place);

  const fs::path draft = fs::path(path) += kTemporarySuffix;
  std::error_code error;
  fs::remove(draft, error);
  error = append_lines(draft, cut + older + read_lines(file), 0644);
  if (!error) fs::rename(draft, path, error);
  if (error) return void(fs::remove(draft, error));
  write_fully(descriptor, kSeal);
  const std::string late = read_lines(file);
  // The new file may have been replaced in its turn.
  append_to_history(path, std::string_view(late).substr(0, find_seal(late)), bounds);
}

bool is_sealed_before(int descriptor, std::uint64_t end) {
  std::string text(end, '\0');
  return ::pread(descriptor, text.data(), end, 0) > 0 && find_seal(text) != text.npos;
}

}  // namespace

void append_to_history(const fs::path& path, std::string_view lines, const HistoryBounds& bounds) {
  const Descriptor file(::open(path.c_str(), O_RDWR | O_APPEND | O_CREAT | O_CLOEXEC, 0644));
  // One appending write, so that the lines of several processes never mix.
  if (!file || write_all_or_none(file.get(), lines)) return;
  const std::uint64_t end = std::max<off_t>(::lseek(file.get(), 0, SEEK_CUR), 0);
  if (!is_at(file.get(), path)) {
    if (is_sealed_before(file.get(), end)) append_to_history(path, lines, bounds);
  } else if (end > bounds.file_bytes) {
    cut_back(file.get(), path, end, bounds);
  }
}

std::uint64_t seek_in_history(std::istream& file, std::uint64_t offset) {
  const WholePart whole = find_whole_part(file);
  offset = std::max(offset, whole.offset);
  file.seekg(static_cast<std::streamoff>(whole.place + offset - whole.offset));
  return offset;
}

bool tells_of_a_save(std::string_view line) { return line.find(R"(save","pod")") != line.npos; }

bool names_the_job_save(std::string_view line) {
  return std::ranges::any_of(
      std::array{R"("kind":"plan")", R"("kind":"job_save")", R"("kind":"finish")"},
      [&](const char* kind) { return line.find(kind) != line.npos; });
}

}  // namespace polder
