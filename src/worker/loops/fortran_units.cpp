#include "worker/loops/fortran_units.hpp"

#include <dlfcn.h>

#include <array>
#include <cstdio>
#include <fstream>
#include <future>
#include <map>
#include <thread>

#include "worker/loops/open_files.hpp"

namespace polder::worker {
namespace {

constexpr int kHasStatus = 1 << 5;  // iostat=

struct Statement {
  int flags = 0;
  int unit = 0;
  std::array<const void*, 4> source_and_message{};
  int* status = nullptr;
};

// The library's texts take turns in these two forms.
struct Text {
  const char* letters = nullptr;
  std::size_t size = 0;
};

struct SizeFirst {
  std::size_t size = 0;
  const char* letters = nullptr;
};

Text text(std::string_view words) { return {words.data(), words.size()}; }
SizeFirst size_first(std::string_view words) { return {words.size(), words.data()}; }

using Room = std::array<const void*, 96>;

struct Inquiry {
  static constexpr int kFlags = kHasStatus | 1 << 9 | 1 << 14 | 1 << 15 | 1 << 16;
  Statement statement;
  std::array<int*, 2> exists_and_opened{};
  int* number = nullptr;
  std::array<int*, 4> unasked{};
  Text file;
  SizeFirst access;
  Text form;
  Room rest{};
};

struct Opening {
  static constexpr int kFlags = kHasStatus | 1 << 8 | 1 << 9 | 1 << 10 | 1 << 11;
  Statement statement;
  std::int64_t record_bytes = 0;
  SizeFirst file;
  Text status;
  SizeFirst access;
  Text form;
  Room rest{};
};

struct Transfer {
  static constexpr int kFlags = kHasStatus | 1 << 17;
  static constexpr int kFormatted = 1 << 12 | 1 << 13;
  Statement statement;
  std::array<const void*, 4> record_to_descriptor{};
  Text format;
  SizeFirst advance;
  std::array<const void*, 5> internal_unit_to_id{};
  std::int64_t position = 0;
  Room rest{};
};

void* function(const char* name) { return ::dlvsym(RTLD_DEFAULT, name, "GFORTRAN_8"); }

template <class... Arguments>
void call(const char* name, Arguments... arguments) {
  reinterpret_cast<void (*)(Arguments...)>(function(name))(arguments...);
}

std::optional<Unit> unit_of(const std::string& file) {
  using enum Unit::Access;
  int status = 0;
  int number = -1;
  std::string access(3, ' ');
  std::string form(1, ' ');
  Inquiry inquiry{.statement = {.flags = Inquiry::kFlags, .status = &status},
                  .number = &number,
                  .file = text(file),
                  .access = size_first(access),
                  .form = text(form)};
  call("_gfortran_st_inquire", &inquiry);
  if (status != 0 || number == -1) return std::nullopt;
  return Unit{number, access == "SEQ" ? kSequential : (access == "STR" ? kStream : kDirect),
              form == "F"};
}

}  // namespace

void Unit::flush() const { call("_gfortran_flush_i4", &number); }

std::int64_t Unit::place() const {
  std::int64_t place = 0;
  call("_gfortran_ftell_i8_sub", &number, &place);
  return place;
}

// A stream counts its position apart, and only a transfer sets that. A formatted one must also know
// whether a line is begun, so it writes the end of a whole line again.
void Unit::move_to(std::int64_t place, const std::string& file) const {
  const int whence = SEEK_SET;
  int status = 0;
  if (access != Access::kStream)
    return call("_gfortran_fseek_sub", &number, &place, &whence, &status);
  if (place == this->place()) return;
  const bool ends_line = is_formatted && std::ifstream(file).seekg(place - 1).get() == '\n';
  const int flags = Transfer::kFlags | (is_formatted ? Transfer::kFormatted : 0);
  Transfer nothing{.statement = {.flags = flags, .unit = number, .status = &status},
                   .format = text("(a)"),
                   .advance = size_first(ends_line ? "yes" : "no"),
                   .position = ends_line ? place : place + 1};
  call("_gfortran_st_write", &nothing);
  call("_gfortran_st_write_done", &nothing);
}

bool Unit::reconnect(const std::string& file) const {
  if (function("_gfortran_st_open") == nullptr || place() >= 0) return false;
  int status = 0;
  Opening opening{.statement = {.flags = Opening::kFlags, .unit = number, .status = &status},
                  .file = size_first(file),
                  .status = text("old"),
                  .access = size_first(access == Access::kStream ? "stream" : "sequential"),
                  .form = text(is_formatted ? "formatted" : "unformatted")};
  call("_gfortran_st_open", &opening);
  return status == 0;
}

std::optional<Unit> idle_unit_of(int descriptor, const std::string& file) {
  using Answer = std::future<std::optional<Unit>>;
  static auto& answers = *new std::map<int, Answer>;  // a job may finish during exit
  if (function("_gfortran_st_inquire") == nullptr) return std::nullopt;
  Answer& answer = answers[descriptor];
  if (answer.valid() && answer.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    return std::nullopt;
  std::packaged_task<std::optional<Unit>()> ask([file] { return unit_of(file); });
  answer = ask.get_future();
  std::thread(std::move(ask)).detach();
  if (answer.wait_for(kLongestWaitForStream) != std::future_status::ready) return std::nullopt;
  return answer.get();
}

}  // namespace polder::worker
